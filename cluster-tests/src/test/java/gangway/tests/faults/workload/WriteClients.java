package gangway.tests.faults.workload;

import static gangway.tests.faults.history.Event.ROWS_PER_WRITE;
import static gangway.tests.faults.workload.SqlSession.executeUpdate;
import static java.util.stream.Collectors.joining;

import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event.BatchRead;
import gangway.tests.faults.history.Event.BatchRows;
import gangway.tests.faults.history.Event.BatchState;
import gangway.tests.faults.history.Event.BatchWrite;
import gangway.tests.faults.history.Event.CounterRead;
import gangway.tests.faults.history.Event.Increment;
import gangway.tests.faults.history.Event.Submission;
import gangway.tests.faults.history.HistoryFile;
import gangway.tests.faults.workload.SqlSession.Reply;
import java.io.StringReader;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;

/**
 * The requests that change tables, and the reads of those tables. Every write spans several shards. A batch has one
 * writer, which sends a write only after the batch's previous one was confirmed. Thread-safe.
 */
final class WriteClients {
    static final List<String> SCHEMA = List.of(
            "CREATE TABLE entries (batch_id bigint, row_index int, version int) WITH (shards = 6) DISTRIBUTED BY (row_index)",
            "CREATE TABLE replicated_entries (batch_id bigint, row_index int, version int) DISTRIBUTED REPLICATED",
            "CREATE TABLE counters (id int, total bigint) WITH (shards = 6) DISTRIBUTED BY (id)",
            "INSERT INTO counters SELECT n, 0 FROM generate_series(1, " + ROWS_PER_WRITE + ") n");

    private static final int RECENT_BATCH_COUNT = 20;

    private final HistoryFile history;
    private final TicketClient tickets;
    private final AtomicLong nextBatchId = new AtomicLong();

    WriteClients(HistoryFile history, TicketClient tickets) {
        this.history = history;
        this.tickets = tickets;
    }

    /** Inserts a batch by one of four methods. Two batches of three are then updated, and one of those is deleted. */
    void writeBatch(SqlSession session) {
        long batchId = nextBatchId.getAndIncrement();
        boolean isConfirmed = switch ((int) (batchId % 4)) {
            case 0 ->
                sendStatement(
                        session, batchId, BatchState.INSERTED, formatInsert("entries", batchId, 1, ROWS_PER_WRITE));
            case 1 -> sendCopy(session, batchId);
            case 2 -> sendTransaction(session, batchId, "COMMIT");
            default -> sendTransaction(session, batchId, "ROLLBACK");
        };
        String condition = " WHERE batch_id = " + batchId;
        if (isConfirmed && batchId % 3 > 0) {
            boolean spansTables = batchId % 4 == 2;
            if (changeBatch(
                            session,
                            batchId,
                            BatchState.UPDATED,
                            spansTables,
                            "UPDATE entries SET version = version + 1" + condition)
                    && batchId % 3 > 1) {
                changeBatch(session, batchId, BatchState.DELETED, spansTables, "DELETE FROM entries" + condition);
            }
        }
    }

    /** Inserts a batch over HTTP, and submits the request twice. */
    void writeBatchOverHttp(String team) throws InterruptedException {
        long batchId = nextBatchId.getAndIncrement();
        long startMillis = System.currentTimeMillis();
        String sql = formatInsert("entries", batchId, 1, ROWS_PER_WRITE);
        tickets.submitQuery(team, "batch-" + batchId, sql);
        Submission submission = tickets.submitQuery(team, "batch-" + batchId, sql);
        String sqlState = submission.call().hasSucceeded()
                ? tickets.awaitOutcome(submission).call().sqlState()
                : Call.CLIENT_TIMEOUT;
        Call call =
                new Call(team, startMillis, System.currentTimeMillis(), sqlState, "ticket " + submission.ticketId());
        history.appendEvent(new BatchWrite(call, batchId, BatchState.INSERTED, "HTTP", true, ROWS_PER_WRITE));
    }

    void readRecentBatches(SqlSession session) {
        readBatches(session, Math.max(0, nextBatchId.get() - RECENT_BATCH_COUNT));
    }

    void readBatches(SqlSession session, long firstBatchId) {
        Reply<List<BatchRows>> reply = session.queryRows(
                """
                SELECT batch_id, count(*), count(DISTINCT row_index), min(version), max(version)
                FROM (SELECT * FROM entries UNION ALL SELECT * FROM replicated_entries) e
                WHERE batch_id >= %s GROUP BY batch_id""".formatted(firstBatchId),
                row -> new BatchRows(row.getLong(1), row.getInt(2), row.getInt(3), row.getInt(4), row.getInt(5)));
        history.appendEvent(new BatchRead(reply.call(), firstBatchId, reply.value()));
    }

    void incrementCounters(SqlSession session) {
        history.appendEvent(new Increment(session.sendRequest(
                        0L, connection -> executeUpdate(connection, "UPDATE counters SET total = total + 1"))
                .call()));
    }

    void readCounters(SqlSession session) {
        Reply<List<Long>> reply = session.queryRows("SELECT total FROM counters", row -> row.getLong(1));
        List<Long> values = reply.value();
        history.appendEvent(new CounterRead(
                reply.call(),
                values.size(),
                values.stream().min(Long::compare).orElse(0L),
                values.stream().max(Long::compare).orElse(0L)));
    }

    private boolean changeBatch(SqlSession session, long batchId, BatchState state, boolean spansTables, String sql) {
        return spansTables
                ? sendStatements(
                        session, batchId, state, "COMMIT", List.of(sql, sql.replace("entries", "replicated_entries")))
                : sendStatement(session, batchId, state, sql);
    }

    private boolean sendStatement(SqlSession session, long batchId, BatchState state, String sql) {
        Reply<Long> reply = session.sendRequest(0L, connection -> executeUpdate(connection, sql));
        return recordWrite(reply, batchId, state, "statement", true);
    }

    private boolean sendCopy(SqlSession session, long batchId) {
        String rows = IntStream.rangeClosed(1, ROWS_PER_WRITE)
                .mapToObj(rowIndex -> batchId + "\t" + rowIndex + "\t1\n")
                .collect(joining());
        Reply<Long> reply = session.sendRequest(
                0L,
                connection -> connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY entries FROM STDIN", new StringReader(rows)));
        return recordWrite(reply, batchId, BatchState.INSERTED, "COPY", true);
    }

    private boolean sendTransaction(SqlSession session, long batchId, String lastStatement) {
        List<String> inserts = List.of(
                formatInsert("entries", batchId, 1, ROWS_PER_WRITE / 2),
                formatInsert("replicated_entries", batchId, ROWS_PER_WRITE / 2 + 1, ROWS_PER_WRITE));
        return sendStatements(session, batchId, BatchState.INSERTED, lastStatement, inserts);
    }

    private boolean sendStatements(
            SqlSession session, long batchId, BatchState state, String lastStatement, List<String> statements) {
        AtomicBoolean commitRequested = new AtomicBoolean();
        Reply<Long> reply = session.sendRequest(0L, connection -> {
            executeUpdate(connection, "BEGIN");
            long rowCount = 0;
            for (String sql : statements) {
                rowCount += executeUpdate(connection, sql);
            }
            commitRequested.set(lastStatement.equals("COMMIT"));
            executeUpdate(connection, lastStatement);
            return rowCount;
        });
        return recordWrite(reply, batchId, state, "transaction", commitRequested.get());
    }

    /** Returns whether the write was confirmed. */
    private boolean recordWrite(
            Reply<Long> reply, long batchId, BatchState state, String method, boolean commitRequested) {
        history.appendEvent(new BatchWrite(reply.call(), batchId, state, method, commitRequested, reply.value()));
        return commitRequested && reply.call().hasSucceeded();
    }

    private static String formatInsert(String table, long batchId, int firstRowIndex, int lastRowIndex) {
        return "INSERT INTO %s SELECT %s, n, 1 FROM generate_series(%s, %s) n"
                .formatted(table, batchId, firstRowIndex, lastRowIndex);
    }
}
