package gangway.benchmark.monthend;

import static java.util.stream.Collectors.groupingBy;

import gangway.benchmark.ParallelTasks;
import gangway.benchmark.ProgressListener;
import gangway.benchmark.QueryResult;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Replays a trace with one connection per client. All connections are open before the clock starts. */
public final class TraceReplayer {
    public interface ClientConnector {
        Connection openConnection(int client, String team) throws SQLException;
    }

    private record Client(Connection connection, List<TraceQuery> queries) {}

    private TraceReplayer() {}

    public static List<QueryOutcome> replayTrace(
            List<TraceQuery> trace, ClientConnector connector, ProgressListener listener)
            throws SQLException, ExecutionException, InterruptedException {
        Queue<Connection> connections = new ConcurrentLinkedQueue<>();
        List<Callable<Client>> connectTasks = new ArrayList<>();
        trace.stream()
                .collect(groupingBy(TraceQuery::client))
                .forEach((client, queries) -> connectTasks.add(() -> {
                    Connection connection =
                            connector.openConnection(client, queries.getFirst().team());
                    connections.add(connection);
                    return new Client(connection, queries);
                }));
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Client> clients = ParallelTasks.runTasks("Connecting clients", connectTasks, listener);
            AtomicInteger finishedCount = new AtomicInteger();
            Runnable onFinish =
                    () -> listener.reportProgress("Running queries", finishedCount.incrementAndGet(), trace.size());
            long originNanos = System.nanoTime();
            List<Future<List<QueryOutcome>>> futures = clients.stream()
                    .map(client -> executor.submit(() -> runClient(client, originNanos, onFinish)))
                    .toList();
            List<QueryOutcome> outcomes = new ArrayList<>();
            for (Future<List<QueryOutcome>> future : futures) {
                outcomes.addAll(future.get());
            }
            return outcomes;
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
    }

    private static List<QueryOutcome> runClient(Client client, long originNanos, Runnable onFinish)
            throws InterruptedException {
        List<QueryOutcome> outcomes = new ArrayList<>();
        for (TraceQuery query : client.queries) {
            TimeUnit.NANOSECONDS.sleep(
                    TimeUnit.MILLISECONDS.toNanos(query.startMillis()) - (System.nanoTime() - originNanos));
            long submitNanos = System.nanoTime() - originNanos;
            try {
                QueryResult result = QueryResult.executeQuery(client.connection, query.sql());
                outcomes.add(new QueryOutcome(query, submitNanos, System.nanoTime() - originNanos, result, null));
            } catch (SQLException error) {
                outcomes.add(new QueryOutcome(query, submitNanos, System.nanoTime() - originNanos, null, error));
            }
            onFinish.run();
        }
        return outcomes;
    }
}
