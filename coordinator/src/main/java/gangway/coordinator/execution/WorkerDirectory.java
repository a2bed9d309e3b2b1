package gangway.coordinator.execution;

import com.google.common.collect.Sets;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Worker;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.NodeTimer;
import gangway.rpc.query.WorkerStatus;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * The addresses of workers, and the workers that new plans avoid. Thread-safe.
 *
 * <p>A coordinator learns of a dead worker seconds before the managers do, and they may never learn of a cut that affects
 * only this coordinator. A worker that fails an attempt is therefore suspected until it answers a probe.
 */
final class WorkerDirectory {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

    /** Also the least duration of a suspicion, in which a worker that lost a file reports that to the managers. */
    private static final Executor PROBE_DELAY =
            CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS, Thread::startVirtualThread);

    private final RpcEndpoint endpoint;
    private final Supplier<Catalog> catalog;
    private final Map<String, NodeAddress> parsedAddresses = new ConcurrentHashMap<>();
    private final Map<Integer, CompletableFuture<?>> probesBySuspect = new ConcurrentHashMap<>();
    private final StragglerDetector stragglerDetector = new StragglerDetector();
    private final SlowStart slowStart = new SlowStart();
    private final WorkerDelays delays = new WorkerDelays();

    WorkerDirectory(RpcEndpoint endpoint, Supplier<Catalog> catalog) {
        this.endpoint = endpoint;
        this.catalog = catalog;
    }

    NodeAddress getAddress(Worker worker) {
        return parsedAddresses.computeIfAbsent(worker.getAddress(), NodeAddress::parse);
    }

    CompletableFuture<WorkerStatus> fetchStatus(Worker worker) {
        return endpoint.request(getAddress(worker), new WorkerStatus.Request(), WorkerStatus.class, STATUS_TIMEOUT);
    }

    Set<Integer> getSuspectedWorkers() {
        return probesBySuspect.isEmpty() ? Set.of() : Set.copyOf(probesBySuspect.keySet());
    }

    /** Omits slow and new workers while a worker is suspected, because a slow replica is better than an unreachable one. */
    Set<Integer> getAvoidedWorkers(IntSupplier statementCount) {
        Set<Integer> suspectedWorkers = getSuspectedWorkers();
        if (!suspectedWorkers.isEmpty()) {
            return suspectedWorkers;
        }
        long nowMillis = NodeTimer.readClockMillis();
        return Sets.union(
                stragglerDetector.findStragglers(nowMillis),
                slowStart.drawAvoidedWorkers(
                        catalog.get().workers().size(), statementCount, ThreadLocalRandom.current(), nowMillis));
    }

    void onCatalogUpdated(Catalog updated) {
        slowStart.updateWorkers(updated.workers(), NodeTimer.readClockMillis());
    }

    StragglerDetector getStragglerDetector() {
        return stragglerDetector;
    }

    WorkerDelays getDelays() {
        return delays;
    }

    void suspectWorker(int workerIndex) {
        var _ = probesBySuspect.computeIfAbsent(workerIndex, this::scheduleProbe);
    }

    void checkProbes() {
        probesBySuspect.values().removeIf(probe -> probe.state() == Future.State.SUCCESS);
        probesBySuspect.replaceAll(
                (workerIndex, probe) -> probe.isCompletedExceptionally() ? scheduleProbe(workerIndex) : probe);
    }

    /** The probe also succeeds if the managers know that the worker is dead, because plans then exclude it anyway. */
    private CompletableFuture<?> scheduleProbe(int workerIndex) {
        return CompletableFuture.runAsync(
                () -> {
                    Worker worker = catalog.get().getWorker(workerIndex);
                    if (worker.isAlive()) {
                        fetchStatus(worker).join();
                    }
                },
                PROBE_DELAY);
    }
}
