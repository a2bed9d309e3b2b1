package gangway.coordinator.cache;

import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.rpc.BulkMessage;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The cached results of all coordinators, as one of them sees them. Thread-safe. See journal/result-cache.md. */
public final class ResultCache {
    /**
     * The settings of one coordinator.
     *
     * @param capacityBytes 0 turns the cache off
     * @param isVerifying whether a hit runs all the same, and fails if its rows differ from the cached ones
     */
    public record Options(long capacityBytes, boolean isVerifying) {
        public static final Options OFF = new Options(0, false);
    }

    /** For one request to another coordinator. A statement may hold its grant meanwhile. */
    private static final Duration PEER_TIMEOUT = Duration.ofMillis(250);

    private static final long MAX_RESULT_BYTES = 8 << 20;

    /** The directory, and any one result, get at most this part of the capacity. */
    private static final int CAPACITY_DIVISOR = 16;

    record FetchRequest(ResultKey key, List<TableVersion> versions) {}

    record FetchReply(@Nullable CachedResult result) implements BulkMessage {}

    private final Options options;
    private final RpcEndpoint endpoint;
    private final ControlPlane controlPlane;
    private final ResultStore store;
    private final RequesterDirectory directory;

    /** Registers the request handlers with {@code endpoint}, which the caller starts afterwards. */
    public ResultCache(Options options, RpcEndpoint endpoint, ControlPlane controlPlane) {
        this.options = options;
        this.endpoint = endpoint;
        this.controlPlane = controlPlane;
        long directoryBytes = options.capacityBytes() / CAPACITY_DIVISOR;
        store = new ResultStore(options.capacityBytes() - directoryBytes);
        directory = new RequesterDirectory(endpoint, directoryBytes / RequesterDirectory.ENTRY_BYTES, PEER_TIMEOUT);
        endpoint.onRequest(
                FetchRequest.class,
                (_, request) -> CompletableFuture.completedFuture(
                        new FetchReply(findUsefulResult(request.key(), request.versions()))));
    }

    public boolean isEnabled() {
        return options.capacityBytes() > 0;
    }

    public boolean isVerifying() {
        return options.isVerifying();
    }

    /** Follows the changes of the catalog and of the coordinators. Call it several times a second. */
    public void runMaintenance() {
        if (isEnabled() && controlPlane.getRegistration().isDone()) {
            store.removeErasedResults(controlPlane.getCatalog());
            directory.refreshMembers(controlPlane);
        }
    }

    /** Starts to look for the coordinators that may have a result of {@code key}. Does not block. */
    public CompletableFuture<List<NodeAddress>> findPeers(ResultKey key) {
        return directory.announceKey(key);
    }

    /**
     * Returns the result of {@code key} at exactly {@code versions}, or else one of other versions that has aggregate states, or null.
     * It may wait for the replies of {@code peers}, but never for another statement.
     */
    public @Nullable CachedResult findResult(
            ResultKey key, List<TableVersion> versions, CompletableFuture<List<NodeAddress>> peers) {
        CachedResult best = findUsefulResult(key, versions);
        if (best != null && best.versions().equals(versions)) {
            return best;
        }
        for (NodeAddress peer : Blocking.awaitFuture(peers)) {
            CachedResult fetched = directory.isMember(peer) ? fetchResult(peer, key, versions) : null;
            if (fetched != null && fetched.versions().equals(versions)) {
                storeResult(key, fetched);
                return fetched;
            }
            if (fetched != null && (best == null || sumDataVersions(fetched) > sumDataVersions(best))) {
                best = fetched;
            }
        }
        return best;
    }

    /** Returns whether this coordinator has a result of {@code key}, of any versions. */
    public boolean containsKey(ResultKey key) {
        return store.findResult(key) != null;
    }

    /** Returns the limit for the rows of one result, and also for its aggregate states. */
    public long getMaxResultBytes() {
        return Math.min(MAX_RESULT_BYTES, options.capacityBytes() / CAPACITY_DIVISOR);
    }

    public PageRecorder openRecorder(ResultKey key) {
        return new PageRecorder(store, key.team(), getMaxResultBytes());
    }

    public void storeResult(ResultKey key, CachedResult result) {
        if (!result.isErased(controlPlane.getCatalog())) {
            store.storeResult(key, result);
        }
    }

    public void removeAllResults() {
        store.removeResults(_ -> true);
    }

    public long getUsedBytes() {
        return store.getUsedBytes();
    }

    private static long sumDataVersions(CachedResult result) {
        return result.versions().stream().mapToLong(TableVersion::dataVersion).sum();
    }

    private @Nullable CachedResult findUsefulResult(ResultKey key, List<TableVersion> versions) {
        CachedResult result = store.findResult(key);
        return result != null && (result.versions().equals(versions) || result.states() != null) ? result : null;
    }

    private @Nullable CachedResult fetchResult(NodeAddress peer, ResultKey key, List<TableVersion> versions) {
        return Blocking.awaitFuture(
                        endpoint.request(peer, new FetchRequest(key, versions), FetchReply.class, PEER_TIMEOUT)
                                .exceptionally(_ -> {
                                    directory.removeMember(peer);
                                    return new FetchReply(null);
                                }))
                .result();
    }
}
