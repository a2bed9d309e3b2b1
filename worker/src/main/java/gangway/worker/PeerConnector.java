package gangway.worker;

import com.google.common.collect.Iterators;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.ConnectPeers;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Opens connections to other workers a few at a time, so that no query waits for hundreds of TLS handshakes. Thread-safe. */
final class PeerConnector {
    static final Duration CONNECT_INTERVAL = Duration.ofMillis(500);
    private static final int CONNECTIONS_PER_INTERVAL = 5;

    private final RpcEndpoint endpoint;

    /** Null until the first request. Every coordinator sends the same one. */
    private @Nullable Iterator<NodeAddress> remainingAddresses;

    PeerConnector(RpcEndpoint endpoint) {
        this.endpoint = endpoint;
        endpoint.onMessage(ConnectPeers.class, (_, request) -> addRequest(request));
    }

    synchronized void openConnections() {
        if (remainingAddresses != null) {
            Iterators.limit(remainingAddresses, CONNECTIONS_PER_INTERVAL).forEachRemaining(endpoint::openConnection);
        }
    }

    private synchronized void addRequest(ConnectPeers request) {
        if (remainingAddresses == null) {
            remainingAddresses = request.addresses().iterator();
        }
    }
}
