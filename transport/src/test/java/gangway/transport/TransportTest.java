package gangway.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class TransportTest {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
    private static final Frame SMALL_FRAME = Frame.copyOf(new byte[] {7});

    private static final class Node implements FrameListener, AutoCloseable {
        final BlockingQueue<ByteBuffer> payloads = new LinkedBlockingQueue<>();
        final BlockingQueue<NodeAddress> lostPeers = new LinkedBlockingQueue<>();
        final Transport transport;
        final NodeAddress address;
        volatile Runnable onArrival = () -> {};

        Node(int port, Duration livenessTimeout) throws IOException {
            this(port, livenessTimeout, null);
        }

        Node(int port, Duration livenessTimeout, SSLContext sslContext) throws IOException {
            transport = new Transport(
                    new TransportConfig(toSocketAddress(port), "127.0.0.1", 2, livenessTimeout, sslContext, 1, 1),
                    this);
            transport.startAccepting();
            address = transport.getLocalAddress();
        }

        @Override
        public void onFrame(NodeAddress sender, ByteBuffer payload, Consumer<Frame> replySender) {
            onArrival.run();
            payloads.add(ByteBuffer.allocate(payload.remaining()).put(payload).flip());
        }

        @Override
        public void onConnectionLost(NodeAddress peer) {
            lostPeers.add(peer);
        }

        @Override
        public void close() {
            transport.close();
        }
    }

    @Test
    void deliversEachThreadsFramesInOrder() throws Exception {
        int threadCount = 4;
        int frameCount = 5000;
        try (Node sender = new Node(0, LONG_TIMEOUT);
                Node receiver = new Node(0, LONG_TIMEOUT)) {
            IntStream.range(0, threadCount)
                    .forEach(thread -> Thread.ofPlatform().start(() -> {
                        for (int sequence = 0; sequence < frameCount; sequence++) {
                            ByteBuffer payload =
                                    ByteBuffer.allocate(sequence % 1000 == 0 ? 3_000_000 : 8 + sequence % 700);
                            sender.transport.sendFrame(
                                    receiver.address,
                                    Frame.copyOf(payload.putInt(thread)
                                            .putInt(sequence)
                                            .array()));
                        }
                    }));

            int[] expectedSequences = new int[threadCount];
            for (int count = 0; count < threadCount * frameCount; count++) {
                ByteBuffer payload = receiver.payloads.take();
                assertThat(payload.getInt(4)).isEqualTo(expectedSequences[payload.getInt(0)]++);
            }
        }
    }

    @Test
    void writesFramesThatAreSentTogetherOnlyAtTheEnd() throws Exception {
        try (Node sender = new Node(0, LONG_TIMEOUT);
                Node receiver = new Node(0, LONG_TIMEOUT)) {
            // The first write may still be in progress when its frame arrives, but not when the reply does.
            sender.transport.sendFrame(receiver.address, SMALL_FRAME);
            receiver.payloads.take();
            receiver.transport.sendFrame(sender.address, SMALL_FRAME);
            sender.payloads.take();

            sender.transport.sendTogether(receiver.address, () -> {
                sender.transport.sendFrame(receiver.address, Frame.copyOf(new byte[100_000]));
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
                assertThat(receiver.payloads).isEmpty();
                sender.transport.sendFrame(receiver.address, SMALL_FRAME);
            });

            assertThat(receiver.payloads.take().remaining()).isEqualTo(100_000);
            assertThat(receiver.payloads.take().remaining()).isEqualTo(1);
        }
    }

    @Test
    void reportsSilentPeerAndReconnectsOnNextSend() throws Exception {
        try (Node sender = new Node(0, Duration.ofSeconds(2))) {
            NodeAddress peer;
            try (ServerSocket silentSocket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                peer = new NodeAddress("127.0.0.1", silentSocket.getLocalPort());
                sender.transport.sendFrame(peer, Frame.copyOf(new byte[32 << 20]));
                assertThat(sender.lostPeers.take()).isEqualTo(peer);
            }
            try (Node receiver = new Node(peer.port(), LONG_TIMEOUT)) {
                sender.transport.sendFrame(peer, SMALL_FRAME);
                assertThat(receiver.payloads.take().get()).isEqualTo((byte) 7);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reportsEndOfBacklogWhenPeerReadsOrCloses(boolean readsFrame) throws Exception {
        int payloadBytes = 32 << 20;
        CountDownLatch drained = new CountDownLatch(1);
        try (Node sender = new Node(0, LONG_TIMEOUT);
                ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            NodeAddress peer = new NodeAddress("127.0.0.1", server.getLocalPort());
            sender.transport.sendFrame(peer, Frame.copyOf(new byte[payloadBytes]));
            try (Socket socket = server.accept()) {
                assertThat(sender.transport.watchBacklog(peer, drained::countDown))
                        .isTrue();
                if (readsFrame) {
                    socket.getInputStream().skipNBytes(payloadBytes);
                    drained.await();
                }
            }
            drained.await();
            assertThat(sender.transport.watchBacklog(peer, drained::countDown)).isFalse();
        }
    }

    @Test
    void refusesFramesOfAnotherCluster() throws Exception {
        try (Node receiver = new Node(0, LONG_TIMEOUT);
                Node member = new Node(0, LONG_TIMEOUT);
                Node nonMember = new Node(0, LONG_TIMEOUT)) {
            receiver.transport.setClusterId(1);
            member.transport.setClusterId(1);
            nonMember.transport.setClusterId(2);

            nonMember.transport.sendFrame(receiver.address, Frame.copyOf(new byte[] {9}));
            assertThat(nonMember.lostPeers.take()).isEqualTo(receiver.address);
            member.transport.sendFrame(receiver.address, SMALL_FRAME);

            assertThat(receiver.payloads.take().get()).isEqualTo((byte) 7);
        }
    }

    @ParameterizedTest(name = "oldestVersion={0}")
    @ValueSource(ints = {1, 2})
    void acceptsOnlyAPeerWithACommonClusterVersion(int oldestVersion) throws Exception {
        try (Node node = new Node(0, LONG_TIMEOUT);
                SocketChannel socket = SocketChannel.open(toSocketAddress(node.address.port()))) {
            Frame handshake =
                    new Handshake(new NodeAddress("127.0.0.1", 1), 1, 0, oldestVersion, oldestVersion + 1).toFrame();
            socket.write(new ByteBuffer[] {
                handshake.listParts().getFirst(), SMALL_FRAME.listParts().getFirst()
            });

            if (oldestVersion == 1) {
                assertThat(node.payloads.take().get()).isEqualTo((byte) 7);
            } else {
                var _ = socket.socket().getInputStream().readAllBytes();
                assertThat(node.payloads).isEmpty();
            }
        }
    }

    @Test
    void replacesHalfOpenConnectionWhenPeerRestarts() throws Exception {
        try (Node node = new Node(0, LONG_TIMEOUT);
                Node restartedPeer = new Node(0, LONG_TIMEOUT);
                SocketChannel oldSocket = SocketChannel.open(toSocketAddress(node.address.port()))) {
            oldSocket.write(new Handshake(restartedPeer.address, 1, 0, 1, 1)
                    .toFrame()
                    .listParts()
                    .getFirst());
            oldSocket.write(SMALL_FRAME.listParts().getFirst());
            node.payloads.take();

            restartedPeer.transport.sendFrame(node.address, SMALL_FRAME);
            assertThat(node.lostPeers.take()).isEqualTo(restartedPeer.address);
            node.transport.sendFrame(restartedPeer.address, SMALL_FRAME);
            assertThat(restartedPeer.payloads.take().get()).isEqualTo((byte) 7);
        }
    }

    @Test
    void probesOldConnectionWhenTheSameProcessReconnects() throws Exception {
        try (Node node = new Node(0, LONG_TIMEOUT);
                SocketChannel oldSocket = SocketChannel.open(toSocketAddress(node.address.port()));
                SocketChannel newSocket = SocketChannel.open(toSocketAddress(node.address.port()))) {
            Handshake handshake = new Handshake(
                    new NodeAddress("127.0.0.1", oldSocket.socket().getLocalPort()), 1, 0, 1, 1);
            for (SocketChannel socket : List.of(oldSocket, newSocket)) {
                socket.write(handshake.toFrame().listParts().getFirst());
                socket.write(SMALL_FRAME.listParts().getFirst());
                node.payloads.take();
            }

            // The peer's kernel would answer the probe with an RST.
            ByteBuffer ping = Frame.PING.listParts().getFirst();
            int handshakeByteCount = handshake.toFrame().listParts().getFirst().remaining();
            oldSocket.socket().setSoTimeout(20_000);
            byte[] received = oldSocket.socket().getInputStream().readNBytes(handshakeByteCount + ping.remaining());
            assertThat(ByteBuffer.wrap(received).position(handshakeByteCount)).isEqualTo(ping);
        }
    }

    @Test
    void pingsAnIdleConnectionOnRequest() throws Exception {
        try (Node node = new Node(0, LONG_TIMEOUT);
                SocketChannel socket = SocketChannel.open(toSocketAddress(node.address.port()))) {
            ByteBuffer handshake = new Handshake(new NodeAddress("127.0.0.1", 1), 1, 0, 1, 1)
                    .toFrame()
                    .listParts()
                    .getFirst();
            int handshakeByteCount = socket.write(handshake);
            socket.write(SMALL_FRAME.listParts().getFirst());
            node.payloads.take();

            node.transport.pingConnections(_ -> true);

            ByteBuffer ping = Frame.PING.listParts().getFirst();
            socket.socket().setSoTimeout(20_000);
            byte[] received = socket.socket().getInputStream().readNBytes(handshakeByteCount + ping.remaining());
            assertThat(ByteBuffer.wrap(received).position(handshakeByteCount)).isEqualTo(ping);
        }
    }

    /** Discarding a socket without an RST needs privileges, so this checks the kernel timer that detects it. */
    @Test
    void schedulesKeepAliveProbeDuringTlsHandshake() throws Exception {
        try (Node sender = new Node(0, LONG_TIMEOUT, SSLContext.getDefault());
                ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            NodeAddress peer = new NodeAddress("127.0.0.1", server.getLocalPort());
            sender.transport.sendFrame(peer, SMALL_FRAME);
            try (Socket socket = server.accept()) {
                assertThat(socket.getInputStream().read()).isNotNegative();

                assertThat(awaitKeepAliveDelay(socket)).isLessThanOrEqualTo(Duration.ofSeconds(2));
                assertThat(sender.transport.isInTlsHandshake(peer)).isTrue();
            }
        }
    }

    /** The peer never reads, so its kernel first acknowledges the bytes and then closes its window. */
    @Test
    void treatsNoKernelOfAStalledProcessAsSilent() throws Exception {
        try (Closer resources = Closer.create();
                Node sender = new Node(0, LONG_TIMEOUT);
                ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            NodeAddress peer = new NodeAddress("127.0.0.1", server.getLocalPort());
            assertThat(sender.transport.isKernelSilent(peer, Duration.ofMillis(500)))
                    .isTrue();
            sender.transport.ensureConnection(peer);
            resources.register(server.accept());
            for (int byteCount : new int[] {1, 30 << 20}) {
                sender.transport.sendFrame(peer, Frame.copyOf(new byte[byteCount]));
                for (int count = 0; count < 20; count++) {
                    Thread.sleep(100);
                    assertThat(sender.transport.isKernelSilent(peer, Duration.ofMillis(500)))
                            .isFalse();
                }
            }
        }
    }

    @Test
    void reportsALocalBacklogWhileTheIoThreadIsBusy() throws Exception {
        Semaphore arrivals = new Semaphore(0);
        Semaphore permits = new Semaphore(0);
        try (Node sender = new Node(0, LONG_TIMEOUT);
                Node receiver = new Node(0, LONG_TIMEOUT)) {
            receiver.onArrival = () -> {
                arrivals.release();
                permits.acquireUninterruptibly();
            };
            try {
                sender.transport.sendFrame(receiver.address, SMALL_FRAME);
                arrivals.acquire();
                sender.transport.sendFrame(receiver.address, SMALL_FRAME);
                while (!receiver.transport.hasLocalBacklog(sender.address)) {
                    Thread.sleep(10);
                }
            } finally {
                permits.release(2);
            }
            arrivals.acquire();
            while (receiver.transport.hasLocalBacklog(sender.address)) {
                Thread.sleep(10);
            }
        }
    }

    @Test
    void abortEndsATlsHandshakeButNoEstablishedConnection() throws Exception {
        try (Node sender = new Node(0, LONG_TIMEOUT, SSLContext.getDefault());
                ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            NodeAddress peer = new NodeAddress("127.0.0.1", server.getLocalPort());
            sender.transport.sendFrame(peer, SMALL_FRAME);
            try (Socket socket = server.accept()) {
                assertThat(socket.getInputStream().read()).isNotNegative();

                sender.transport.abortHandshake(peer);

                assertThat(sender.lostPeers.take()).isEqualTo(peer);
                assertThat(socket.getInputStream().readAllBytes()).isNotEmpty();
            }
        }
        try (Node sender = new Node(0, LONG_TIMEOUT);
                Node receiver = new Node(0, LONG_TIMEOUT)) {
            sender.transport.sendFrame(receiver.address, SMALL_FRAME);
            receiver.payloads.take();

            receiver.transport.abortHandshake(sender.address);

            receiver.transport.sendFrame(sender.address, SMALL_FRAME);
            sender.payloads.take();
            assertThat(receiver.lostPeers).isEmpty();
        }
    }

    @Test
    void peerStaysConnectedUntilItsLastConnectionCloses() throws Exception {
        Handshake handshake = new Handshake(new NodeAddress("127.0.0.1", 1), 1, 0, 1, 1);
        try (Node node = new Node(0, LONG_TIMEOUT);
                SocketChannel oldSocket = SocketChannel.open(toSocketAddress(node.address.port()));
                SocketChannel newSocket = SocketChannel.open(toSocketAddress(node.address.port()))) {
            for (SocketChannel socket : List.of(oldSocket, newSocket)) {
                socket.write(handshake.toFrame().listParts().getFirst());
                socket.write(SMALL_FRAME.listParts().getFirst());
                node.payloads.take();
            }

            oldSocket.close();
            assertThat(node.transport.isConnected(node.lostPeers.take())).isTrue();
            newSocket.close();
            assertThat(node.transport.isConnected(node.lostPeers.take())).isFalse();
        }
    }

    @Test
    void lengthensKeepAliveDelayAfterHandshake() throws Exception {
        try (Node node = new Node(0, LONG_TIMEOUT);
                SocketChannel socket = SocketChannel.open(toSocketAddress(node.address.port()))) {
            Handshake handshake =
                    new Handshake(new NodeAddress("127.0.0.1", socket.socket().getLocalPort()), 1, 0, 1, 1);
            socket.write(handshake.toFrame().listParts().getFirst());
            socket.write(SMALL_FRAME.listParts().getFirst());
            node.payloads.take();

            assertThat(awaitKeepAliveDelay(socket.socket())).isGreaterThan(Duration.ofSeconds(2));
        }
    }

    /** Waits until the remote end of the loopback {@code socket} has a keep-alive timer, and returns its remaining time. */
    private static Duration awaitKeepAliveDelay(Socket socket) throws IOException, InterruptedException {
        // The columns are the local and remote address, the state, the queues, and the timer's kind and centiseconds.
        Pattern row =
                Pattern.compile(":%04X \\w+:%04X 01 \\S+ 02:(\\w+)".formatted(socket.getPort(), socket.getLocalPort()));
        while (true) {
            for (Path table : List.of(Path.of("/proc/net/tcp6"), Path.of("/proc/net/tcp"))) {
                Matcher matcher = row.matcher(Files.exists(table) ? Files.readString(table) : "");
                if (matcher.find()) {
                    return Duration.ofMillis(10 * Long.parseLong(matcher.group(1), 16));
                }
            }
            Thread.sleep(50);
        }
    }

    private static InetSocketAddress toSocketAddress(int port) {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    }
}
