package gangway.worker;

import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.ConnectPeers;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Opens connections to other workers a few at a time, so that no query waits for hundreds of TLS handshakes. Thread-safe. See
 * journal/connections-in-advance.md.
 */
final class PeerConnector {
    static final Duration CONNECT_INTERVAL = Duration.ofMillis(100);

    /** Includes the connections that peers and queries have opened. In a new JVM, these take about a third of a core. */
    static final int CONNECTIONS_PER_INTERVAL = 4;

    private final RpcEndpoint endpoint;

    /** Every coordinator sends a request after each registration of this worker. */
    private final SequencedSet<NodeAddress> remainingAddresses = new LinkedHashSet<>();

    private int previousConnectionCount;

    PeerConnector(RpcEndpoint endpoint) {
        this.endpoint = endpoint;
        endpoint.onMessage(ConnectPeers.class, (_, request) -> addRequest(request));
    }

    synchronized void openConnections() {
        while (!remainingAddresses.isEmpty()
                && endpoint.getCreatedConnectionCount() - previousConnectionCount < CONNECTIONS_PER_INTERVAL
                && !endpoint.hasHandshakeBacklog()) {
            endpoint.openConnection(remainingAddresses.removeFirst());
        }
        previousConnectionCount = endpoint.getCreatedConnectionCount();
    }

    synchronized void addRequest(ConnectPeers request) {
        remainingAddresses.addAll(request.addresses());
    }
}
