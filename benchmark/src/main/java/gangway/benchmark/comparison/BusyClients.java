package gangway.benchmark.comparison;

import com.google.common.util.concurrent.Uninterruptibles;
import gangway.benchmark.QueryResult;
import gangway.benchmark.monthend.QueryOutcome;
import gangway.benchmark.monthend.TraceQuery;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Clients of a Gangway cluster that each repeat one query without a pause. */
final class BusyClients {
    private static final String QUERY_CANCELED = "57014";

    /** The result of a task, and the outcomes of the queries that the clients finished meanwhile. */
    record Result<T>(T value, List<QueryOutcome> outcomes) {}

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final CountDownLatch start = new CountDownLatch(1);
    private final Queue<QueryOutcome> outcomes = new ConcurrentLinkedQueue<>();
    private volatile boolean isStopping;

    private BusyClients() {}

    /** Connects one client for each of {@code queries}. They start with {@code task}, and are cancelled after it. */
    static <T> Result<T> runBeside(Database database, List<TraceQuery> queries, Callable<T> task) throws Exception {
        BusyClients clients = new BusyClients();
        T value;
        try {
            for (TraceQuery query : queries) {
                Connection connection = database.openConnection(query.client(), query.team());
                clients.executor.execute(() -> clients.repeatQuery(connection, query));
            }
            clients.start.countDown();
            value = task.call();
        } finally {
            clients.stopClients(
                    database, queries.stream().map(TraceQuery::team).distinct().toList());
        }
        return new Result<>(value, List.copyOf(clients.outcomes));
    }

    private void repeatQuery(Connection connection, TraceQuery query) {
        Uninterruptibles.awaitUninterruptibly(start);
        long originNanos = System.nanoTime();
        long submitNanos = 0;
        try (connection) {
            while (!isStopping) {
                submitNanos = System.nanoTime() - originNanos;
                QueryResult result = QueryResult.executeQuery(connection, query.sql());
                outcomes.add(new QueryOutcome(query, submitNanos, System.nanoTime() - originNanos, result, null));
            }
        } catch (SQLException error) {
            if (!isStopping || !QUERY_CANCELED.equals(error.getSQLState())) {
                outcomes.add(new QueryOutcome(query, submitNanos, System.nanoTime() - originNanos, null, error));
            }
        }
    }

    private void stopClients(Database database, List<String> teams) throws SQLException, InterruptedException {
        isStopping = true;
        start.countDown();
        executor.shutdown();
        try (Connection connection = database.openAdminConnection();
                Statement statement = connection.createStatement()) {
            // A query that is being planned gets its ticket after the first round.
            do {
                for (String team : teams) {
                    statement.execute("CANCEL TICKETS WHERE team = '%s'".formatted(team));
                }
            } while (!executor.awaitTermination(1, TimeUnit.SECONDS));
        }
    }
}
