package gangway.transport;

import java.net.InetSocketAddress;
import java.time.Duration;

/**
 * The settings of a {@link Transport}.
 *
 * @param listenAddress the local address; port 0 selects a free port
 * @param advertisedHost the host at which peers reach this node
 * @param livenessTimeout how long a peer may stay silent after a send, or take to accept a connection
 */
public record TransportConfig(
        InetSocketAddress listenAddress, String advertisedHost, int ioThreadCount, Duration livenessTimeout) {}
