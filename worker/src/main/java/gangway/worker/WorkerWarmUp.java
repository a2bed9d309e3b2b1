package gangway.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import gangway.columnar.SqlException;
import gangway.node.NodeConfig;
import gangway.node.NodeTimer;
import gangway.node.idle.IdleThrottle;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.WarmUpScript;
import gangway.transport.NodeAddress;
import gangway.worker.heap.HeapPrefaulter;
import gangway.worker.scheduler.CompilerDeferral;
import gangway.worker.scheduler.CpuScheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs generic statements in a {@link WarmUpCluster} after a start, so that the JVM has compiled the engine and touched its
 * heap before the first real queries. It uses only idle CPU time. Thread-safe. See journal/warm-up.md.
 */
final class WorkerWarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerWarmUp.class);

    /** Most of the gain comes in the first two rounds. The others bring the code that runs once per task to C2. */
    private static final int ROUND_COUNT = 10;

    /** On many workers, a close leaves each one idle for most of the time, but starts about 40 queries a second on it. */
    private static final Duration DELAY_PER_REAL_QUERY = Duration.ofMillis(20);

    /** The warm-up continues beside a few real queries that use less than a third of the cores. */
    private static final int DELAY_PER_REAL_CPU_TIME = 3;

    private static final int PREFAULT_ROUND = 1;
    private static final double MIN_FREE_MEMORY_FRACTION = 0.25;

    /** A worker that has had no offer for this long assumes that the coordinators make none. */
    private static final Duration OFFER_TIMEOUT = Duration.ofSeconds(20);

    /** The tables differ between releases, so a warm-up starts again if its coordinator is upgraded or rolled back meanwhile. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);

    /** The query memory of each temporary worker. It comes from the collector's headroom, not from the real worker's pool. */
    private static final long MEMORY_BYTES = 128L << 20;

    /** A worker with less heap beyond its {@code --memory} does not warm up. A heap of 1.5 GiB has this much by default. */
    private static final long MIN_HEADROOM_BYTES = 5 * MEMORY_BYTES;

    private final NodeConfig config;
    private final WorkerOptions options;
    private final RpcEndpoint endpoint;
    private final CpuScheduler scheduler;
    private final LongSupplier realQueryCounter;
    private final Stopwatch uptime = Stopwatch.createStarted();
    private @Nullable Thread thread;
    private @Nullable NodeAddress latestCoordinator;
    private boolean isClosed;

    /** The warm-up starts with the first coordinator's offer. */
    WorkerWarmUp(
            NodeConfig config,
            WorkerOptions options,
            RpcEndpoint endpoint,
            CpuScheduler scheduler,
            LongSupplier realQueryCounter)
            throws IOException {
        this.config = config;
        this.options = options;
        this.endpoint = endpoint;
        this.scheduler = scheduler;
        this.realQueryCounter = realQueryCounter;
        config.deleteWarmUpFiles(); // A killed process leaves them behind.
        endpoint.onMessage(WarmUpScript.Offer.class, (coordinator, _) -> acceptOffer(coordinator));
    }

    @Override
    public void close() {
        Thread startedThread;
        synchronized (this) {
            isClosed = true;
            startedThread = thread;
        }
        if (startedThread != null) {
            startedThread.interrupt();
            Uninterruptibles.joinUninterruptibly(startedThread);
        }
    }

    /** Returns whether the warm-up runs, or will probably start soon. */
    synchronized boolean isUnfinished() {
        return thread != null
                ? thread.isAlive()
                : WarmUpScript.IS_ENABLED && hasHeadroom() && uptime.elapsed().compareTo(OFFER_TIMEOUT) < 0;
    }

    private long computeTotalDelayNanos() {
        return DELAY_PER_REAL_QUERY.toNanos() * realQueryCounter.getAsLong()
                + DELAY_PER_REAL_CPU_TIME * scheduler.getRealQueryCpuNanos() / options.coreCount();
    }

    private boolean hasHeadroom() {
        return Runtime.getRuntime().maxMemory() - options.memoryBytes() >= MIN_HEADROOM_BYTES;
    }

    private synchronized void acceptOffer(NodeAddress coordinator) {
        latestCoordinator = coordinator;
        if (thread == null && !isClosed && hasHeadroom()) {
            thread = Thread.ofPlatform().name("warm-up").daemon().start(this::runAttempts);
        }
    }

    private synchronized NodeAddress getLatestCoordinator() {
        return requireNonNull(latestCoordinator);
    }

    private void runAttempts() {
        for (int attempt = 1; ; attempt++) {
            try {
                runWarmUp(getLatestCoordinator());
                return;
            } catch (InterruptedException | TimeoutException _) {
                LOG.info("The warm-up ended early, because the worker is stopping or was busy");
                return;
            } catch (IOException | ExecutionException | RuntimeException | OutOfMemoryError exception) {
                if (attempt == MAX_ATTEMPT_COUNT
                        || !(exception instanceof ExecutionException || exception instanceof SqlException)) {
                    LOG.warn("The warm-up failed, so the first queries will be slower", exception);
                    return;
                }
                LOG.info("The warm-up starts again: {}", exception.getMessage());
            }
        }
    }

    private void runWarmUp(NodeAddress coordinator)
            throws IOException, InterruptedException, TimeoutException, ExecutionException {
        long startMillis = NodeTimer.readClockMillis();
        try (WarmUpCluster cluster = new WarmUpCluster(config)) {
            IdleThrottle throttle =
                    new IdleThrottle(this::computeTotalDelayNanos, /* countsNiceAsIdle= */ options.coreCount() == 1);
            throttle.awaitIdleCpu();
            cluster.startWorkers(
                    new WorkerOptions(
                            WarmUpScript.THREAD_COUNT,
                            options.coreCount(),
                            MEMORY_BYTES,
                            /* writesAuditLog= */ false,
                            Duration.ZERO,
                            /* rack= */ null,
                            /* resultCacheBytes= */ 0),
                    scheduler);
            List<QueryReport> writeReports = new ArrayList<>();
            for (WarmUpScript.Statement write :
                    fetchStatements(endpoint, coordinator, new WarmUpScript.WritesRequest())) {
                throttle.awaitIdleCpu();
                writeReports.addAll(cluster.runStatement(write));
            }
            List<WarmUpScript.Statement> queries =
                    fetchStatements(endpoint, coordinator, new WarmUpScript.QueriesRequest(writeReports));
            HeapPrefaulter heap = new HeapPrefaulter(MIN_FREE_MEMORY_FRACTION);
            for (int round = 0; round < ROUND_COUNT; round++) {
                for (WarmUpScript.Statement query : queries) {
                    // The loops over rows come first, since they cost a busy worker the most.
                    for (int count = query.readsRows() ? 1 : 4 * (round - 1); count > 0; count--) {
                        throttle.awaitIdleCpu();
                        var _ = cluster.runStatement(query);
                    }
                }
                while (round == PREFAULT_ROUND && heap.prefaultNextPages()) {
                    throttle.awaitIdleCpu();
                }
                CompilerDeferral.awaitIdleCompiler();
            }
            LOG.info("The warm-up finished after {} ms", NodeTimer.readClockMillis() - startMillis);
        }
    }

    static List<WarmUpScript.Statement> fetchStatements(RpcEndpoint endpoint, NodeAddress coordinator, Object request)
            throws ExecutionException, InterruptedException {
        return endpoint.request(coordinator, request, WarmUpScript.class, REQUEST_TIMEOUT)
                .get()
                .statements();
    }
}
