package gangway.rpc.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import gangway.columnar.ClusterVersion;
import gangway.control.health.LinkTracker;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.ManagerMessage.HealthReport;
import gangway.control.protocol.Timeouts;
import gangway.control.protocol.WorkerSet;
import gangway.node.NodeTimer;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Performs the I/O of a {@link LinkTracker}, and sends a node's evidence to the managers. Thread-safe. */
public final class LinkMonitor {
    private static final long REPORT_INTERVAL_MILLIS = 1_000;
    private static final int TEST_PROBE_COUNT = 400;
    private static final int MAX_TEST_PEER_COUNT = 20;

    /** A request that a worker's I/O thread returns as its reply. */
    public record Probe() {}

    private final RpcEndpoint endpoint;
    private final Supplier<List<NodeAddress>> managers;
    private final LinkTracker tracker;
    private final Map<Integer, NodeAddress> addressesByWorker = new HashMap<>();
    private volatile Set<Integer> brokenLinks = Set.of();
    private long previousTickNanos = System.nanoTime();
    private @Nullable HealthReport sentEvidence;
    private long sentAtMillis;

    public LinkMonitor(RpcEndpoint endpoint, Supplier<List<NodeAddress>> managers, boolean isWorker) {
        this.endpoint = endpoint;
        this.managers = managers;
        answerProbes(endpoint);
        tracker = new LinkTracker(
                new LinkTracker.Network() {
                    @Override
                    public boolean hasReceived(int workerIndex) {
                        return !endpoint.isSilentSince(getAddress(workerIndex), previousTickNanos);
                    }

                    @Override
                    public @Nullable String findRemoteHost(int workerIndex) {
                        String host = getAddress(workerIndex).host();
                        return host.equals(endpoint.getLocalAddress().host()) ? null : host;
                    }

                    @Override
                    public Set<String> findHeardHosts() {
                        return addressesByWorker.keySet().stream()
                                .filter(workerIndex -> isHeardSince(getAddress(workerIndex), previousTickNanos))
                                .map(this::findRemoteHost)
                                .filter(Objects::nonNull)
                                .collect(Collectors.toSet());
                    }

                    @Override
                    public boolean hasLocalBacklog(int workerIndex) {
                        return endpoint.hasLocalBacklog(getAddress(workerIndex));
                    }

                    @Override
                    public boolean isKernelSilent(int workerIndex, Duration duration) {
                        return endpoint.isKernelSilent(getAddress(workerIndex), duration);
                    }

                    @Override
                    public Future<?> sendProbe(int workerIndex) {
                        return endpoint.request(
                                getAddress(workerIndex), new Probe(), Probe.class, LinkTracker.MAX_TIMEOUT);
                    }
                },
                isWorker);
    }

    public static void answerProbes(RpcEndpoint endpoint) {
        endpoint.onRequest(Probe.class, (_, probe) -> CompletableFuture.completedFuture(probe));
    }

    /** See {@link LinkTracker#watchLink}. */
    public synchronized void watchLink(int workerIndex, NodeAddress address) {
        if (!address.equals(addressesByWorker.put(workerIndex, address))) {
            tracker.forgetLink(workerIndex);
        }
        tracker.watchLink(workerIndex);
    }

    /** Sends the probes that are due, and returns the addresses of the workers whose links are broken. */
    public synchronized Map<Integer, String> advanceTick() {
        long nowNanos = System.nanoTime();
        tracker.advanceTick();
        previousTickNanos = nowNanos;
        brokenLinks = tracker.findBrokenLinks(Duration.ZERO);
        return Maps.toMap(brokenLinks, workerIndex -> getAddress(workerIndex).toString());
    }

    /** See {@link LinkTracker#findBrokenLinks}. */
    public Set<Integer> findBrokenLinks(Duration minTimeout) {
        if (brokenLinks.isEmpty()) {
            return Set.of();
        }
        synchronized (this) {
            return tracker.findBrokenLinks(minTimeout);
        }
    }

    /** See {@link LinkTracker#findSilentLinks}. */
    public synchronized Set<Integer> findSilentLinks(Duration minTimeout) {
        return tracker.findSilentLinks(minTimeout);
    }

    /** Returns an estimate of the number of workers in the cluster. */
    public synchronized int getWorkerCount() {
        return tracker.getWorkerCount();
    }

    /** Returns those of the workers that were ever watched from which bytes have arrived within the last heartbeat interval. */
    public synchronized WorkerSet findHeardWorkers() {
        long startNanos = System.nanoTime() - MILLISECONDS.toNanos(Timeouts.HEARTBEAT_INTERVAL_MILLIS);
        BitSet workerIndexes = new BitSet();
        addressesByWorker.forEach(
                (workerIndex, address) -> workerIndexes.set(workerIndex, isHeardSince(address, startNanos)));
        return WorkerSet.copyOf(workerIndexes);
    }

    /** Fails the requests and streams that wait for a connection to one of {@code workers}, if its link was ever watched. */
    public synchronized void abortHandshakes(WorkerSet workers) {
        workers.toBitSet().stream()
                .filter(addressesByWorker::containsKey)
                .forEach(workerIndex -> endpoint.abortHandshake(getAddress(workerIndex)));
    }

    public synchronized Set<Integer> findSlowLinks() {
        return tracker.findSlowLinks();
    }

    /** Sends the report at once if it differs from the previous one, and repeats it while it has evidence. */
    public synchronized void sendReport(HealthReport nodeReport) {
        HealthReport report = ClusterVersion.isActive(2)
                ? nodeReport.withAcknowledgingWorkers(
                        Set.copyOf(Sets.filter(nodeReport.unreachableWorkers().keySet(), tracker::isAcknowledging)))
                : nodeReport;
        HealthReport evidence = report.hasEvidence() ? report : null;
        long nowMillis = NodeTimer.readClockMillis();
        if (!Objects.equals(evidence, sentEvidence)
                || (evidence != null && nowMillis - sentAtMillis >= REPORT_INTERVAL_MILLIS)) {
            sentEvidence = evidence;
            sentAtMillis = nowMillis;
            sendToManagers(report);
        }
    }

    public void sendToManagers(ManagerMessage message) {
        managers.get().forEach(manager -> endpoint.send(manager, message));
    }

    /** Sends a few hundred packets to earlier peers, so that this host's retransmissions show a loss even without queries. */
    public void sendTestTraffic() {
        List<NodeAddress> peers;
        synchronized (this) {
            peers = addressesByWorker.values().stream()
                    .filter(peer ->
                            !peer.host().equals(endpoint.getLocalAddress().host()))
                    .limit(MAX_TEST_PEER_COUNT)
                    .toList();
        }
        peers.forEach(peer -> sendProbes(peer, TEST_PROBE_COUNT / peers.size()));
    }

    private void sendProbes(NodeAddress peer, int probeCount) {
        if (probeCount > 0) {
            var _ = endpoint.request(peer, new Probe(), Probe.class, LinkTracker.MAX_TIMEOUT)
                    .thenRun(() -> sendProbes(peer, probeCount - 1));
        }
    }

    private boolean isHeardSince(NodeAddress address, long startNanos) {
        return !endpoint.isSilentSince(address, startNanos) && !endpoint.isInTlsHandshake(address);
    }

    private NodeAddress getAddress(int workerIndex) {
        return requireNonNull(addressesByWorker.get(workerIndex));
    }
}
