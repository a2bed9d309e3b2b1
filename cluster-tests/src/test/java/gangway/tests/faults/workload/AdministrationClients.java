package gangway.tests.faults.workload;

import static gangway.tests.faults.workload.SqlSession.executeUpdate;

import com.google.common.collect.PeekingIterator;
import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event.LimitChange;
import gangway.tests.faults.history.Event.Query;
import gangway.tests.faults.history.HistoryFile;
import gangway.tests.faults.workload.SqlSession.Reply;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** The requests that change limits and schemas. Each method has one calling thread. */
final class AdministrationClients {
    /** A change, and a query that returns {@code expectedValue} after it. {@code %1$s} is a name that is used once. */
    private record SchemaStep(String changeSql, String querySql, long expectedValue) {}

    /** These invalidate the plans of other clients' queued tickets. */
    private static final List<SchemaStep> SHARED_TABLE_STEPS = List.of(
            new SchemaStep("ALTER TABLE numbers ADD %1$s bigint", "SELECT count(%1$s) FROM numbers", 0),
            new SchemaStep(
                    "ALTER TABLE numbers DROP %1$s",
                    "SELECT count(*) FROM information_schema.columns WHERE column_name = '%1$s'", 0));

    private static final List<SchemaStep> NEW_TABLE_STEPS = List.of(
            new SchemaStep(
                    "CREATE TABLE %1$s AS SELECT n FROM numbers WHERE n <= 100", "SELECT sum(n) FROM %1$s", 5050),
            new SchemaStep(
                    "ALTER TABLE %1$s RENAME n TO id; ALTER TABLE %1$s ADD n int; UPDATE %1$s SET n = 2 WHERE id <= 10",
                    "SELECT sum(id * n) FROM %1$s", 110),
            new SchemaStep("TRUNCATE %1$s; INSERT INTO %1$s VALUES (7, 1)", "SELECT sum(id) FROM %1$s", 7),
            new SchemaStep(
                    "DROP TABLE %1$s", "SELECT count(*) FROM information_schema.columns WHERE table_name = '%1$s'", 0));

    /** No other client's snapshot covers this schema, so none prevents {@code VACUUM}. */
    static final String RECOVERY_SCHEMA = "CREATE SCHEMA mistakes";

    private static final String RECOVERY_SUM_SQL = "SELECT sum(n) FROM mistakes.%1$s";

    /** The snapshot holds the history, which would otherwise give way on a full disk. */
    private static final List<SchemaStep> RECOVERY_STEPS = List.of(
            new SchemaStep(
                    "CREATE TABLE mistakes.%1$s (n bigint PRIMARY KEY); INSERT INTO mistakes.%1$s SELECT generate_series(1, 100)",
                    RECOVERY_SUM_SQL, 5050),
            new SchemaStep(
                    "CREATE SNAPSHOT %1$s FOR TABLE mistakes.%1$s", RECOVERY_SUM_SQL + " FOR SNAPSHOT %1$s", 5050),
            new SchemaStep("DELETE FROM mistakes.%1$s WHERE n > 10", RECOVERY_SUM_SQL, 55),
            new SchemaStep("RESTORE TABLE mistakes.%1$s FOR SNAPSHOT %1$s", RECOVERY_SUM_SQL, 5050),
            new SchemaStep("DROP TABLE mistakes.%1$s", RECOVERY_SUM_SQL + " FOR SNAPSHOT %1$s", 5050),
            new SchemaStep("UNDROP TABLE mistakes.%1$s", RECOVERY_SUM_SQL, 5050),
            new SchemaStep("DROP SNAPSHOT %1$s", RECOVERY_SUM_SQL, 5050),
            new SchemaStep(
                    "VACUUM mistakes.%1$s",
                    "SELECT coalesce(sum(history_bytes), 0) FROM gangway.table_history WHERE table_name = '%1$s'", 0),
            new SchemaStep(
                    "INSERT INTO mistakes.%1$s VALUES (100), (101) ON CONFLICT DO NOTHING", RECOVERY_SUM_SQL, 5151),
            new SchemaStep(
                    "DROP TABLE mistakes.%1$s PURGE",
                    "SELECT count(*) FROM gangway.table_history WHERE table_name = '%1$s'", 0));

    /** Each list has its own tables and its own client. */
    static final List<List<String>> LAYOUT_CYCLES = List.of(
            List.of(
                    "entries SET (shards = 3)",
                    "entries SET DISTRIBUTED BY (batch_id)",
                    "entries SET DISTRIBUTED RANDOMLY",
                    "entries SET DISTRIBUTED BY (row_index), SET (shards = 6)"),
            List.of("postings SET (shards = 3)", "postings SET (shards = 6)"),
            List.of(
                    "counters SET DISTRIBUTED REPLICATED",
                    "replicated_entries SET DISTRIBUTED BY (row_index)",
                    "counters SET DISTRIBUTED BY (id)",
                    "replicated_entries SET DISTRIBUTED REPLICATED"),
            List.of(
                    "keyed_entries SET DISTRIBUTED BY (batch_id)",
                    "claimed_slots SET DISTRIBUTED REPLICATED",
                    "keyed_counters SET (shards = 3)",
                    "keyed_entries SET DISTRIBUTED BY (row_index), SET (shards = 5)",
                    "claimed_slots SET DISTRIBUTED BY (slot)",
                    "keyed_counters SET (shards = 5)"),
            List.of(
                    "charges SET (shards = 7)",
                    "shipments SET (shards = 7)",
                    "charges SET (shards = 4)",
                    "shipments SET (shards = 4)"));

    private final HistoryFile history;
    private final AtomicInteger nameCount = new AtomicInteger();
    private int limitChangeCount;

    AdministrationClients(HistoryFile history) {
        this.history = history;
    }

    /** Sets the next limit in the cycle from 1 to {@code maxThreadLimit}. */
    void changeLimit(SqlSession session, String team, int maxThreadLimit) {
        int threadLimit = 1 + limitChangeCount++ % maxThreadLimit;
        Call call = sendStatement(session, "ALTER TEAM %s SET (thread_limit = %s)".formatted(team, threadLimit));
        history.appendEvent(new LimitChange(call, team, threadLimit));
    }

    void changeSharedTable(SqlSession session) {
        changeSchema(session, SHARED_TABLE_STEPS);
    }

    void changeNewTable(SqlSession session) {
        changeSchema(session, NEW_TABLE_STEPS);
    }

    void recoverFromMistakes(SqlSession session) {
        changeSchema(session, RECOVERY_STEPS);
    }

    /** Runs {@code steps} until one fails. Each is verified on a new connection, which may have another coordinator. */
    private void changeSchema(SqlSession session, List<SchemaStep> steps) {
        String name = "draft_" + nameCount.incrementAndGet();
        for (SchemaStep step : steps) {
            Call change = sendStatement(session, step.changeSql().formatted(name));
            history.appendEvent(new Query(change, "SCHEMA_CHANGE", ""));
            if (!change.hasSucceeded()) {
                return;
            }
            session.close();
            verifyValue(session, "CHANGED_SCHEMA", step.querySql().formatted(name), step.expectedValue());
        }
    }

    /** Sends the next change of {@code cycle}. It repeats a change that has failed, since that may still be running. */
    void changeLayout(SqlSession session, PeekingIterator<String> cycle) {
        Call call = sendStatement(session, "ALTER TABLE " + cycle.peek());
        history.appendEvent(new Query(call, "LAYOUT_CHANGE", ""));
        if (call.hasSucceeded()) {
            cycle.next();
        }
    }

    /** Requires that the run's small writes have caused a compaction. */
    void verifyCompaction(SqlSession session) {
        verifyValue(
                session,
                "COMPACTION",
                "SELECT 1 FROM gangway.tickets WHERE team = 'gangway_compaction' AND state = 'succeeded' LIMIT 1",
                1);
    }

    /** Requires that the result cache has had an answer for {@code team}. */
    void verifyCacheHit(SqlSession session, String team) {
        verifyValue(
                session,
                "CACHE_HIT",
                "SELECT 1 FROM gangway.tickets WHERE team = '%s' AND cache_hit LIMIT 1".formatted(team),
                1);
    }

    /** Requires one row of the query history for each HTTP ticket that has finished, with that ticket's state, and no ticket in two rows. */
    void verifyQueryHistory(SqlSession session) {
        verifyValue(session, "QUERY_HISTORY", """
        SELECT count(*) FROM (
            SELECT ticket_id, state FROM gangway.tickets
            WHERE application_name = 'http' AND finished_at < now() - INTERVAL '10 seconds'
            EXCEPT SELECT ticket_id, state FROM gangway.query_history) AS missing""", 0);
        verifyValue(
                session,
                "QUERY_HISTORY",
                "SELECT count(ticket_id) - count(DISTINCT ticket_id) + count(*) - count(DISTINCT statement_id) FROM gangway.query_history",
                0);
    }

    void verifyValue(SqlSession session, String name, String sql, long expectedValue) {
        Reply<List<Long>> reply = session.queryRows(sql, row -> row.getLong(1));
        history.appendEvent(Query.compareAnswers(reply.call(), name, List.of(expectedValue), reply.value()));
    }

    static Call sendStatement(SqlSession session, String sql) {
        return session.sendRequest(0L, connection -> executeUpdate(connection, sql))
                .call();
    }
}
