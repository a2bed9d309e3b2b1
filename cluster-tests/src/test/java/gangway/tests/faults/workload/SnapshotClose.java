package gangway.tests.faults.workload;

import static com.google.common.base.Preconditions.checkState;
import static gangway.tests.faults.workload.SqlSession.executeUpdate;

import gangway.benchmark.ParallelTasks;
import gangway.benchmark.ProgressListener;
import gangway.benchmark.QueryResult;
import gangway.benchmark.TableLoader;
import gangway.benchmark.comparison.ScriptedClose;
import gangway.benchmark.monthend.AnswerChecker;
import gangway.benchmark.monthend.ReplayReport;
import gangway.benchmark.monthend.TraceQuery;
import gangway.benchmark.monthend.TraceReplayer;
import gangway.tests.faults.history.Call;
import gangway.tests.faults.workload.SqlSession.Reply;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** The full close on a named snapshot, whose tables have changed since and keep changing. */
public final class SnapshotClose {
    /** Each changes a tenth of a table, so that a read of the current rows has a wrong answer. */
    private static final List<String> CHANGES = List.of(
            "UPDATE charge_lines SET amount = amount + 1 WHERE charge_id % 10 = 0",
            "UPDATE consignments SET weight_kg = weight_kg + 1 WHERE consignment_id % 10 = 0",
            "UPDATE journal_lines SET amount = amount + 1 WHERE line_id % 10 = 0",
            "UPDATE sales_invoices SET amount = amount + 1 WHERE invoice_id % 10 = 0",
            "DELETE FROM receipts WHERE receipt_id % 10 = 0",
            "DELETE FROM scan_events WHERE scan_id % 10 = 0");

    private static final int CORRECTION_DELAY_MILLIS = 500;

    private final ClusterEndpoints endpoints;
    private final ScriptedClose close;
    private final List<TraceQuery> trace;
    private final AnswerChecker answers;
    private final AtomicInteger reconnectCount = new AtomicInteger();
    private String correctionCondition;
    private int correctionCount;

    public SnapshotClose(ClusterEndpoints endpoints, ScriptedClose close) throws Exception {
        this.endpoints = endpoints;
        this.close = close;
        trace = close.readTrace("trace.jsonl");
        answers = close.computeAnswers(trace);
    }

    public void loadTables() throws Exception {
        TableLoader.GANGWAY.loadTables(
                () -> endpoints.openConnection(0, "admin"), close.readTables(), ProgressListener.SILENT);
    }

    /** Takes the snapshot, changes its tables, and requires that the checker then rejects an answer from the current rows. */
    public void createSnapshot() throws SQLException {
        try (Connection connection = endpoints.openConnection(0, "admin")) {
            executeUpdate(connection, "GRANT SELECT, HISTORY ON ALL TABLES IN SCHEMA public TO PUBLIC");
            executeUpdate(connection, "CREATE SNAPSHOT month_end FOR SCHEMA public");
            for (String sql : CHANGES) {
                executeUpdate(connection, sql);
            }
            correctionCondition = "charge_id <= "
                    + QueryResult.executeQuery(
                                    connection, "SELECT charge_id FROM charge_lines ORDER BY 1 LIMIT 1 OFFSET 99")
                            .rows()
                            .getFirst()
                            .getFirst();
            boolean hasDifference = false;
            for (int index = 0; index < trace.size() && !hasDifference; index++) {
                TraceQuery query = trace.get(index);
                hasDifference = answers.findDifference(query, QueryResult.executeQuery(connection, query.sql()))
                        .isPresent();
            }
            checkState(hasDifference, "the current rows give the same answers as the snapshot");
        }
    }

    /** Runs {@code onStart} when all clients have connected, and {@code fault} when a quarter of the queries have finished. */
    public ReplayReport replayClose(Runnable onStart, Runnable fault) throws Exception {
        Map<Integer, Connection> connectionsByClient = new ConcurrentHashMap<>();
        Map<Integer, Callable<Integer>> connectTasks = new ConcurrentHashMap<>();
        trace.forEach(query -> connectTasks.put(query.client(), () -> {
            connectionsByClient.put(query.client(), openConnection(query.client() % 2, query.team()));
            return query.client();
        }));
        try {
            ParallelTasks.runTasks(
                    TraceReplayer.CONNECTION_STEP, List.copyOf(connectTasks.values()), ProgressListener.SILENT);
            onStart.run();
            return ReplayReport.checkOutcomes(
                    TraceReplayer.replayOnExecutor(
                            trace, query -> executeQuery(connectionsByClient, query), (_, finishedCount, _) -> {
                                if (finishedCount == trace.size() / 4) {
                                    fault.run();
                                }
                            }),
                    answers);
        } finally {
            for (Connection connection : connectionsByClient.values()) {
                connection.close();
            }
        }
    }

    /** Returns the number of clients that have lost their connection since the previous call. */
    public int takeReconnectCount() {
        return reconnectCount.getAndSet(0);
    }

    /**
     * Adds 1 to the same rows of a table of the close until {@code isFinished}, and reads the total after each update.
     * Returns the failed statements and wrong totals.
     */
    public List<String> correctCharges(BooleanSupplier isFinished) throws InterruptedException {
        List<String> failures = new ArrayList<>();
        try (SqlSession session = new SqlSession(endpoints, "admin", () -> 0)) {
            while (!isFinished.getAsBoolean()) {
                Call update = AdministrationClients.sendStatement(
                        session, "UPDATE charge_lines SET amount = amount + 1 WHERE " + correctionCondition);
                correctionCount += update.hasSucceeded() ? 1 : 0;
                Reply<List<Integer>> differences =
                        session.queryRows("""
                        SELECT DISTINCT (c.amount - s.amount)::int - (charge_id %% 10 = 0)::int
                        FROM (SELECT * FROM charge_lines WHERE %1$s) c
                        FULL JOIN (SELECT * FROM charge_lines FOR SNAPSHOT month_end WHERE %1$s) s USING (charge_id)
                        """.formatted(correctionCondition), row -> row.getInt(1));
                if (!update.hasSucceeded() || !differences.value().equals(List.of(correctionCount))) {
                    failures.add(
                            "expected %s corrections after %s, got %s".formatted(correctionCount, update, differences));
                }
                Thread.sleep(CORRECTION_DELAY_MILLIS);
            }
        }
        return failures;
    }

    /** A client that loses its connection repeats its query once, through coordinator-0. */
    private QueryResult executeQuery(Map<Integer, Connection> connectionsByClient, TraceQuery query)
            throws SQLException {
        try {
            return QueryResult.executeQuery(connectionsByClient.get(query.client()), query.sql());
        } catch (SQLException exception) {
            if (!String.valueOf(exception.getSQLState()).startsWith("08")) {
                throw exception;
            }
            reconnectCount.incrementAndGet();
            Connection connection = openConnection(0, query.team());
            connectionsByClient.put(query.client(), connection).close();
            return QueryResult.executeQuery(connection, query.sql());
        }
    }

    private Connection openConnection(int coordinatorIndex, String team) throws SQLException {
        Connection connection = endpoints.openConnection(coordinatorIndex, team);
        executeUpdate(connection, "SET gangway.snapshot = 'month_end'");
        return connection;
    }
}
