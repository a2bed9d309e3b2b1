package gangway.coordinator.cluster;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.FileId;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.ReadChunk;
import gangway.transport.NodeAddress;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads segment files from workers as replica repair does, so it needs no grant. Thread-safe. */
public final class SegmentFetcher {
    private final RpcEndpoint endpoint;

    public SegmentFetcher(RpcEndpoint endpoint) {
        this.endpoint = endpoint;
    }

    /**
     * Reads a file of the version {@code pinned} from one replica, or returns null if {@code replicaIndex} is beyond the last.
     * A replica that is in sync with either version may have the file.
     */
    public @Nullable CompletableFuture<ReadChunk.Chunk> fetchChunk(
            Catalog pinned, Catalog latest, ReadChunk request, int replicaIndex) {
        FileId file = request.file();
        int[] replicas = Stream.of(latest, pinned.withMembership(latest))
                .filter(catalog -> catalog.findTable(file.tableId()) != null)
                .flatMapToInt(catalog -> Arrays.stream(catalog.getReadableReplicas(file.tableId(), file.shard())))
                .distinct()
                .toArray();
        if (replicaIndex < 0 || replicaIndex >= replicas.length) {
            return null;
        }
        String address = latest.getWorker(replicas[replicaIndex]).identity().address();
        return request.sendRequest(endpoint, NodeAddress.parse(address));
    }
}
