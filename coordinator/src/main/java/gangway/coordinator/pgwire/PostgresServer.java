package gangway.coordinator.pgwire;

import com.google.common.util.concurrent.Uninterruptibles;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.coordinator.security.Authenticator;
import gangway.coordinator.session.SessionManager;
import gangway.node.options.StartupException;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts client connections and notices those that disconnect while their statement waits or runs. */
public final class PostgresServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PostgresServer.class);
    private static final int BACKLOG = 4096;
    private static final Duration MONITOR_INTERVAL = Duration.ofMillis(250);
    private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);

    /** Includes the connections that have not logged in, which the session limit does not count. */
    private static final int MAX_CONNECTION_COUNT = 25_000;

    private final ServerSocket serverSocket;
    private final int maxConnectionCount;

    private final Set<ClientConnection> connections = ConcurrentHashMap.newKeySet();

    /** Binds the port. Clients wait in the backlog until {@link #start}. */
    public PostgresServer(InetAddress listenAddress, int port) throws IOException {
        this(listenAddress, port, MAX_CONNECTION_COUNT);
    }

    PostgresServer(InetAddress listenAddress, int port, int maxConnectionCount) throws IOException {
        this.maxConnectionCount = maxConnectionCount;
        try {
            // Only the socket of a channel reveals its send queue.
            serverSocket = ServerSocketChannel.open()
                    .bind(new InetSocketAddress(listenAddress, port), BACKLOG)
                    .socket();
        } catch (BindException exception) {
            throw new StartupException(
                    "cannot listen on %s:%s (%s); change --sql-port or --listen"
                            .formatted(listenAddress.getHostAddress(), port, exception.getMessage()),
                    exception);
        }
    }

    /** Starts to serve clients. They must use TLS unless {@code sslContext} is null. */
    public void start(SessionManager sessions, Authenticator authenticator, @Nullable SSLContext sslContext) {
        StartupHandshake handshake = new StartupHandshake(sessions, authenticator, sslContext);
        Thread.ofPlatform().daemon().name("sql-accept").start(() -> acceptConnections(handshake));
        Thread.ofPlatform().daemon().name("sql-monitor").start(this::monitorConnections);
    }

    public boolean hasConnections() {
        return !connections.isEmpty();
    }

    int getPort() {
        return serverSocket.getLocalPort();
    }

    private void acceptConnections(StartupHandshake handshake) {
        while (!serverSocket.isClosed()) {
            try {
                Socket socket = serverSocket.accept();
                Thread.ofVirtual().name("sql-client").start(() -> serveClient(socket, handshake));
            } catch (IOException exception) {
                if (!serverSocket.isClosed()) {
                    LOG.warn("Cannot accept a client: {}", exception.toString());
                    Uninterruptibles.sleepUninterruptibly(ACCEPT_RETRY_DELAY);
                }
            }
        }
    }

    private void serveClient(Socket socket, StartupHandshake handshake) {
        try (socket) {
            ClientConnection connection = new ClientConnection(new ClientSocket(socket));
            connections.add(connection);
            try {
                if (connections.size() > maxConnectionCount) {
                    connection.sendFatalError(new SqlError(
                            SqlState.TOO_MANY_CONNECTIONS,
                            "the coordinator already has %s connections".formatted(maxConnectionCount)));
                } else {
                    connection.serveClient(handshake);
                }
            } finally {
                connections.remove(connection);
            }
        } catch (IOException | ClientDisconnectedException exception) {
            LOG.debug("Lost client {}: {}", socket.getRemoteSocketAddress(), exception.toString());
        }
    }

    private void monitorConnections() {
        while (!serverSocket.isClosed() || hasConnections()) {
            Uninterruptibles.sleepUninterruptibly(MONITOR_INTERVAL);
            long nowNanos = System.nanoTime();
            connections.forEach(connection -> connection.checkLiveness(nowNanos));
        }
    }

    /** Stops accepting. The existing connections continue. */
    @Override
    public void close() throws IOException {
        serverSocket.close();
    }
}
