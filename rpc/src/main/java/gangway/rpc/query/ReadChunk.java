package gangway.rpc.query;

import gangway.control.catalog.FileId;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Asks a worker for the raw bytes of a segment from {@code offset}. The worker chooses how many it returns. */
public record ReadChunk(FileId file, long offset) {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** The reply, which is empty at the end of the file. */
    public record Chunk(byte[] bytes) {}

    public CompletableFuture<Chunk> sendRequest(RpcEndpoint endpoint, NodeAddress worker) {
        return endpoint.request(worker, this, Chunk.class, TIMEOUT);
    }
}
