package gangway.coordinator.warmup;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.User;
import gangway.coordinator.cache.ResultCache;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.pgwire.InProcessClient;
import gangway.coordinator.session.SessionStack;
import gangway.coordinator.signon.SignOnProviders;
import gangway.node.NodeConfig;
import gangway.node.idle.IdleThrottle;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.Planner;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.WarmUpScript;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the workers' warm-up, and sends its queries to a temporary coordinator so that the JVM compiles a query's path. Thread-safe. */
public final class CoordinatorWarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorWarmUp.class);

    /** Enough for code that runs once per statement to leave the interpreter and the profiling tier. */
    private static final int ROUND_COUNT = 24;

    private static final Duration DELAY_PER_REAL_QUERY = Duration.ofMillis(20);

    private static final int ROUNDS_PER_CACHE_CLEARING = 2;

    /** Spreads the largest tables over all workers of the {@link FakeCluster}. */
    private static final int SHARD_FACTOR = 16;

    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final int CLIENT_COUNT = 4;
    private static final int QUERIES_PER_CONNECTION = 2;
    private static final int INSERTED_ROW_COUNT = 200;

    /** Its cache stays apart from that of the clients' statements. */
    private final Planner planner = new Planner();

    private final WarmUpPlanner statements = new WarmUpPlanner(planner);
    private final CompletableFuture<WarmUpScript> writes = CompletableFuture.supplyAsync(statements::planWrites);

    /** Registers the handlers of the workers' requests with {@code endpoint}. */
    public CoordinatorWarmUp(RpcEndpoint endpoint) {
        endpoint.onRequest(WarmUpScript.WritesRequest.class, (_, _) -> writes);
        endpoint.onBlockingRequest(
                WarmUpScript.QueriesRequest.class, (_, request) -> statements.planQueries(request.writeReports()));
    }

    /** Waits until the JVM has loaded the parser, the function library and the optimizer, which would delay the first clients. */
    public void awaitClassLoading() {
        var _ = writes.join();
    }

    /** Runs queries in idle time, until the rounds end or the calling thread is interrupted. */
    public void runRounds(NodeConfig config, LongSupplier realQueryCounter) {
        try (Closer resources = Closer.create()) {
            IdleThrottle throttle = new IdleThrottle(
                    () -> realQueryCounter.getAsLong() * DELAY_PER_REAL_QUERY.toNanos(), /* countsNiceAsIdle= */ false);
            throttle.awaitIdleCpu();
            SessionStack coordinator = startTemporaryCoordinator(config, statements.listTables(), resources);
            for (int round = 0; round < ROUND_COUNT; round++) {
                // A first close finds none of its statements in the cache.
                if (round % ROUNDS_PER_CACHE_CLEARING == 0) {
                    coordinator.planner().clearCache();
                }
                for (List<String> queries :
                        Lists.partition(listStatements(round), CLIENT_COUNT * QUERIES_PER_CONNECTION)) {
                    throttle.awaitIdleCpu();
                    runClients(coordinator, queries);
                }
            }
            LOG.info("The warm-up finished");
        } catch (InterruptedException | TimeoutException _) {
            LOG.info("The warm-up ended early, because the coordinator is stopping or was busy");
        } catch (IOException | ExecutionException | RuntimeException | OutOfMemoryError exception) {
            LOG.warn("The warm-up failed, so the first queries will be slower", exception);
        }
    }

    /** Runs {@code queries} on concurrent connections, so that some of their tickets queue. */
    static void runClients(SessionStack coordinator, List<String> queries)
            throws InterruptedException, ExecutionException {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Callable<Boolean>> clients =
                    Lists.transform(Lists.partition(queries, QUERIES_PER_CONNECTION), statements -> () -> {
                        runClient(coordinator, statements);
                        return true;
                    });
            for (Future<Boolean> result : executor.invokeAll(clients)) {
                result.get();
            }
        }
    }

    /** Repeats {@code statements} after a failure, because the temporary coordinator's lease can expire on a starved machine. */
    private static void runClient(SessionStack coordinator, List<String> statements) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try (InProcessClient client = InProcessClient.connect(coordinator)) {
                client.runQuery("SET application_name = 'warm-up'");
                for (String sql : statements) {
                    client.runQuery(sql);
                }
                return;
            } catch (IOException exception) {
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw exception;
                }
            }
        }
    }

    /** Returns the queries, and an {@code INSERT} of literal rows, which has a path of its own. */
    static List<String> listStatements(int round) {
        String rows = IntStream.range(0, INSERTED_ROW_COUNT)
                .mapToObj(index -> "(" + index + ", 1, 'type 1', '2020-01-02', -12.34, NULL)")
                .collect(Collectors.joining(", "));
        return Stream.concat(WarmUpPlanner.readQueries(round).stream(), Stream.of("INSERT INTO details VALUES " + rows))
                .toList();
    }

    /** Starts a coordinator in a {@link FakeCluster} that has {@code tables}. Closing {@code resources} ends both. */
    static SessionStack startTemporaryCoordinator(NodeConfig hostConfig, List<TableDefinition> tables, Closer resources)
            throws IOException, InterruptedException, ExecutionException {
        resources.register(hostConfig::deleteWarmUpFiles);
        FakeCluster cluster = new FakeCluster(hostConfig.createWarmUpConfig("warm-up-cluster", List.of()));
        resources.register(cluster::close);
        NodeConfig config = hostConfig.createWarmUpConfig("warm-up-coordinator", List.of(cluster.getAddress()));
        RpcEndpoint endpoint = RpcEndpoint.bind(config);
        resources.register(endpoint::close);
        SessionStack coordinator = SessionStack.start(
                config,
                endpoint,
                /* clientCredentials= */ null,
                ResultCache.Options.OFF,
                /* recordsHistory= */ true,
                SignOnProviders.NONE);
        resources.register(coordinator::close);
        ControlPlane controlPlane = coordinator.queries().getControlPlane();
        for (TableDefinition table : tables) {
            CatalogChange creation = controlPlane
                    .synchronizeCatalog()
                    .get()
                    .planTableCreation(multiplyShards(table), User.ADMINISTRATOR_NAME);
            controlPlane.commitTransaction(List.of(creation), List.of()).get();
        }
        // The fake workers ignore these rows, and report the files of SampleData.
        runClients(
                coordinator,
                Lists.transform(
                        tables,
                        table -> "INSERT INTO %s SELECT n FROM generate_series(1, 100000) AS n"
                                .formatted(table.name().name())));
        return coordinator;
    }

    private static TableDefinition multiplyShards(TableDefinition table) {
        return table.distribution() instanceof Distribution.Hashed hashed
                ? new TableDefinition(
                        table.id(),
                        table.name(),
                        table.columns(),
                        new Distribution.Hashed(hashed.columnIds(), SHARD_FACTOR * hashed.shardCount()))
                : table;
    }

    @Override
    public void close() {
        planner.close();
    }
}
