package gangway.tests.faults.workload;

import static gangway.tests.faults.history.Event.ROWS_PER_WRITE;
import static gangway.tests.faults.workload.SqlSession.executeUpdate;
import static java.util.Objects.requireNonNullElse;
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
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;

/**
 * The requests that change tables, and the reads of those tables. Every write spans several shards. A batch has one
 * writer, which sends a write only after the batch's previous one was confirmed. Thread-safe.
 */
final class WriteClients {
    static final List<String> SCHEMA = List.of(
            "CREATE TABLE entries (batch_id bigint, row_index int, version int, note text) WITH (shards = 6) DISTRIBUTED BY (row_index)",
            "CREATE TABLE replicated_entries (batch_id bigint, row_index int, version int, note text) DISTRIBUTED REPLICATED",
            "CREATE TABLE inbox (LIKE entries)",
            "CREATE TABLE keyed_entries (LIKE entries, PRIMARY KEY (batch_id, row_index)) WITH (shards = 6) DISTRIBUTED BY (row_index)",
            "CREATE TABLE counters (id int, total bigint) WITH (shards = 6) DISTRIBUTED BY (id)",
            "INSERT INTO counters SELECT n, 0 FROM generate_series(1, " + ROWS_PER_WRITE + ") n",
            "CREATE TABLE keyed_counters (id int PRIMARY KEY, total bigint) WITH (shards = 5)",
            "INSERT INTO keyed_counters SELECT * FROM counters");

    static final String ALL_ENTRIES_SQL = """
            SELECT * FROM entries UNION ALL SELECT * FROM replicated_entries UNION ALL SELECT * FROM inbox
            UNION ALL SELECT * FROM keyed_entries""";

    private static final int RECENT_BATCH_COUNT = 20;
    /**
     * The first notes have about 1 KiB, so that compaction soon turns their dictionaries into plain text. The count falls by one with each batch, which keeps the tables of a long run small.
     */
    private static final int MAX_NOTE_REPEAT_COUNT = 300;
    /** A row's {@code note}, which is NULL in a third of the rows. {@link #computeNote} computes the same value. */
    private static final String NOTE_SQL = "CASE WHEN mod(batch_id + row_index, 3) > 0"
            + " THEN repeat(batch_id || ':' || row_index || ' ', greatest(1, " + MAX_NOTE_REPEAT_COUNT
            + " - batch_id::int)) END";

    private static final List<String> INCREMENT_STATEMENTS = List.of(
            "UPDATE counters SET total = total + 1",
            "MERGE INTO counters USING generate_series(1, " + ROWS_PER_WRITE + ") n ON id = n"
                    + " WHEN MATCHED THEN UPDATE SET total = total + 1");

    private final HistoryFile history;
    private final TicketClient tickets;
    private final AtomicLong nextBatchId = new AtomicLong();
    private final AtomicInteger incrementCount = new AtomicInteger();
    private final AtomicInteger upsertCount = new AtomicInteger();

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

    /** Advances a new batch by one to three states, each with the same {@code MERGE}, which is not idempotent. */
    void mergeBatch(SqlSession session) {
        long batchId = nextBatchId.getAndIncrement();
        String sql = """
                MERGE INTO entries e USING (%s) s ON e.batch_id = s.batch_id AND e.row_index = s.row_index
                WHEN NOT MATCHED THEN INSERT VALUES (s.batch_id, s.row_index, s.version, s.note)
                WHEN MATCHED AND e.version = 1 THEN UPDATE SET version = e.version + 1
                WHEN MATCHED THEN DELETE""".formatted(formatRowQuery(batchId, 1, ROWS_PER_WRITE));
        for (BatchState state : List.of(BatchState.INSERTED, BatchState.UPDATED, BatchState.DELETED)
                .subList(0, 1 + (int) (batchId % 3))) {
            if (!sendStatementTwice(session, batchId, state, sql)) {
                return;
            }
        }
    }

    /**
     * Advances a new batch of a table with a key by one to three states, each as a driver's batch of single rows. The upserts are sent
     * twice, so the second run must find the rows of the first, whatever became of that.
     */
    void feedBatch(SqlSession session) {
        long batchId = nextBatchId.getAndIncrement();
        String upsert =
                "INSERT INTO keyed_entries AS e (note, batch_id, row_index, version) VALUES (?, ?, ?, 1) ON CONFLICT (batch_id, row_index) DO UPDATE SET note = "
                        + (batchId % 2 == 0 ? "excluded.note" : "e.note WHERE e.version = 1");
        String condition = " WHERE note IS NOT DISTINCT FROM ? AND batch_id = ? AND row_index = ?";
        var _ = sendRowStatements(session, batchId, BatchState.INSERTED, upsert);
        var _ = sendRowStatements(session, batchId, BatchState.INSERTED, upsert)
                && batchId % 3 > 0
                && sendRowStatements(
                        session,
                        batchId,
                        BatchState.UPDATED,
                        "UPDATE keyed_entries SET version = version + 1" + condition)
                && batchId % 3 > 1
                && sendRowStatements(session, batchId, BatchState.DELETED, "DELETE FROM keyed_entries" + condition);
    }

    /** Inserts a batch into the table that {@link TransactionClients#rotateInbox} empties. */
    void writeBatchToInbox(SqlSession session) {
        long batchId = nextBatchId.getAndIncrement();
        sendStatement(session, batchId, BatchState.INSERTED, formatInsert("inbox", batchId, 1, ROWS_PER_WRITE));
    }

    /** Inserts a batch in a transaction with a request id, which it sends on two connections. */
    void writeBatchTwice(SqlSession session) {
        long batchId = nextBatchId.getAndIncrement();
        List<String> statements = List.of(
                formatInsert("entries", batchId, 1, ROWS_PER_WRITE / 2),
                "SET gangway.request_id = '%s'".formatted(batchId),
                formatInsert("replicated_entries", batchId, ROWS_PER_WRITE / 2 + 1, ROWS_PER_WRITE));
        for (int sendCount = 0; sendCount < 2; sendCount++) {
            sendStatements(session, batchId, BatchState.INSERTED, "COMMIT", statements);
            session.close();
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
        history.appendEvent(queryBatches(session, firstBatchId));
    }

    BatchRead queryBatches(SqlSession session, long firstBatchId) {
        Reply<List<BatchRows>> reply =
                session.queryRows(formatBatchQuery(ALL_ENTRIES_SQL, firstBatchId), WriteClients::readBatchRows);
        return new BatchRead(reply.call(), firstBatchId, reply.value());
    }

    static String formatBatchQuery(String entriesSql, long firstBatchId) {
        return """
                SELECT batch_id, count(*), count(DISTINCT row_index), min(version), max(version),
                    count(*) FILTER (WHERE note IS DISTINCT FROM %s)
                FROM (%s) e
                WHERE batch_id >= %s GROUP BY batch_id""".formatted(NOTE_SQL, entriesSql, firstBatchId);
    }

    static BatchRows readBatchRows(ResultSet row) throws SQLException {
        return new BatchRows(row.getLong(1), row.getInt(2), row.getInt(3), row.getInt(4), row.getInt(5), row.getInt(6));
    }

    long allocateBatchId() {
        return nextBatchId.getAndIncrement();
    }

    /** Sends {@code sql}, which inserts the batch, on two connections with one request id. */
    void insertBatchTwice(SqlSession session, long batchId, String sql) {
        var _ = sendStatementTwice(session, batchId, BatchState.INSERTED, sql);
    }

    void incrementCounters(SqlSession session) {
        String sql = INCREMENT_STATEMENTS.get(incrementCount.getAndIncrement() % INCREMENT_STATEMENTS.size());
        history.appendEvent(new Increment(session.sendRequest(0L, connection -> executeUpdate(connection, sql))
                .call()));
    }

    /** Increments each counter by an upsert, as one statement or as a driver's batch. A lost or doubled upsert changes a total. */
    void upsertCounters(SqlSession session) {
        String sql = "INSERT INTO keyed_counters AS c %s ON CONFLICT (id) DO UPDATE SET total = c.total + 1";
        boolean usesBatch = upsertCount.getAndIncrement() % 3 > 0;
        Reply<Long> reply = session.sendRequest(0L, connection -> {
            if (!usesBatch) {
                return executeUpdate(connection, sql.formatted("SELECT id, 1 FROM counters"));
            }
            try (PreparedStatement statement = connection.prepareStatement(sql.formatted("VALUES (?, 1)"))) {
                for (int id = 1; id <= ROWS_PER_WRITE; id++) {
                    statement.setInt(1, id);
                    statement.addBatch();
                }
                return (long) Arrays.stream(statement.executeBatch()).sum();
            }
        });
        history.appendEvent(new Increment(reply.call()));
    }

    void readCounters(SqlSession session) {
        history.appendEvent(queryCounters(session));
    }

    CounterRead queryCounters(SqlSession session) {
        Reply<List<Long>> reply = session.queryRows(
                "SELECT c.total + k.total FROM counters c FULL JOIN keyed_counters k USING (id)",
                row -> row.getLong(1));
        List<Long> values = reply.value();
        return new CounterRead(
                reply.call(),
                values.size(),
                values.stream().min(Long::compare).orElse(0L),
                values.stream().max(Long::compare).orElse(0L));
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

    /** Sends {@code sql} on two connections with one request id. Returns whether either reply confirmed the write. */
    private boolean sendStatementTwice(SqlSession session, long batchId, BatchState state, String sql) {
        boolean isConfirmed = false;
        for (int sendCount = 0; sendCount < 2; sendCount++) {
            Reply<Long> reply = session.sendRequest(0L, connection -> {
                executeUpdate(connection, "SET gangway.request_id = '%s-%s'".formatted(batchId, state));
                return executeUpdate(connection, sql);
            });
            isConfirmed |= recordWrite(reply, batchId, state, "request id", true);
            session.close();
        }
        return isConfirmed;
    }

    /** Sends {@code sql}, whose parameters are a row's note and key, for each row. Half of the batches have a transaction block. */
    private boolean sendRowStatements(SqlSession session, long batchId, BatchState state, String sql) {
        Reply<Long> reply = session.sendRequest(0L, connection -> {
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
                for (int rowIndex = 1; rowIndex <= ROWS_PER_WRITE; rowIndex++) {
                    statement.setString(1, computeNote(batchId, rowIndex));
                    statement.setLong(2, batchId);
                    statement.setInt(3, rowIndex);
                    statement.addBatch();
                }
                connection.setAutoCommit(batchId % 4 < 2);
                long rowCount = Arrays.stream(statement.executeBatch()).sum();
                connection.setAutoCommit(true);
                return rowCount;
            }
        });
        return recordWrite(reply, batchId, state, "batch", true);
    }

    private boolean sendCopy(SqlSession session, long batchId) {
        String rows = IntStream.rangeClosed(1, ROWS_PER_WRITE)
                .mapToObj(rowIndex -> formatCopyRow(batchId, rowIndex))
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
        return "INSERT INTO " + table + " " + formatRowQuery(batchId, firstRowIndex, lastRowIndex);
    }

    static String formatRowQuery(long batchId, int firstRowIndex, int lastRowIndex) {
        return """
                SELECT batch_id, row_index, 1 AS version, %s AS note
                FROM (SELECT %s AS batch_id, n AS row_index FROM generate_series(%s, %s) n) row_keys""".formatted(NOTE_SQL, batchId, firstRowIndex, lastRowIndex);
    }

    private static String formatCopyRow(long batchId, int rowIndex) {
        return batchId + "\t" + rowIndex + "\t1\t" + requireNonNullElse(computeNote(batchId, rowIndex), "\\N") + "\n";
    }

    private static String computeNote(long batchId, int rowIndex) {
        int repeatCount = (int) Math.max(1, MAX_NOTE_REPEAT_COUNT - batchId);
        return (batchId + rowIndex) % 3 > 0 ? (batchId + ":" + rowIndex + " ").repeat(repeatCount) : null;
    }
}
