package gangway.rpc.query;

import gangway.control.catalog.FileId;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Asks a worker for the hashes that identify the contents of segments. */
public record ReadFingerprints(List<FileId> files) {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** The reply. Each of the files is in one of the maps. */
    public record Fingerprints(Map<FileId, Long> fingerprintsByFile, Map<FileId, String> errorsByFile) {}

    public CompletableFuture<Fingerprints> sendRequest(RpcEndpoint endpoint, NodeAddress worker) {
        return endpoint.request(worker, this, Fingerprints.class, TIMEOUT);
    }
}
