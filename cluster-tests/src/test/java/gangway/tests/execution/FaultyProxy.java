package gangway.tests.execution;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;

/** Forwards connections from a port of {@link #HOST} to the same port of 127.0.0.1, and can close or mute them. */
final class FaultyProxy implements AutoCloseable {
    static final String HOST = "127.0.0.2";

    private static final int HANDSHAKE_BYTES = 44 + HOST.length();
    private static final int HANDSHAKE_PORT_OFFSET = 40;

    private final ServerSocket listener;
    private final Set<Socket> acceptedSockets = ConcurrentHashMap.newKeySet();
    private final AtomicReference<String> discardedText;
    private volatile boolean discardsTraffic;
    private volatile int rejectedNodePort;

    /** The first message that contains {@code discardedText} is lost, which resets it to null. */
    FaultyProxy(int port, AtomicReference<String> discardedText) throws IOException {
        this.discardedText = discardedText;
        listener = new ServerSocket(port, 0, InetAddress.ofLiteral(HOST));
        Thread.startVirtualThread(this::acceptConnections);
    }

    void setDiscardsTraffic(boolean discards) {
        discardsTraffic = discards;
    }

    /** Closes each new connection from the node that listens on {@code nodePort}, or from none if it is 0. */
    void setRejectedNodePort(int nodePort) {
        rejectedNodePort = nodePort;
    }

    void closeConnections() throws IOException {
        for (Socket socket : acceptedSockets) {
            socket.close();
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        closeConnections();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                Thread.startVirtualThread(() -> serveConnection(client));
            }
        } catch (IOException _) {
            // The proxy is closed.
        }
    }

    private void serveConnection(Socket client) {
        acceptedSockets.add(client);
        try (client;
                Socket server = new Socket(InetAddress.ofLiteral("127.0.0.1"), listener.getLocalPort())) {
            byte[] handshake = client.getInputStream().readNBytes(HANDSHAKE_BYTES);
            if (handshake.length == HANDSHAKE_BYTES
                    && ByteBuffer.wrap(handshake).getInt(HANDSHAKE_PORT_OFFSET) == rejectedNodePort) {
                client.close();
            }
            server.getOutputStream().write(handshake);
            Thread.startVirtualThread(() -> forwardBytes(server, client));
            forwardBytes(client, server);
        } catch (IOException _) {
            // The node is down, which the client sees as a closed connection.
        }
        acceptedSockets.remove(client);
    }

    private void forwardBytes(Socket source, Socket target) {
        byte[] buffer = new byte[65_536];
        try (source;
                target) {
            target.setTcpNoDelay(true);
            for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
                String text = discardedText.get();
                boolean isLost = text != null
                        && new String(buffer, 0, length, ISO_8859_1).contains(text)
                        && discardedText.compareAndSet(text, null);
                if (!discardsTraffic && !isLost) {
                    target.getOutputStream().write(buffer, 0, length);
                }
            }
        } catch (IOException _) {
            // Either side has closed the connection.
        }
    }
}
