package gangway.worker;

import static gangway.worker.PeerConnector.CONNECTIONS_PER_INTERVAL;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.node.NodeConfig;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.ConnectPeers;
import gangway.transport.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class PeerConnectorTest {
    private final List<RpcEndpoint> endpoints = new ArrayList<>();

    @AfterEach
    void closeEndpoints() {
        endpoints.forEach(RpcEndpoint::close);
    }

    @Test
    void pacesAllConnectionsTogetherAndOpensEachOnce() throws IOException {
        RpcEndpoint endpoint = startEndpoint();
        List<NodeAddress> peers = new ArrayList<>();
        for (int count = 0; count < 3 * CONNECTIONS_PER_INTERVAL; count++) {
            peers.add(startEndpoint().getLocalAddress());
        }
        PeerConnector connector = new PeerConnector(endpoint);
        connector.addRequest(new ConnectPeers(peers.subList(0, 2 * CONNECTIONS_PER_INTERVAL)));
        endpoint.openConnection(peers.getLast());
        connector.openConnections();
        assertThat(endpoint.getCreatedConnectionCount()).isEqualTo(CONNECTIONS_PER_INTERVAL);

        // The request of a later registration repeats the connected peers.
        connector.addRequest(new ConnectPeers(peers));
        connector.openConnections();
        assertThat(endpoint.getCreatedConnectionCount()).isEqualTo(2 * CONNECTIONS_PER_INTERVAL);
        connector.openConnections();
        connector.openConnections();
        assertThat(endpoint.getCreatedConnectionCount()).isEqualTo(peers.size());
    }

    private RpcEndpoint startEndpoint() throws IOException {
        RpcEndpoint endpoint = RpcEndpoint.bind(new NodeConfig(
                "test", Path.of("unused"), List.of(), InetAddress.getLoopbackAddress(), "127.0.0.1", 0, null));
        endpoint.start();
        endpoints.add(endpoint);
        return endpoint;
    }
}
