package gangway.coordinator.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import gangway.control.catalog.User;
import gangway.coordinator.session.SessionStack;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An administrator's connection whose two ends are in this process, for the warm-up. Confined to one thread. */
public final class InProcessClient implements AutoCloseable {
    private final ClientSocket socket;
    private final MessageReader reader;
    private final MessageWriter writer;

    private InProcessClient(ClientSocket socket) {
        this.socket = socket;
        reader = new MessageReader(socket);
        writer = new MessageWriter(socket);
    }

    /** Logs in without a password. The port serves no other connection. */
    public static InProcessClient connect(SessionStack server) throws IOException {
        // ClientSocket.awaitDelivery needs an accepted socket that has a channel.
        try (ServerSocket listener = ServerSocketChannel.open().socket()) {
            listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1);
            Socket clientEnd = new Socket(listener.getInetAddress(), listener.getLocalPort());
            Socket serverEnd = listener.accept();
            while (!serverEnd.getRemoteSocketAddress().equals(clientEnd.getLocalSocketAddress())) {
                serverEnd.close();
                serverEnd = listener.accept();
            }
            ClientSocket serverSocket = new ClientSocket(serverEnd);
            Thread.startVirtualThread(() -> serveConnection(serverSocket, server));
            InProcessClient client = new InProcessClient(new ClientSocket(clientEnd));
            client.logIn();
            return client;
        }
    }

    /** Runs {@code sql} as a driver does, with Parse, Bind, Describe, Execute and Sync, and discards the rows. */
    public void runQuery(String sql) throws IOException {
        writeMessage('P', "\0" + sql + "\0\0\0");
        writeMessage('B', "\0".repeat(8));
        writeMessage('D', "P\0");
        writeMessage('E', "\0".repeat(5));
        writeMessage('S', "");
        writer.flush();
        awaitReadyForQuery();
    }

    @Override
    public void close() {
        socket.close();
    }

    private static void serveConnection(ClientSocket socket, SessionStack server) {
        try {
            new ClientConnection(socket)
                    .serveClient(new StartupHandshake(server.sessions(), server.authenticator(), null));
        } catch (ClientDisconnectedException _) {
            // The client sends no Terminate message.
        } finally {
            socket.close();
        }
    }

    private void logIn() throws IOException {
        byte[] parameters =
                ("user\0" + User.ADMINISTRATOR_NAME + "\0DateStyle\0ISO\0TimeZone\0UTC\0\0").getBytes(UTF_8);
        int length = 2 * Integer.BYTES + parameters.length;
        socket.writeBytes(
                ByteBuffer.allocate(length)
                        .putInt(length)
                        .putInt(StartupHandshake.PROTOCOL_VERSION)
                        .put(parameters)
                        .array(),
                length);
        awaitReadyForQuery();
    }

    private void writeMessage(char type, String body) {
        byte[] bytes = body.getBytes(UTF_8);
        writer.beginMessage(type).writeBytes(bytes, 0, bytes.length);
        writer.endMessage();
    }

    private void awaitReadyForQuery() throws IOException {
        ClientMessage message;
        do {
            message = reader.readMessage(MessageReader.MAX_STARTUP_MESSAGE_BYTES);
            if (message.getType() == 'E') {
                throw new IOException(Stream.generate(message::readString)
                        .takeWhile(field -> !field.isEmpty())
                        .collect(Collectors.joining(" ")));
            }
        } while (message.getType() != 'Z');
    }
}
