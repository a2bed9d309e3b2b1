package gangway.coordinator.activity;

import com.google.common.base.Throwables;
import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.ReadResult.CoordinatorStatus;
import gangway.coordinator.activity.SessionRequest.Reply;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.security.Identity;
import gangway.coordinator.state.Cancellation;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Setting;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers this coordinator's sessions, and reaches those of the other coordinators. Thread-safe. */
public final class SessionDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(SessionDirectory.class);
    private static final int MAX_SESSION_COUNT = 20_000;
    private static final int RESERVED_SESSION_COUNT = 2_000;
    private static final int GUARANTEED_SESSION_COUNT = 100;
    private static final int SLOT_BITS = 16;
    private static final long MIN_SESSION_MILLIS = 500;
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(5);
    private static final SqlError TERMINATED =
            new SqlError(SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command");

    /** A session and the key with which its client cancels its statements. Only {@code connectedAtNanos} is monotonic. */
    public record Registration(SessionState session, int secretKey, long connectedAtMicros, long connectedAtNanos) {}

    private final String coordinatorName;
    private final ControlPlane controlPlane;
    private final RpcEndpoint endpoint;
    private final SecureRandom random = new SecureRandom();
    private final Map<Integer, Registration> registrations = new ConcurrentHashMap<>();
    private int lastSlot;

    /** Registers the request handler with {@code endpoint}, which the caller starts afterwards. */
    public SessionDirectory(String coordinatorName, ControlPlane controlPlane, RpcEndpoint endpoint) {
        this.coordinatorName = coordinatorName;
        this.controlPlane = controlPlane;
        this.endpoint = endpoint;
        endpoint.onBlockingRequest(SessionRequest.class, (_, request) -> handleRequest(request));
    }

    /** Removes the latest statement of each idle session from {@code pg_stat_activity}. */
    public void eraseIdleStatements() {
        registrations.values().forEach(registration -> registration.session().eraseStatementIfIdle());
    }

    /** Registers the session that {@code factory} creates for a free process id. The coordinator must be registered. */
    public Registration registerSession(IntFunction<SessionState> factory) {
        SessionState session = factory.apply(allocateProcessId());
        checkTeamShare(session.getLatestIdentity().team());
        Registration registration = new Registration(
                session, random.nextInt(), session.getLatestStatement().timeMicros(), System.nanoTime());
        registrations.put(session.getProcessId(), registration);
        return registration;
    }

    public void removeSession(int processId) {
        registrations.remove(processId);
    }

    /** Has each session end outside its statements and transactions. A new one first gets the time to send a statement. */
    public void drainLocalSessions() {
        for (Registration registration : registrations.values()) {
            if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - registration.connectedAtNanos())
                    >= MIN_SESSION_MILLIS) {
                registration.session().terminateWhenIdle(TERMINATED);
            }
        }
    }

    public void terminateLocalSessions() {
        registrations.values().forEach(registration -> registration.session().terminate(TERMINATED));
    }

    /** Keeps the last sessions for teams that have few. */
    private void checkTeamShare(String team) {
        if (registrations.size() >= MAX_SESSION_COUNT - RESERVED_SESSION_COUNT
                && registrations.values().stream()
                                .filter(other -> other.session()
                                        .getLatestIdentity()
                                        .team()
                                        .equals(team))
                                .count()
                        >= GUARANTEED_SESSION_COUNT) {
            throw new SqlException(
                    SqlState.TOO_MANY_CONNECTIONS,
                    "coordinator \"%s\" keeps its last %s connections for teams that have fewer than %s"
                            .formatted(coordinatorName, RESERVED_SESSION_COUNT, GUARANTEED_SESSION_COUNT));
        }
    }

    private synchronized int allocateProcessId() {
        if (registrations.size() >= MAX_SESSION_COUNT) {
            throw new SqlException(
                    SqlState.TOO_MANY_CONNECTIONS,
                    "coordinator \"%s\" already has %s connections".formatted(coordinatorName, MAX_SESSION_COUNT));
        }
        int firstProcessId = getProcessIdPrefix(controlPlane.getRegistration().join()) << SLOT_BITS;
        do {
            lastSlot = (lastSlot + 1) % (1 << SLOT_BITS);
        } while (registrations.containsKey(firstProcessId + lastSlot));
        return firstProcessId + lastSlot;
    }

    /** Keeps process ids positive. Two coordinators share a prefix only if 32,767 others started between them. */
    private static int getProcessIdPrefix(int coordinatorId) {
        return (coordinatorId - 1) % (Integer.MAX_VALUE >> SLOT_BITS) + 1;
    }

    /** Returns the sessions that {@code viewer} may see, on every coordinator that answers. Blocks. */
    public List<SessionActivity> listSessions(Identity viewer) {
        return sendRequest(new SessionRequest.ListSessions(), _ -> true).stream()
                .filter(session -> viewer.canSeeStatement(session.team(), session.isPrivileged()))
                .toList();
    }

    /**
     * Returns the sessions of all teams whose transaction reads a version below {@code catalogVersion}; before cluster version 2, only
     * those of this coordinator. Blocks, and throws if a coordinator with a lease does not answer.
     */
    List<SessionActivity> listSnapshotHolders(long catalogVersion) {
        return sendRequest(
                new SessionRequest.ListSnapshotHolders(catalogVersion),
                peer -> ClusterVersion.isActive(2) || peer.identity().name().equals(coordinatorName));
    }

    public void cancelWithKey(int processId, int secretKey) {
        sendToOwner(processId, new SessionRequest.CancelWithKey(processId, secretKey));
    }

    /** Returns whether the session exists. Blocks, and throws 42501 if it belongs to another team. */
    public boolean signalSession(SessionRequest.Signal signal) {
        return !sendToOwner(signal.processId(), signal).isEmpty();
    }

    private List<SessionActivity> sendToOwner(int processId, SessionRequest request) {
        return registrations.containsKey(processId)
                ? handleRequest(request).sessions()
                : sendRequest(
                        request,
                        coordinator -> getProcessIdPrefix(coordinator.coordinatorId()) == processId >> SLOT_BITS);
    }

    private List<SessionActivity> sendRequest(SessionRequest request, Predicate<CoordinatorStatus> isRecipient) {
        List<CompletableFuture<Reply>> replies = Blocking.awaitFuture(controlPlane.listLiveCoordinators()).stream()
                .filter(isRecipient)
                .map(coordinator -> requestFromPeer(coordinator.identity(), request))
                .toList();
        return replies.stream()
                .flatMap(reply -> Blocking.awaitFuture(reply).sessions().stream())
                .toList();
    }

    private CompletableFuture<Reply> requestFromPeer(CoordinatorIdentity peer, SessionRequest request) {
        if (peer.name().equals(coordinatorName)) {
            return CompletableFuture.completedFuture(handleRequest(request));
        }
        return endpoint.request(NodeAddress.parse(peer.address()), request, Reply.class, PEER_TIMEOUT)
                .exceptionally(failure -> {
                    if (request instanceof SessionRequest.ListSnapshotHolders) {
                        throw new SqlException(
                                SqlState.CONNECTION_FAILURE,
                                "coordinator \"%s\" does not answer".formatted(peer.name()),
                                failure);
                    }
                    if (Throwables.getRootCause(failure) instanceof SqlException refusal) {
                        throw refusal;
                    }
                    LOG.warn("Coordinator {} did not answer a session request: {}", peer.name(), failure.toString());
                    return new Reply(List.of());
                });
    }

    private Reply handleRequest(SessionRequest request) {
        return new Reply(
                switch (request) {
                    case SessionRequest.ListSessions() ->
                        registrations.values().stream()
                                .map(this::describeSession)
                                .toList();
                    case SessionRequest.ListSnapshotHolders(long catalogVersion) ->
                        registrations.values().stream()
                                .filter(holder ->
                                        holder.session().getTransaction().hasSnapshotBefore(catalogVersion))
                                .map(this::describeSession)
                                .toList();
                    case SessionRequest.CancelWithKey(int processId, int secretKey) -> {
                        Registration registration = registrations.get(processId);
                        if (registration != null && registration.secretKey() == secretKey) {
                            registration.session().getCancellation().cancelRequest(Cancellation.USER_REQUEST);
                        }
                        yield List.of();
                    }
                    case SessionRequest.Signal signal -> handleSignal(signal);
                });
    }

    private List<SessionActivity> handleSignal(SessionRequest.Signal signal) {
        Registration registration = registrations.get(signal.processId());
        if (registration == null) {
            return List.of();
        }
        SessionState session = registration.session();
        if (!signal.sender().canActFor(session.getLatestIdentity().team())) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to signal a session of another team");
        }
        if (signal.isTermination()) {
            session.terminate(TERMINATED);
        } else {
            session.getCancellation().cancelRequest(Cancellation.USER_REQUEST);
        }
        return List.of(describeSession(registration));
    }

    private SessionActivity describeSession(Registration registration) {
        SessionState session = registration.session();
        SessionState.StatementStart statement = session.getLatestStatement();
        Identity identity = session.getLatestIdentity();
        String state = session.getCancellation().isActiveSince(System.nanoTime())
                ? "active"
                : switch (session.getTransaction().getStatus()) {
                    case IDLE -> "idle";
                    case IN_BLOCK -> "idle in transaction";
                    case FAILED -> "idle in transaction (aborted)";
                };
        return new SessionActivity(
                session.getProcessId(),
                identity.userName(),
                identity.team(),
                // The team of a former member may have been dropped, and its name reused.
                identity.isAdministrator() || !session.isLatestTeamCurrent(),
                session.getSettings().getValue(Setting.APPLICATION_NAME),
                registration.connectedAtMicros(),
                statement.transactionTimeMicros(),
                statement.timeMicros(),
                state,
                statement.sql());
    }
}
