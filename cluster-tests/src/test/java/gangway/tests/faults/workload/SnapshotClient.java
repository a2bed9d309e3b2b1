package gangway.tests.faults.workload;

import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event.BatchRead;
import gangway.tests.faults.history.Event.CounterRead;
import gangway.tests.faults.history.Event.Query;
import gangway.tests.faults.history.HistoryFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Creates named snapshots and reads them later. The first read is recorded with the interval of the snapshot's
 * creation, so the checker holds it to the bounds of a read that was made then. Later reads must equal it. It has one calling thread.
 */
final class SnapshotClient {
    private static final int MAX_SNAPSHOT_COUNT = 8;

    private record Snapshot(String name, Call creation) {}

    private final HistoryFile history;
    private final WriteClients writes;
    private final List<Snapshot> snapshots = new ArrayList<>();
    private final Map<Snapshot, List<Object>> firstAnswers = new HashMap<>();
    private int stepCount;

    SnapshotClient(HistoryFile history, WriteClients writes) {
        this.history = history;
        this.writes = writes;
    }

    void runStep(SqlSession session) {
        if (stepCount++ % 4 == 0) {
            createSnapshot(session);
        } else if (!snapshots.isEmpty()) {
            readSnapshot(session, snapshots.get(ThreadLocalRandom.current().nextInt(snapshots.size())));
        }
        // The next step may have another coordinator.
        session.close();
    }

    /** The first snapshot stays for the whole run. */
    private void createSnapshot(SqlSession session) {
        if (snapshots.size() == MAX_SNAPSHOT_COUNT) {
            Snapshot dropped = snapshots.remove(1);
            firstAnswers.remove(dropped);
            sendStatement(session, "DROP SNAPSHOT " + dropped.name());
        }
        String name = "close_" + stepCount;
        Call creation = sendStatement(session, "CREATE SNAPSHOT %s FOR SCHEMA public".formatted(name));
        if (creation.hasSucceeded()) {
            snapshots.add(new Snapshot(name, creation));
        }
    }

    private void readSnapshot(SqlSession session, Snapshot snapshot) {
        if (!sendStatement(session, "SET gangway.snapshot = " + snapshot.name()).hasSucceeded()) {
            return;
        }
        BatchRead batches = writes.queryBatches(session, 0);
        if (!batches.call().hasSucceeded()) {
            history.appendEvent(new Query(batches.call(), "NAMED_SNAPSHOT", ""));
            return;
        }
        CounterRead counters = writes.queryCounters(session);
        List<Object> answer = List.of(Set.copyOf(batches.batches()), counters.minValue(), counters.maxValue());
        if (counters.call().hasSucceeded() && firstAnswers.putIfAbsent(snapshot, answer) == null) {
            history.appendEvent(new BatchRead(snapshot.creation(), 0, batches.batches()));
            history.appendEvent(new CounterRead(
                    snapshot.creation(), counters.rowCount(), counters.minValue(), counters.maxValue()));
        }
        history.appendEvent(Query.compareAnswers(
                counters.call(), "NAMED_SNAPSHOT", firstAnswers.getOrDefault(snapshot, answer), answer));
    }

    private Call sendStatement(SqlSession session, String sql) {
        Call call = session.sendRequest(0L, connection -> SqlSession.executeUpdate(connection, sql))
                .call();
        history.appendEvent(new Query(call, "SNAPSHOT_STATEMENT", ""));
        return call;
    }
}
