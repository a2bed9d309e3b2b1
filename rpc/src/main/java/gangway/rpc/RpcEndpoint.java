package gangway.rpc;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.Timeouts;
import gangway.node.NodeConfig;
import gangway.rpc.codec.ByteReader;
import gangway.rpc.codec.ByteWriter;
import gangway.rpc.codec.CodecException;
import gangway.transport.Frame;
import gangway.transport.FrameListener;
import gangway.transport.NodeAddress;
import gangway.transport.Transport;
import gangway.transport.TransportConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends and receives a node's messages. Thread-safe. Register the handlers, then call {@link #start}.
 *
 * <p>Handlers, listeners and the continuations of {@link #request} run on an I/O thread and must not block. A node may
 * send to its own address.
 *
 * <pre>
 * byte kind | varint request id (0 for a one-way message) | int32 message type | message
 * </pre>
 */
public final class RpcEndpoint implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RpcEndpoint.class);
    private static final Duration LIVENESS_TIMEOUT = Duration.ofSeconds(10 * Timeouts.WORKER_TIMEOUT_FACTOR);
    private static final int CORES_PER_IO_THREAD = 4;
    private static final int MAX_IO_THREADS = 8;

    private static final int KIND_MESSAGE = 0;
    private static final int KIND_REQUEST = 1;
    private static final int KIND_REPLY = 2;
    private static final int KIND_FAILURE = 3;

    /** Computes the reply to a request, and may block. */
    public interface BlockingHandler<T> {
        Object handleRequest(NodeAddress sender, T request) throws Exception;
    }

    private interface Receiver {
        void receiveMessage(NodeAddress sender, long requestId, Object message, Consumer<Frame> replySender);
    }

    private record Route(MessageType type, Receiver receiver) {}

    private record PendingRequest<R>(NodeAddress peer, Class<R> replyType, CompletableFuture<R> future) {
        void completeWithReply(ByteReader reader) {
            future.complete(readMessage(reader, replyType));
        }
    }

    private final Map<Integer, Route> messageRoutes = new ConcurrentHashMap<>();
    private final Map<Integer, Route> requestRoutes = new ConcurrentHashMap<>();
    private final Map<Long, PendingRequest<?>> pendingRequests = new ConcurrentHashMap<>();
    private final Map<Class<?>, AtomicLong> sentCountsByClass = new ConcurrentHashMap<>();
    private final List<Consumer<NodeAddress>> connectionLostListeners = new CopyOnWriteArrayList<>();

    /** Starts at a random value, so that a reply to an earlier process at this address matches no request. */
    private final AtomicLong lastRequestId =
            new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 62));

    private final Transport transport;

    private RpcEndpoint(TransportConfig config) throws IOException {
        transport = new Transport(config, new Dispatcher());
    }

    /** Binds the node's port. */
    public static RpcEndpoint bind(NodeConfig config) throws IOException {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return new RpcEndpoint(new TransportConfig(
                new InetSocketAddress(config.listenAddress(), config.port()),
                config.advertisedHost(),
                Math.clamp(coreCount / CORES_PER_IO_THREAD, 1, MAX_IO_THREADS),
                LIVENESS_TIMEOUT,
                config.credentials() == null ? null : config.credentials().sslContext(),
                ClusterVersion.SUPPORTED.oldest(),
                ClusterVersion.SUPPORTED.newest()));
    }

    /** Starts to accept connections. */
    public void start() {
        transport.startAccepting();
    }

    public NodeAddress getLocalAddress() {
        return transport.getLocalAddress();
    }

    /** See {@link Transport#setClusterId}. */
    public void setClusterId(long clusterId) {
        transport.setClusterId(clusterId);
    }

    /** Handles the one-way messages of a record type, or of every case of a sealed interface. */
    public <T> void onMessage(Class<T> type, BiConsumer<NodeAddress, T> handler) {
        addRoutes(messageRoutes, type, (sender, _, message, _) -> handler.accept(sender, type.cast(message)));
    }

    /** Handles requests. If the handler throws or its stage fails, the requester gets a {@link SqlException}. */
    public <T> void onRequest(Class<T> type, BiFunction<NodeAddress, T, CompletionStage<?>> handler) {
        addRoutes(
                requestRoutes,
                type,
                (sender, requestId, request, replySender) -> handler.apply(sender, type.cast(request))
                        .thenAccept(reply -> replySender.accept(encodeFrame(KIND_REPLY, requestId, reply)))
                        .exceptionally(failure -> {
                            sendFailure(sender, requestId, failure, replySender);
                            return null;
                        }));
    }

    /** Handles each request on its own virtual thread, so requests may be reordered. */
    public <T> void onBlockingRequest(Class<T> type, BlockingHandler<T> handler) {
        onRequest(type, (sender, request) -> {
            CompletableFuture<Object> reply = new CompletableFuture<>();
            Thread.startVirtualThread(() -> {
                try {
                    reply.complete(handler.handleRequest(sender, request));
                } catch (Exception exception) {
                    reply.completeExceptionally(exception);
                }
            });
            return reply;
        });
    }

    /** Adds a listener that is called when messages to or from a peer may have been lost. */
    public void onConnectionLost(Consumer<NodeAddress> listener) {
        connectionLostListeners.add(listener);
    }

    /** Sends a one-way message without blocking. The message is encoded before the call returns. */
    public void send(NodeAddress peer, Object message) {
        transport.sendFrame(peer, encodeFrame(KIND_MESSAGE, 0, message));
    }

    /** See {@link Transport#sendTogether}. */
    public void sendTogether(NodeAddress peer, Runnable sender) {
        transport.sendTogether(peer, sender);
    }

    /** Returns the numbers of sent messages, requests and replies since the start, by the simple name of their class. */
    public Map<String, Long> getSentCounts() {
        Map<String, Long> counts = new TreeMap<>();
        sentCountsByClass.forEach((type, count) -> counts.merge(type.getSimpleName(), count.get(), Long::sum));
        return counts;
    }

    /** See {@link Transport#watchBacklog}. */
    public boolean watchBacklog(NodeAddress peer, Runnable listener) {
        return transport.watchBacklog(peer, listener);
    }

    /** Starts to connect to {@code peer}, unless there is a connection. */
    public void openConnection(NodeAddress peer) {
        transport.ensureConnection(peer);
    }

    /** See {@link Transport#getCreatedConnectionCount}. */
    public int getCreatedConnectionCount() {
        return transport.getCreatedConnectionCount();
    }

    /** See {@link Transport#hasHandshakeBacklog}. */
    public boolean hasHandshakeBacklog() {
        return transport.hasHandshakeBacklog();
    }

    /** See {@link Transport#pingConnections}. */
    public void pingConnections(Predicate<NodeAddress> isAffected) {
        transport.pingConnections(isAffected);
    }

    /** See {@link Transport#isConnected}. */
    public boolean isConnected(NodeAddress peer) {
        return transport.isConnected(peer);
    }

    /** See {@link Transport#abortHandshake}. */
    public void abortHandshake(NodeAddress peer) {
        transport.abortHandshake(peer);
    }

    /** See {@link Transport#isSilentSince}. */
    public boolean isSilentSince(NodeAddress peer, long startNanos) {
        return transport.isSilentSince(peer, startNanos);
    }

    /** See {@link Transport#hasLocalBacklog}. */
    public boolean hasLocalBacklog(NodeAddress peer) {
        return transport.hasLocalBacklog(peer);
    }

    /** See {@link Transport#isKernelSilent}. */
    public boolean isKernelSilent(NodeAddress peer, Duration duration) {
        return transport.isKernelSilent(peer, duration);
    }

    /** Returns whether the silence of {@code peer} may be due to an unfinished handshake, which has its own timeout. */
    public boolean isInTlsHandshake(NodeAddress peer) {
        return transport.isInTlsHandshake(peer);
    }

    /**
     * Sends a request once. The future fails with {@link SqlException} if the handler failed, with {@link IOException}
     * if the connection was lost, or with {@link java.util.concurrent.TimeoutException}.
     */
    public <R> CompletableFuture<R> request(NodeAddress peer, Object request, Class<R> replyType, Duration timeout) {
        long requestId = lastRequestId.incrementAndGet();
        Frame frame = encodeFrame(KIND_REQUEST, requestId, request);
        CompletableFuture<R> future = new CompletableFuture<>();
        pendingRequests.put(requestId, new PendingRequest<>(peer, replyType, future));
        var _ = future.orTimeout(timeout.toNanos(), NANOSECONDS)
                .whenComplete((_, _) -> pendingRequests.remove(requestId));
        transport.sendFrame(peer, frame);
        return future;
    }

    @Override
    public void close() {
        transport.close();
        for (PendingRequest<?> pending : pendingRequests.values()) {
            pending.future().completeExceptionally(new IOException("the endpoint is closed"));
        }
    }

    private static void addRoutes(Map<Integer, Route> routes, Class<?> declaredType, Receiver receiver) {
        for (MessageType type : MessageType.listCases(declaredType)) {
            Route previous = routes.putIfAbsent(type.id(), new Route(type, receiver));
            checkArgument(previous == null, "the type id of %s already has a handler", type.messageClass());
        }
    }

    private Frame encodeFrame(int kind, long requestId, Object message) {
        MessageType type = MessageType.of(message);
        sentCountsByClass
                .computeIfAbsent(type.messageClass(), _ -> new AtomicLong())
                .incrementAndGet();
        ByteWriter writer = new ByteWriter(
                Frame.HEADER_BYTES, message instanceof BulkMessage || message instanceof CoordinatorMessage);
        writer.writeByte(kind);
        writer.writeUnsigned(requestId);
        writer.writeFixedInt(type.id());
        type.codec().write(writer, message);
        return Frame.wrap(writer.listParts());
    }

    private static <T> T readMessage(ByteReader reader, Class<T> declaredType) {
        int typeId = reader.readFixedInt();
        for (MessageType type : MessageType.listCases(declaredType)) {
            if (type.id() == typeId) {
                return declaredType.cast(type.codec().read(reader));
            }
        }
        throw new CodecException("message type %08x is not a %s".formatted(typeId, declaredType.getName()));
    }

    private void sendFailure(NodeAddress peer, long requestId, Throwable failure, Consumer<Frame> replySender) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        if (!(cause instanceof SqlException)) {
            LOG.error("A request from {} failed", peer, cause);
        }
        replySender.accept(encodeFrame(KIND_FAILURE, requestId, SqlError.fromThrowable(cause)));
    }

    private final class Dispatcher implements FrameListener {
        /** An exception closes the connection, so that a dropped one-way message is reported as lost on both sides. */
        @Override
        public void onFrame(NodeAddress sender, ByteBuffer payload, Consumer<Frame> replySender) {
            ByteReader reader = new ByteReader(payload.array(), payload.arrayOffset(), payload.remaining());
            int kind = reader.readByte();
            long requestId = reader.readUnsigned();
            switch (kind) {
                case KIND_MESSAGE -> routeMessage(messageRoutes, sender, requestId, reader, replySender);
                case KIND_REQUEST -> {
                    try {
                        routeMessage(requestRoutes, sender, requestId, reader, replySender);
                    } catch (RuntimeException exception) {
                        sendFailure(sender, requestId, exception, replySender);
                    }
                }
                case KIND_REPLY, KIND_FAILURE -> completeRequest(kind, requestId, reader);
                default -> throw new CodecException("unknown frame kind " + kind);
            }
        }

        private void routeMessage(
                Map<Integer, Route> routes,
                NodeAddress sender,
                long requestId,
                ByteReader reader,
                Consumer<Frame> replySender) {
            int typeId = reader.readFixedInt();
            Route route = routes.get(typeId);
            if (route == null) {
                throw new CodecException(
                        "node %s has no handler for message type %08x".formatted(getLocalAddress(), typeId));
            }
            route.receiver()
                    .receiveMessage(sender, requestId, route.type().codec().read(reader), replySender);
        }

        private void completeRequest(int kind, long requestId, ByteReader reader) {
            PendingRequest<?> pending = pendingRequests.get(requestId);
            if (pending == null) {
                return;
            }
            if (kind == KIND_REPLY) {
                pending.completeWithReply(reader);
            } else {
                pending.future().completeExceptionally(new SqlException(readMessage(reader, SqlError.class)));
            }
        }

        @Override
        public void onConnectionLost(NodeAddress peer) {
            // The copy excludes the requests that the continuations send on a new connection.
            for (PendingRequest<?> pending : List.copyOf(pendingRequests.values())) {
                if (pending.peer().equals(peer)) {
                    pending.future().completeExceptionally(new IOException("lost the connection to " + peer));
                }
            }
            connectionLostListeners.forEach(listener -> listener.accept(peer));
        }
    }
}
