package gangway.rpc.query;

import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.Timeouts;
import gangway.node.NodeTimer;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Probes a node's links to the workers that it has missed, until they answer, and reports to the managers. Thread-safe. */
public final class LinkMonitor {
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(1_500 * Timeouts.WORKER_TIMEOUT_FACTOR);

    /** A link is broken if this many probes in a row have failed, and nothing else has arrived meanwhile. */
    private static final int MIN_FAILURE_COUNT = 2;

    /** Ends the probes of a worker that has left for good. */
    private static final int MAX_FAILURE_COUNT = 400;

    /** A request that a worker's I/O thread returns as its reply. */
    public record Probe() {}

    private record Link(NodeAddress address, CompletableFuture<Probe> reply, long sentAtMillis, int failureCount) {}

    private final RpcEndpoint endpoint;
    private final List<NodeAddress> managers;
    private final Map<Integer, Link> linksByWorker = new HashMap<>();

    public LinkMonitor(RpcEndpoint endpoint, List<NodeAddress> managers) {
        this.endpoint = endpoint;
        this.managers = managers;
        endpoint.onRequest(Probe.class, (_, probe) -> CompletableFuture.completedFuture(probe));
    }

    /** Starts to probe the worker, unless that is under way. */
    public synchronized void checkLink(int workerIndex, NodeAddress address) {
        Link link = linksByWorker.get(workerIndex);
        if (link == null || !link.address().equals(address)) {
            linksByWorker.put(workerIndex, sendProbe(address, 0));
        }
    }

    /** Repeats the probes that are due, and returns the addresses of the workers whose links are broken. */
    public synchronized Map<Integer, String> findUnreachableWorkers() {
        linksByWorker
                .values()
                .removeIf(link ->
                        link.reply().state() == Future.State.SUCCESS || link.failureCount() >= MAX_FAILURE_COUNT);
        long dueMillis = NodeTimer.readClockMillis() - PROBE_TIMEOUT.toMillis();
        linksByWorker.replaceAll((_, link) -> link.reply().isCompletedExceptionally()
                        && link.sentAtMillis() <= dueMillis
                ? sendProbe(
                        link.address(), endpoint.isSilent(link.address(), PROBE_TIMEOUT) ? link.failureCount() + 1 : 0)
                : link);
        Map<Integer, String> addresses = new HashMap<>();
        linksByWorker.forEach((workerIndex, link) -> {
            if (isBroken(workerIndex)) {
                addresses.put(workerIndex, link.address().toString());
            }
        });
        return addresses;
    }

    public synchronized boolean isBroken(int workerIndex) {
        Link link = linksByWorker.get(workerIndex);
        return link != null
                && link.failureCount() >= MIN_FAILURE_COUNT
                && endpoint.isSilent(link.address(), PROBE_TIMEOUT);
    }

    public void sendReport(ManagerMessage.HealthReport report) {
        if (report.hasEvidence()) {
            managers.forEach(manager -> endpoint.send(manager, report));
        }
    }

    private Link sendProbe(NodeAddress address, int failureCount) {
        return new Link(
                address,
                endpoint.request(address, new Probe(), Probe.class, PROBE_TIMEOUT),
                NodeTimer.readClockMillis(),
                failureCount);
    }
}
