package gangway.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's listening socket and its connections to peers. Thread-safe. */
public final class Transport implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Transport.class);
    private static final ScheduledExecutorService TIMEOUT_EXECUTOR =
            Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
    private static final int ACCEPT_BACKLOG = 4096;
    private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(200);

    private final TransportConfig config;
    private final FrameListener listener;
    private final ServerSocketChannel serverChannel;
    private final NodeAddress localAddress;
    private volatile Handshake handshake;
    private final Thread acceptThread =
            Thread.ofPlatform().name("accept").daemon().unstarted(this::acceptConnections);
    private final List<EventLoop> loops = new ArrayList<>();
    private final AtomicInteger createdConnectionCount = new AtomicInteger();

    /** The connection that carries frames to each peer. If both sides connect at once, each sends on its own. */
    private final ConcurrentMap<NodeAddress, Connection> connections = new ConcurrentHashMap<>();

    /** When bytes last arrived from each peer, on any connection. */
    private final ConcurrentMap<NodeAddress, AtomicLong> readNanosByPeer = new ConcurrentHashMap<>();

    /** One element for each open connection whose peer has identified itself. */
    private final Multiset<NodeAddress> establishedPeers = ConcurrentHashMultiset.create();

    /** Binds the listening socket. Inbound connections wait until {@link #startAccepting}. */
    public Transport(TransportConfig config, FrameListener listener) throws IOException {
        this.config = config;
        this.listener = listener;
        InetSocketAddress listenAddress = config.listenAddress();
        serverChannel = ServerSocketChannel.open();
        try {
            serverChannel.bind(listenAddress, ACCEPT_BACKLOG);
        } catch (BindException exception) {
            serverChannel.close();
            throw new IOException(
                    "cannot listen on %s port %s (%s); change --port or --listen"
                            .formatted(listenAddress.getHostString(), listenAddress.getPort(), exception.getMessage()),
                    exception);
        }
        localAddress =
                new NodeAddress(config.advertisedHost(), serverChannel.socket().getLocalPort());
        handshake = new Handshake(
                localAddress,
                ThreadLocalRandom.current().nextLong(),
                0,
                config.oldestVersion(),
                config.newestVersion());
        Duration tickInterval = config.livenessTimeout().dividedBy(Connection.CLOSE_AFTER_TICKS);
        for (int index = 0; index < config.ioThreadCount(); index++) {
            loops.add(new EventLoop("io-" + index, tickInterval));
        }
    }

    public void startAccepting() {
        acceptThread.start();
    }

    public NodeAddress getLocalAddress() {
        return localAddress;
    }

    /** From now on, refuses the frames of another cluster's nodes, which may know this address as one of their own. */
    public void setClusterId(long clusterId) {
        handshake = handshake.withClusterId(clusterId);
    }

    public void ensureConnection(NodeAddress peer) {
        connections.computeIfAbsent(peer, this::openConnection);
    }

    /** Returns the number of connections that this node has started to open or has accepted. */
    public int getCreatedConnectionCount() {
        return createdConnectionCount.get();
    }

    /** Returns whether a TLS handshake of this process waits for others to finish their computations. */
    public boolean hasHandshakeBacklog() {
        return TlsChannel.hasHandshakeBacklog();
    }

    /** Sends a frame without blocking, and connects first if necessary. A failure is reported to the listener. */
    public void sendFrame(NodeAddress peer, Frame frame) {
        Connection connection = connections.get(peer);
        if (connection == null) {
            connection = connections.computeIfAbsent(peer, this::openConnection);
        }
        connection.sendFrame(frame);
    }

    /** Runs {@code sender}, which must not block, and then writes what it has sent to {@code peer} in as few packets as possible. */
    public void sendTogether(NodeAddress peer, Runnable sender) {
        Connection connection = connections.get(peer);
        if (connection == null) {
            sender.run();
        } else {
            connection.sendTogether(sender);
        }
    }

    /**
     * Returns whether so many bytes are queued for {@code peer} that a sender of bulk data should wait. If so, {@code listener} runs
     * once, when they have drained or the connection has closed. It must not block.
     */
    public boolean watchBacklog(NodeAddress peer, Runnable listener) {
        Connection connection = connections.get(peer);
        return connection != null && connection.watchBacklog(listener);
    }

    /** Finds the connections that their peers have closed unnoticed. The next frame on such a one would be lost. */
    public void pingConnections(Predicate<NodeAddress> isAffected) {
        loops.forEach(loop -> loop.pingConnections(connection -> connection.leadsTo(isAffected)));
    }

    /** Runs {@code task} on the calling I/O thread, once that has delivered the frames that it has already read. */
    public static void runAfterReads(Runnable task) {
        EventLoop.getCurrent().submitTask(task);
    }

    /** Returns whether {@code peer} has accepted a connection whose TLS handshake is unfinished, so that it can't send. */
    public boolean isInTlsHandshake(NodeAddress peer) {
        Connection connection = connections.get(peer);
        return connection != null && connection.isInTlsHandshake();
    }

    /** Returns whether no byte has arrived from {@code peer} since {@code startNanos}, outside a TLS handshake. */
    public boolean isSilentSince(NodeAddress peer, long startNanos) {
        AtomicLong readNanos = readNanosByPeer.get(peer);
        return !isInTlsHandshake(peer) && (readNanos == null || readNanos.get() - startNanos < 0);
    }

    /** Returns whether this node has yet to read bytes of {@code peer}, to connect to it, or to write a frame although the socket is empty. */
    public boolean hasLocalBacklog(NodeAddress peer) {
        Connection connection = connections.get(peer);
        return connection != null && connection.hasLocalBacklog();
    }

    /** Returns whether the kernel of {@code peer} has accepted no connection, or could take waiting bytes but has acknowledged nothing for {@code duration}. */
    public boolean isKernelSilent(NodeAddress peer, Duration duration) {
        Connection connection = connections.get(peer);
        return connection == null || connection.isKernelSilent(duration);
    }

    /** Returns whether a connection with {@code peer} is open. After the loss of another one, that shows that its process still runs. */
    public boolean isConnected(NodeAddress peer) {
        return establishedPeers.contains(peer);
    }

    /** Closes the connection to {@code peer} if it still waits for the connect or a handshake. */
    public void abortHandshake(NodeAddress peer) {
        Connection connection = connections.get(peer);
        if (connection != null) {
            connection.abortHandshake();
        }
    }

    /** Counts a connection whose handshake has ended, and returns the time at which bytes last arrived from {@code peer}. */
    AtomicLong addEstablishedConnection(NodeAddress peer) {
        establishedPeers.add(peer);
        return readNanosByPeer.computeIfAbsent(peer, _ -> new AtomicLong(System.nanoTime()));
    }

    private Connection openConnection(NodeAddress peer) {
        Connection connection = createConnection(peer);
        try {
            establishConnection(connection, SocketChannel.open(), peer);
        } catch (IOException exception) {
            connection.closeLater(exception);
        }
        return connection;
    }

    /** Connects to {@code peer} unless it is null, and performs the TLS handshake, on a new virtual thread. */
    private void establishConnection(Connection connection, SocketChannel socket, @Nullable NodeAddress peer) {
        connection.setSocket(socket);
        connection.setEstablishingThread(Thread.startVirtualThread(() -> {
            // An interrupt closes the socket and ends the blocking call.
            Runnable interruption = Thread.currentThread()::interrupt;
            Future<?> timeout = TIMEOUT_EXECUTOR.schedule(
                    interruption,
                    config.livenessTimeout().toNanos() * Connection.TLS_HANDSHAKE_TIMEOUT_FACTOR,
                    NANOSECONDS);
            try {
                if (peer != null) {
                    socket.socket()
                            .connect(new InetSocketAddress(InetAddress.getByName(peer.host()), peer.port()), (int)
                                    config.livenessTimeout().toMillis());
                }
                KeepAlive.DURING_HANDSHAKE.configureSocket(socket);
                TcpTuning.configureSocket(socket);
                SSLContext context = config.sslContext();
                if (context != null) {
                    connection.markTlsHandshakeStarted();
                }
                connection.attachSocket(
                        socket, context == null ? socket : TlsChannel.performHandshake(socket, context, peer != null));
            } catch (IOException exception) {
                Connection.closeSocket(socket, exception);
                connection.closeLater(exception);
            } finally {
                timeout.cancel(false);
            }
        }));
    }

    private Connection createConnection(@Nullable NodeAddress peer) {
        EventLoop loop = loops.get(Math.floorMod(createdConnectionCount.getAndIncrement(), loops.size()));
        return new Connection(this, loop, handshake.toFrame(), peer);
    }

    private void acceptConnections() {
        while (true) {
            try {
                SocketChannel channel = serverChannel.accept();
                establishConnection(createConnection(null), channel, null);
            } catch (ClosedChannelException _) {
                return;
            } catch (IOException exception) {
                LOG.warn("Cannot accept a connection on {}: {}", localAddress, exception.getMessage());
                Uninterruptibles.sleepUninterruptibly(ACCEPT_RETRY_DELAY);
            }
        }
    }

    Handshake decodeHandshake(ByteBuffer payload) throws ProtocolException {
        Handshake peerHandshake = Handshake.decode(payload);
        handshake.requireCommonVersion(peerHandshake);
        return peerHandshake;
    }

    void registerInbound(Handshake peerHandshake, Connection connection) {
        Connection existing = connections.putIfAbsent(peerHandshake.address(), connection);
        if (existing != null
                && existing.isToOtherProcess(peerHandshake.bootId())
                && connections.replace(peerHandshake.address(), existing, connection)) {
            existing.closeLater(new IOException("the peer restarted"));
        }
        if (existing == null && establishedPeers.count(peerHandshake.address()) == 1) {
            return;
        }
        // The peer may have closed its other connections during a partition. Their loss must be reported now,
        // and not at some later send.
        loops.forEach(loop -> loop.pingConnections(
                other -> !other.equals(connection) && other.leadsTo(peerHandshake.address()::equals)));
    }

    void deliverFrame(NodeAddress sender, long senderClusterId, ByteBuffer payload, Consumer<Frame> replySender)
            throws ProtocolException {
        long clusterId = handshake.clusterId();
        if (senderClusterId != clusterId && senderClusterId != 0 && clusterId != 0) {
            throw new ProtocolException("the peer belongs to cluster %s, but this node belongs to cluster %s"
                    .formatted(senderClusterId, clusterId));
        }
        listener.onFrame(sender, payload, replySender);
    }

    void removeConnection(NodeAddress peer, Connection connection, boolean wasEstablished) {
        if (wasEstablished) {
            establishedPeers.remove(peer);
        }
        connections.remove(peer, connection);
        if (serverChannel.isOpen()) {
            listener.onConnectionLost(peer);
        }
    }

    @Override
    public void close() {
        try {
            serverChannel.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        Uninterruptibles.joinUninterruptibly(acceptThread);
        loops.forEach(EventLoop::close);
    }
}
