package gangway.coordinator.cache;

import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.RateLimiter;
import gangway.coordinator.cluster.ControlPlane;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells which coordinators have received a statement lately, and so may have its result. Each key has a home coordinator, by
 * rendezvous hashing. A statement therefore costs one small request whatever the number of coordinators, and rows move only
 * for a repeat. The answers are hints. Thread-safe.
 */
final class RequesterDirectory {
    /** The approximate heap of one key with its requesters. */
    static final int ENTRY_BYTES = 256;

    private static final int MAX_REQUESTER_COUNT = 3;
    private static final double REFRESHES_PER_SECOND = 1;

    record Announcement(long keyHash) {}

    record Probe() {}

    /** The other coordinators that have announced the key, the latest first. */
    record Requesters(List<NodeAddress> addresses) {}

    private final RpcEndpoint endpoint;
    private final Duration timeout;
    private final Map<Long, List<NodeAddress>> requestersByKeyHash;
    private final RateLimiter refreshLimiter = RateLimiter.create(REFRESHES_PER_SECOND);
    private final Set<NodeAddress> members = ConcurrentHashMap.newKeySet();
    private CompletableFuture<?> refresh = CompletableFuture.completedFuture(null);

    RequesterDirectory(RpcEndpoint endpoint, long maxKeyCount, Duration timeout) {
        this.endpoint = endpoint;
        this.timeout = timeout;
        requestersByKeyHash = CacheBuilder.newBuilder()
                .maximumSize(maxKeyCount)
                .<Long, List<NodeAddress>>build()
                .asMap();
        endpoint.onRequest(Probe.class, (_, probe) -> CompletableFuture.completedFuture(probe));
        endpoint.onRequest(
                Announcement.class,
                (sender, announcement) ->
                        CompletableFuture.completedFuture(addRequester(announcement.keyHash(), sender)));
    }

    /** Asks the managers for the coordinators, unless the last request is recent or unanswered. Does not block. */
    synchronized void refreshMembers(ControlPlane controlPlane) {
        if (refresh.isDone() && refreshLimiter.tryAcquire()) {
            refresh = controlPlane
                    .listLiveCoordinators()
                    .thenAccept(coordinators -> updateMembers(coordinators.stream()
                            .map(coordinator ->
                                    NodeAddress.parse(coordinator.identity().address()))
                            .collect(Collectors.toSet())));
        }
    }

    /** Another coordinator becomes a member once it has answered, because the managers also list a paused or unreachable one. */
    void updateMembers(Set<NodeAddress> liveAddresses) {
        members.retainAll(liveAddresses);
        for (NodeAddress address : liveAddresses) {
            if (address.equals(endpoint.getLocalAddress())) {
                members.add(address);
            } else if (!members.contains(address)) {
                var _ = endpoint.request(address, new Probe(), Probe.class, timeout)
                        .thenRun(() -> members.add(address));
            }
        }
    }

    /** Records that this coordinator will have the result of {@code key}. The future has the earlier requesters, and never fails. */
    CompletableFuture<List<NodeAddress>> announceKey(ResultKey key) {
        long keyHash = key.getShortHash();
        NodeAddress home = members.stream()
                .max(Comparator.comparingInt(member -> Hashing.murmur3_32_fixed(member.hashCode())
                        .hashLong(keyHash)
                        .asInt()))
                .orElse(endpoint.getLocalAddress());
        if (home.equals(endpoint.getLocalAddress())) {
            return CompletableFuture.completedFuture(addRequester(keyHash, home).addresses());
        }
        return endpoint.request(home, new Announcement(keyHash), Requesters.class, timeout)
                .thenApply(Requesters::addresses)
                .exceptionally(_ -> {
                    removeMember(home);
                    return List.of();
                });
    }

    boolean isMember(NodeAddress address) {
        return members.contains(address);
    }

    /** No statement waits for a coordinator that has failed to answer, until it answers a probe. */
    void removeMember(NodeAddress address) {
        members.remove(address);
    }

    /** Of two concurrent requesters one may be forgotten, which costs at most a miss. */
    private Requesters addRequester(long keyHash, NodeAddress requester) {
        List<NodeAddress> others = requireNonNullElse(requestersByKeyHash.get(keyHash), List.<NodeAddress>of()).stream()
                .filter(address -> !address.equals(requester))
                .toList();
        requestersByKeyHash.put(
                keyHash,
                Stream.concat(Stream.of(requester), others.stream())
                        .limit(MAX_REQUESTER_COUNT)
                        .toList());
        return new Requesters(others);
    }
}
