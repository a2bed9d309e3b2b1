package gangway.transport;

import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.Channel;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One TCP connection. Any thread may send; reading and closing happen on the connection's {@link EventLoop}. */
final class Connection implements FrameDecoder.Sink {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

    /** Timeouts count ticks instead of time, so that a pause of this process is not attributed to the peer. */
    private static final int PING_AFTER_TICKS = 2;

    static final int CLOSE_AFTER_TICKS = 10;

    /** The first wide shuffle starts hundreds of handshakes on each node, which together take many seconds of CPU. */
    static final int TLS_HANDSHAKE_TIMEOUT_FACTOR = 9;

    private static final int COALESCING_LIMIT_BYTES = 32 << 10;
    private static final long QUEUE_LIMIT_BYTES = 4L * Frame.MAX_PAYLOAD_BYTES;

    private final Transport transport;
    private final EventLoop loop;
    private final OutboundQueue outbound = new OutboundQueue();
    private final FrameDecoder decoder = new FrameDecoder(this);

    /** Set while a thread, a loop task or a pending write-readiness event is responsible for the outbound queue. */
    private final AtomicBoolean hasWriter = new AtomicBoolean(true);

    private volatile @Nullable SocketChannel socket;
    private volatile @Nullable SelectionKey key;
    private volatile @Nullable ByteChannel stream;
    private volatile @Nullable NodeAddress peer;
    private volatile @Nullable Handshake peerHandshake;
    private volatile @Nullable Thread establishingThread;
    private volatile boolean isAwaitingInput = true;
    private volatile boolean hasStartedTlsHandshake;
    private volatile boolean isClosed;
    private int silentTickCount;
    private AtomicLong peerReadNanos = new AtomicLong();

    /** Creates a connection that queues frames until {@link #attachSocket}. {@code peer} is null if it is inbound. */
    Connection(Transport transport, EventLoop loop, Frame handshake, @Nullable NodeAddress peer) {
        this.transport = transport;
        this.loop = loop;
        this.peer = peer;
        outbound.addFrame(handshake);
    }

    void setSocket(SocketChannel channel) {
        socket = channel;
    }

    void setEstablishingThread(Thread thread) {
        establishingThread = thread;
    }

    /** Closes this connection unless the peer has identified itself. */
    void abortHandshake() {
        if (peerHandshake != null) {
            return;
        }
        loop.submitTask(() -> {
            if (peerHandshake == null) {
                closeNow(new IOException("the peer is marked dead"));
                // An interrupt closes the socket and ends the blocking call.
                Optional.ofNullable(establishingThread).ifPresent(Thread::interrupt);
            }
        });
    }

    void markTlsHandshakeStarted() {
        hasStartedTlsHandshake = true;
    }

    /** The handshake lasts until the peer's first frame, because a client finishes it before the server does. */
    boolean isInTlsHandshake() {
        return hasStartedTlsHandshake && peerHandshake == null;
    }

    /** Starts I/O. {@code stream} is {@code channel} itself or its TLS layer. */
    void attachSocket(SocketChannel channel, ByteChannel stream) {
        this.stream = stream;
        loop.submitTask(() -> {
            try {
                channel.configureBlocking(false);
                key = loop.registerChannel(channel, this);
                channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
                if (isClosed) {
                    channel.close();
                } else {
                    flushQueue();
                    // Frames that arrived with the end of the TLS handshake cause no readiness event.
                    readFrames();
                }
            } catch (IOException | RuntimeException exception) {
                closeNow(exception);
            }
        });
    }

    /**
     * Queues a frame without waking a thread: if the loop is awake it writes the frame together with those that follow,
     * and otherwise the caller writes it. An {@link UrgentSenderThread} always does.
     */
    void sendFrame(Frame frame) {
        isAwaitingInput = true;
        enqueueFrame(frame);
    }

    /** Writes the frames that {@code sender} sends only after it has ended, so that they can share a packet. */
    void sendTogether(Runnable sender) {
        boolean isWriter = hasWriter.compareAndSet(false, true);
        try {
            sender.run();
        } finally {
            if (isWriter) {
                flushQueue();
            }
        }
    }

    boolean watchBacklog(Runnable listener) {
        return outbound.watchBacklog(listener);
    }

    private void enqueueFrame(Frame frame) {
        long queuedBytes = outbound.addFrame(frame);
        if (queuedBytes > QUEUE_LIMIT_BYTES) {
            closeLater(new ProtocolException("the peer has not read " + queuedBytes + " queued bytes"));
        } else if (hasWriter.compareAndSet(false, true)) {
            if (loop.isAwake()
                    && queuedBytes < COALESCING_LIMIT_BYTES
                    && !(Thread.currentThread() instanceof UrgentSenderThread)) {
                loop.submitTask(this::flushQueue);
            } else {
                flushQueue();
            }
        }
    }

    private void flushQueue() {
        SelectionKey attachedKey = requireNonNull(key);
        try {
            do {
                if (!outbound.writeTo(requireNonNull(stream))) {
                    attachedKey.interestOpsOr(SelectionKey.OP_WRITE);
                    attachedKey.selector().wakeup();
                    break;
                }
                hasWriter.set(false);
            } while (outbound.getByteCount() > 0 && hasWriter.compareAndSet(false, true));
        } catch (IOException | CancelledKeyException exception) {
            closeLater(exception);
        }
    }

    void handleReadiness(SelectionKey readyKey) {
        try {
            if (readyKey.isWritable()) {
                readyKey.interestOps(SelectionKey.OP_READ);
                flushQueue();
            }
            if (readyKey.isReadable()) {
                isAwaitingInput = false;
                silentTickCount = 0;
                readFrames();
            }
        } catch (IOException | RuntimeException exception) {
            closeNow(exception);
        }
    }

    private void readFrames() throws IOException {
        ByteBuffer buffer = loop.getReadBuffer().clear();
        if (requireNonNull(stream).read(buffer) < 0) {
            throw new EOFException("closed by the peer");
        }
        decoder.decodeFrames(buffer.flip());
        peerReadNanos.setRelease(System.nanoTime());
    }

    @Override
    public void onPayload(ByteBuffer payload) throws IOException {
        Handshake knownHandshake = peerHandshake;
        if (knownHandshake != null) {
            transport.deliverFrame(requireNonNull(peer), knownHandshake.clusterId(), payload, this::sendFrame);
            return;
        }
        Handshake handshake = transport.decodeHandshake(payload);
        KeepAlive.AFTER_HANDSHAKE.configureSocket(
                (SocketChannel) requireNonNull(key).channel());
        boolean isInbound = peer == null;
        if (isInbound) {
            peer = handshake.address();
        }
        peerHandshake = handshake;
        peerReadNanos = transport.addEstablishedConnection(requireNonNull(peer));
        if (isInbound) {
            transport.registerInbound(handshake, this);
        }
    }

    @Override
    public void onPing() {
        enqueueFrame(Frame.PONG);
    }

    boolean leadsTo(Predicate<NodeAddress> isMatch) {
        NodeAddress knownPeer = peer;
        return knownPeer != null && isMatch.test(knownPeer);
    }

    /** Returns whether this connection is known to lead to a process other than the one with {@code bootId}. */
    boolean isToOtherProcess(long bootId) {
        Handshake handshake = peerHandshake;
        return handshake != null && handshake.bootId() != bootId;
    }

    /** See {@link Transport#hasLocalBacklog}. */
    boolean hasLocalBacklog() {
        SocketChannel channel = socket;
        if (channel == null || !channel.isOpen()) {
            return false;
        }
        if (key == null) {
            return !TcpSendQueue.isConnecting(channel);
        }
        try {
            return channel.socket().getInputStream().available() > 0
                    || (outbound.getByteCount() > 0 && !TcpSendQueue.hasUndeliveredBytes(channel));
        } catch (IOException _) {
            // The socket is closed.
            return false;
        }
    }

    /** See {@link Transport#isKernelSilent}. */
    boolean isKernelSilent(Duration duration) {
        SocketChannel channel = socket;
        return channel == null
                || TcpSendQueue.isConnecting(channel)
                || TcpSendQueue.isUnacknowledged(channel, duration);
    }

    /** Probes a peer that has been silent since the last send, and closes the connection if it stays silent. */
    void checkLiveness() {
        if (!isAwaitingInput && outbound.getByteCount() == 0) {
            return;
        }
        silentTickCount++;
        if (silentTickCount == PING_AFTER_TICKS) {
            sendFrame(Frame.PING);
        } else if (silentTickCount >= CLOSE_AFTER_TICKS * (isInTlsHandshake() ? TLS_HANDSHAKE_TIMEOUT_FACTOR : 1)) {
            closeNow(new SocketTimeoutException("the peer did not answer a liveness probe"));
        }
    }

    void closeLater(Exception cause) {
        loop.submitTask(() -> closeNow(cause));
    }

    void closeNow(Exception cause) {
        if (isClosed) {
            return;
        }
        isClosed = true;
        SelectionKey attachedKey = key;
        if (attachedKey != null) {
            closeSocket(attachedKey.channel(), cause);
        }
        logClosure(cause);
        NodeAddress knownPeer = peer;
        if (knownPeer != null) {
            transport.removeConnection(knownPeer, this, peerHandshake != null);
        }
        outbound.close();
    }

    static void closeSocket(Channel socket, Exception cause) {
        try {
            socket.close();
        } catch (IOException exception) {
            cause.addSuppressed(exception);
        }
    }

    private void logClosure(Exception cause) {
        String message = "Closed the connection with " + (peer == null ? "an unidentified peer" : peer);
        switch (cause) {
            case ProtocolException _, SSLException _, SocketTimeoutException _ ->
                LOG.warn("{}: {}", message, cause.getMessage());
            case IOException _, CancelledKeyException _ -> LOG.debug(message, cause);
            default -> LOG.error(message, cause);
        }
    }
}
