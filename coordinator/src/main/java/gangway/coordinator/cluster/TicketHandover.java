package gangway.coordinator.cluster;

import gangway.control.protocol.ReadResult.CoordinatorStatus;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the lease of a coordinator that reaches no worker expire, so that other coordinators adopt its detached tickets.
 * Thread-safe.
 */
public final class TicketHandover {
    private static final Logger LOG = LoggerFactory.getLogger(TicketHandover.class);
    private static final int REQUIRED_CHECK_COUNT = 3;
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration RECOVERY_CHECK_INTERVAL = Duration.ofMillis(250);
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(3);

    /** Asks a coordinator for its {@link WorkerReachability}. */
    record GetWorkerReachability() {}

    /** The value of {@link WorkerDirectory#isAnyWorkerReachable}. */
    record WorkerReachability(boolean isAnyWorkerReachable) {}

    private final RpcEndpoint endpoint;
    private final ControlPlane controlPlane;
    private final WorkerDirectory workers;
    private final AtomicBoolean isCheckRunning = new AtomicBoolean();

    /** Registers the request handler with {@code endpoint}. */
    public TicketHandover(RpcEndpoint endpoint, ControlPlane controlPlane, WorkerDirectory workers) {
        this.endpoint = endpoint;
        this.controlPlane = controlPlane;
        this.workers = workers;
        endpoint.onBlockingRequest(
                GetWorkerReachability.class, (_, _) -> new WorkerReachability(workers.isAnyWorkerReachable()));
    }

    /** Starts a check in the background, after a detached ticket has lost an attempt to a node or a connection. */
    public void onAttemptLost() {
        // A check that outlasted the requested expiry would cause a second one.
        if (!controlPlane.isSuspensionRequested() && isCheckRunning.compareAndSet(false, true)) {
            Thread.startVirtualThread(() -> {
                try {
                    checkPartition();
                } finally {
                    isCheckRunning.set(false);
                }
            });
        }
    }

    private void checkPartition() {
        for (int checkIndex = 0; checkIndex < REQUIRED_CHECK_COUNT; checkIndex++) {
            Blocking.sleep(CHECK_INTERVAL);
            if (workers.isAnyWorkerReachable() || !canAllAdoptersReachWorkers()) {
                return;
            }
        }
        LOG.warn(
                "No worker is reachable; letting the lease expire unless a transaction needs it, to hand over the HTTP tickets");
        controlPlane.suspendRenewals();
        while (controlPlane.isSuspensionRequested()) {
            Blocking.sleep(RECOVERY_CHECK_INTERVAL);
            if (workers.isAnyWorkerReachable()) {
                controlPlane.resumeRenewals();
            }
        }
    }

    /** The managers may choose any adopter, so two isolated coordinators would pass a ticket back and forth. */
    private boolean canAllAdoptersReachWorkers() {
        List<CompletableFuture<Boolean>> replies = Blocking.awaitFuture(controlPlane.listLiveCoordinators()).stream()
                .filter(coordinator -> !coordinator.isDraining())
                .map(CoordinatorStatus::identity)
                .map(identity -> NodeAddress.parse(identity.address()))
                .filter(address -> !address.equals(endpoint.getLocalAddress()))
                .map(address -> endpoint.request(
                                address, new GetWorkerReachability(), WorkerReachability.class, PEER_TIMEOUT)
                        .thenApply(WorkerReachability::isAnyWorkerReachable)
                        .exceptionally(_ -> false))
                .toList();
        return !replies.isEmpty() && replies.stream().allMatch(Blocking::awaitFuture);
    }
}
