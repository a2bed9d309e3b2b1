package gangway.transport;

import java.net.InetSocketAddress;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link Transport}.
 *
 * @param listenAddress the local address; port 0 selects a free port
 * @param advertisedHost the host at which peers reach this node
 * @param livenessTimeout how long a peer may stay silent after a send, or take to accept a connection
 * @param sslContext authenticates both sides of every connection; null for plain TCP
 * @param oldestVersion with {@code newestVersion}, the cluster versions of which a peer must support one
 */
public record TransportConfig(
        InetSocketAddress listenAddress,
        String advertisedHost,
        int ioThreadCount,
        Duration livenessTimeout,
        @Nullable SSLContext sslContext,
        int oldestVersion,
        int newestVersion) {}
