package gangway.coordinator.cluster;

import gangway.control.catalog.Assignment;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.FileId;
import gangway.control.catalog.PlacementGroup;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.ReadChunk;
import gangway.rpc.query.ReadFingerprints;
import gangway.transport.NodeAddress;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads segment files from workers as replica repair does, so it needs no grant. Thread-safe. */
public final class SegmentFetcher {
    private final RpcEndpoint endpoint;

    public SegmentFetcher(RpcEndpoint endpoint) {
        this.endpoint = endpoint;
    }

    /** Reads a file from one of {@link #listReplicas}, or returns null if {@code replicaIndex} is beyond the last. */
    public @Nullable CompletableFuture<ReadChunk.Chunk> fetchChunk(
            Catalog latest, long groupId, ReadChunk request, int replicaIndex) {
        List<Integer> replicas = listReplicas(latest, groupId, request.file());
        if (replicaIndex < 0 || replicaIndex >= replicas.size()) {
            return null;
        }
        String address = latest.getWorker(replicas.get(replicaIndex)).identity().address();
        return request.sendRequest(endpoint, NodeAddress.parse(address));
    }

    public CompletableFuture<ReadFingerprints.Fingerprints> fetchFingerprints(
            Catalog latest, int workerIndex, List<FileId> files) {
        String address = latest.getWorker(workerIndex).identity().address();
        return new ReadFingerprints(files).sendRequest(endpoint, NodeAddress.parse(address));
    }

    /**
     * Returns the live workers that may have a current or retained file, with complete replicas first. A group outlives the tables
     * and layouts whose files it retains.
     */
    public static List<Integer> listReplicas(Catalog latest, long groupId, FileId file) {
        PlacementGroup group = latest.groups().get(groupId);
        if (group == null) {
            return List.of();
        }
        return group.shards().get(file.shard()).assignments().stream()
                .sorted(Comparator.comparing(replica -> !replica.isComplete()))
                .map(Assignment::workerIndex)
                .filter(worker -> latest.getWorker(worker).isAlive())
                .toList();
    }
}
