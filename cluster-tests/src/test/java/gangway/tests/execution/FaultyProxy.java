package gangway.tests.execution;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Forwards connections from a port of {@link #HOST} to the same port of 127.0.0.1, and can close or mute them. */
final class FaultyProxy implements AutoCloseable {
    static final String HOST = "127.0.0.2";

    private final ServerSocket listener;
    private final Set<Socket> acceptedSockets = ConcurrentHashMap.newKeySet();
    private volatile boolean discardsTraffic;

    FaultyProxy(int port) throws IOException {
        listener = new ServerSocket(port, 0, InetAddress.ofLiteral(HOST));
        Thread.startVirtualThread(this::acceptConnections);
    }

    void setDiscardsTraffic(boolean discards) {
        discardsTraffic = discards;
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
                if (!discardsTraffic) {
                    target.getOutputStream().write(buffer, 0, length);
                }
            }
        } catch (IOException _) {
            // Either side has closed the connection.
        }
    }
}
