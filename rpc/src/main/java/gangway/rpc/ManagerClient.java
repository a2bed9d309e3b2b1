package gangway.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import gangway.columnar.SqlException;
import gangway.rpc.LeaderDiscovery.Announcement;
import gangway.rpc.LeaderDiscovery.Subscription;
import gangway.transport.Frame;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages to the manager group. It stays subscribed to every manager, so a new leader announces itself without
 * polling. Thread-safe.
 */
public final class ManagerClient implements AutoCloseable {
    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(200, MILLISECONDS, Runnable::run);
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(2);

    private final RpcEndpoint endpoint;
    private final List<NodeAddress> managers;
    private final List<Runnable> leaderChangeListeners = new CopyOnWriteArrayList<>();
    private volatile @Nullable NodeAddress leader;
    private volatile boolean isClosed;
    private long leaderTerm;

    public ManagerClient(RpcEndpoint endpoint, List<NodeAddress> managers) {
        this.endpoint = endpoint;
        this.managers = List.copyOf(managers);
        endpoint.onMessage(Announcement.class, this::handleAnnouncement);
        endpoint.onConnectionLost(this::handleConnectionLoss);
    }

    /** Connects to the managers. Call it after the handlers of their messages are registered. */
    public void start() {
        sendToAll(new Subscription());
    }

    /**
     * Adds a listener that runs on an I/O thread when a leader is found, or found again after a lost connection.
     * Earlier messages may have been lost, so it should resend whatever is unacknowledged.
     */
    public void onLeaderChange(Runnable listener) {
        leaderChangeListeners.add(listener);
    }

    public @Nullable NodeAddress getLeader() {
        return leader;
    }

    /** Sends a one-way message to the leader, or drops it if no leader is known. */
    public void sendToLeader(Object message) {
        NodeAddress currentLeader = leader;
        if (currentLeader != null) {
            endpoint.send(currentLeader, message);
        }
    }

    public void sendToAll(Object message) {
        Frame frame = RpcEndpoint.encode(message);
        managers.forEach(manager -> endpoint.sendEncoded(manager, frame));
    }

    /**
     * Sends an idempotent request until a leader answers it, or the caller completes or cancels the future. The future
     * fails with {@link SqlException} if the leader rejects the request.
     */
    public <R> CompletableFuture<R> request(Object request, Class<R> replyType) {
        CompletableFuture<R> result = new CompletableFuture<>();
        attemptRequest(request, replyType, result);
        return result;
    }

    private <R> void attemptRequest(Object request, Class<R> replyType, CompletableFuture<R> result) {
        if (isClosed) {
            result.cancel(false);
        }
        if (result.isDone()) {
            return;
        }
        Runnable retry = () -> attemptRequest(request, replyType, result);
        NodeAddress currentLeader = leader;
        if (currentLeader == null) {
            RETRY_EXECUTOR.execute(retry);
            return;
        }
        var _ = endpoint.request(currentLeader, request, replyType, ATTEMPT_TIMEOUT)
                .whenComplete((reply, failure) -> {
                    if (failure == null) {
                        result.complete(reply);
                    } else if (failure instanceof SqlException) {
                        result.completeExceptionally(failure);
                    } else {
                        RETRY_EXECUTOR.execute(retry);
                    }
                });
    }

    private void handleAnnouncement(NodeAddress sender, Announcement announcement) {
        synchronized (this) {
            if (leader != null && announcement.term() < leaderTerm) {
                return;
            }
            leader = sender;
            leaderTerm = announcement.term();
        }
        leaderChangeListeners.forEach(Runnable::run);
    }

    private synchronized void handleConnectionLoss(NodeAddress peer) {
        if (peer.equals(leader)) {
            leader = null;
        }
        if (managers.contains(peer)) {
            RETRY_EXECUTOR.execute(() -> {
                if (!isClosed) {
                    endpoint.send(peer, new Subscription());
                }
            });
        }
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
