package gangway.benchmark.monthend;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import gangway.benchmark.ParallelTasks;
import gangway.benchmark.ProgressListener;
import gangway.benchmark.QueryResult;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Replays a trace with one connection per client. All connections are open before the clock starts. */
public final class TraceReplayer {
    public static final String CONNECTION_STEP = "Connecting clients";

    public interface ClientConnector {
        Connection openConnection(int client, String team) throws SQLException;
    }

    /** Runs the queries of all clients. Thread-safe. */
    public interface QueryExecutor {
        QueryResult executeQuery(TraceQuery query) throws SQLException, InterruptedException;
    }

    private TraceReplayer() {}

    public static List<QueryOutcome> replayTrace(
            List<TraceQuery> trace, ClientConnector connector, ProgressListener listener)
            throws SQLException, ExecutionException, InterruptedException {
        Map<Integer, Connection> connections = new ConcurrentHashMap<>();
        List<Callable<Integer>> connectTasks = new ArrayList<>();
        trace.stream()
                .collect(groupingBy(TraceQuery::client))
                .forEach((client, queries) -> connectTasks.add(() -> {
                    connections.put(
                            client,
                            connector.openConnection(client, queries.getFirst().team()));
                    return client;
                }));
        try {
            ParallelTasks.runTasks(CONNECTION_STEP, connectTasks, listener);
            return replayOnExecutor(
                    trace,
                    query -> QueryResult.executeQuery(requireNonNull(connections.get(query.client())), query.sql()),
                    listener);
        } finally {
            for (Connection connection : connections.values()) {
                connection.close();
            }
        }
    }

    /** Replays {@code trace} on a database whose clients need no connection of their own. */
    public static List<QueryOutcome> replayOnExecutor(
            List<TraceQuery> trace, QueryExecutor queryExecutor, ProgressListener listener)
            throws ExecutionException, InterruptedException {
        Map<Integer, List<TraceQuery>> queriesByClient = trace.stream().collect(groupingBy(TraceQuery::client));
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            AtomicInteger finishedCount = new AtomicInteger();
            Runnable onFinish =
                    () -> listener.reportProgress("Running queries", finishedCount.incrementAndGet(), trace.size());
            long originNanos = System.nanoTime();
            List<Future<List<QueryOutcome>>> futures = queriesByClient.values().stream()
                    .map(queries -> executor.submit(() -> runClient(queries, queryExecutor, originNanos, onFinish)))
                    .toList();
            List<QueryOutcome> outcomes = new ArrayList<>();
            for (Future<List<QueryOutcome>> future : futures) {
                outcomes.addAll(future.get());
            }
            return outcomes;
        }
    }

    private static List<QueryOutcome> runClient(
            List<TraceQuery> queries, QueryExecutor queryExecutor, long originNanos, Runnable onFinish)
            throws InterruptedException {
        List<QueryOutcome> outcomes = new ArrayList<>();
        for (TraceQuery query : queries) {
            TimeUnit.NANOSECONDS.sleep(
                    TimeUnit.MILLISECONDS.toNanos(query.startMillis()) - (System.nanoTime() - originNanos));
            long submitNanos = System.nanoTime() - originNanos;
            try {
                QueryResult result = queryExecutor.executeQuery(query);
                outcomes.add(new QueryOutcome(query, submitNanos, System.nanoTime() - originNanos, result, null));
            } catch (SQLException error) {
                outcomes.add(new QueryOutcome(query, submitNanos, System.nanoTime() - originNanos, null, error));
            }
            onFinish.run();
        }
        return outcomes;
    }
}
