package gangway.coordinator.cluster;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.FileId;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.ReadChunk;
import gangway.transport.NodeAddress;
import java.util.concurrent.CompletableFuture;

/** Reads segment files from workers as replica repair does, so it needs no grant. Thread-safe. */
public final class SegmentFetcher {
    private final RpcEndpoint endpoint;

    public SegmentFetcher(RpcEndpoint endpoint) {
        this.endpoint = endpoint;
    }

    /** Consecutive values of {@code attempt} read from different replicas. */
    public CompletableFuture<ReadChunk.Chunk> fetchChunk(Catalog catalog, ReadChunk request, int attempt) {
        FileId file = request.file();
        int[] replicas = catalog.findTable(file.tableId()) == null
                ? new int[0]
                : catalog.getReadableReplicas(file.tableId(), file.shard());
        if (replicas.length == 0) {
            throw new SqlException(
                    SqlState.IO_ERROR,
                    "shard %s of table %s has no readable replica".formatted(file.shard(), file.tableId()));
        }
        String address = catalog.getWorker(replicas[Math.floorMod(attempt, replicas.length)])
                .identity()
                .address();
        return request.sendRequest(endpoint, NodeAddress.parse(address));
    }
}
