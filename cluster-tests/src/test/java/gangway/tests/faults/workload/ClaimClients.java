package gangway.tests.faults.workload;

import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event.Query;
import gangway.tests.faults.history.HistoryFile;

/** Clients of different coordinators that insert the same keys at the same time, each with a value of one sequence. Thread-safe. */
record ClaimClients(HistoryFile history, AdministrationClients administration) {
    static final String SCHEMA =
            "CREATE TABLE claimed_slots (slot bigint PRIMARY KEY, number bigserial) WITH (shards = 6)";

    private static final String DUPLICATE_SQL =
            "SELECT 2 * count(*) - count(DISTINCT slot) - count(DISTINCT number) FROM claimed_slots";

    /** The slots come from the clock, and the clients wait for the same tick. */
    void claimSlots(SqlSession session) throws InterruptedException {
        Thread.sleep(500 - System.currentTimeMillis() % 500);
        long slot = System.currentTimeMillis() / 500 * 3;
        String rows = slot % 2 == 0
                ? "VALUES (%s), (%s)".formatted(slot, slot + 1)
                : "SELECT %s + n FROM numbers WHERE n <= 3".formatted(slot - 1);
        Call call = AdministrationClients.sendStatement(
                session, "INSERT INTO claimed_slots (slot) %s ON CONFLICT DO NOTHING".formatted(rows));
        history.appendEvent(new Query(call, "CLAIM", ""));
    }

    void verifyClaims(SqlSession session) {
        administration.verifyValue(session, "DUPLICATE_KEYS", DUPLICATE_SQL, 0);
    }
}
