package gangway.tests.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** A client that sends protocol messages byte by byte, including those that no driver would send. */
final class WireClient implements AutoCloseable {
    static final int PROTOCOL_VERSION = 3 << 16;

    private static final int SSL_REQUEST = 80877103;
    private static final int TIMEOUT_MILLIS = 60_000;
    private static final Pattern ERROR_STATE = Pattern.compile("\0C(\\w{5})\0");

    private Socket socket;
    private DataInputStream input;
    private byte[] backendKey;
    private byte[] lastRow = {};

    WireClient(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(TIMEOUT_MILLIS);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    static WireClient openSession(int port, String user) throws IOException {
        WireClient client = new WireClient(port);
        client.sendStartup(PROTOCOL_VERSION, "user", user, "");
        assertThat(client.readReplies()).endsWith("Z:I");
        return client;
    }

    /** Sends an SSLRequest, and returns the socket before its handshake. */
    SSLSocket startTls(SSLContext sslContext) throws IOException {
        sendStartup(SSL_REQUEST);
        assertThat(input.read()).isEqualTo('S');
        SSLSocket tlsSocket =
                (SSLSocket) sslContext.getSocketFactory().createSocket(socket, "localhost", socket.getPort(), true);
        socket = tlsSocket;
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        return tlsSocket;
    }

    /** Reads an authentication request, and returns what follows its code. */
    String readAuthenticationData() throws IOException {
        assertThat(input.read()).isEqualTo('R');
        int length = input.readInt();
        input.readInt();
        return new String(input.readNBytes(length - 2 * Integer.BYTES), UTF_8);
    }

    /** Returns the process id and the secret key. */
    byte[] getBackendKey() {
        return backendKey;
    }

    void sendStartup(Object... fields) throws IOException {
        byte[] body = encodeFields(fields);
        sendFields(body.length + Integer.BYTES, body);
    }

    void sendMessage(char type, Object... fields) throws IOException {
        sendFields(encodeMessage(type, fields));
    }

    void sendFields(Object... fields) throws IOException {
        socket.getOutputStream().write(encodeFields(fields));
    }

    void closeOutput() throws IOException {
        socket.shutdownOutput();
    }

    static byte[] encodeMessage(char type, Object... fields) throws IOException {
        byte[] body = encodeFields(fields);
        return encodeFields(type, body.length + Integer.BYTES, body);
    }

    static byte[] encodeFields(Object... fields) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream output = new DataOutputStream(bytes);
        for (Object field : fields) {
            switch (field) {
                case String text -> output.write((text + "\0").getBytes(UTF_8));
                case Integer number -> output.writeInt(number);
                case Short number -> output.writeShort(number);
                case Character character -> output.writeByte(character);
                default -> output.write((byte[]) field);
            }
        }
        return bytes.toByteArray();
    }

    /** Reads until the server awaits input or disconnects. A reply is its type, then its SQLSTATE, tag or status. */
    List<String> readReplies() throws IOException {
        List<String> replies = new ArrayList<>();
        for (int type = input.read(); type >= 0; type = input.read()) {
            byte[] body = input.readNBytes(input.readInt() - Integer.BYTES);
            String text = new String(body, UTF_8);
            if (type == 'K') {
                backendKey = body;
            }
            if (type == 'D') {
                lastRow = body;
            }
            replies.add((char) type
                    + switch (type) {
                        case 'E' ->
                            ":"
                                    + ERROR_STATE
                                            .matcher(text)
                                            .results()
                                            .findFirst()
                                            .orElseThrow()
                                            .group(1);
                        case 'C', 'Z' -> ":" + text.trim();
                        default -> "";
                    });
            if (type == 'Z' || type == 'G') {
                break;
            }
        }
        return replies;
    }

    /** Returns whether the server has closed its output after the replies that have arrived, which stay unread. */
    boolean hasEndOfStream() throws IOException {
        input.mark(1 << 16);
        socket.setSoTimeout(100);
        try {
            input.readAllBytes();
            return true;
        } catch (SocketTimeoutException _) {
            return false;
        } finally {
            socket.setSoTimeout(TIMEOUT_MILLIS);
            input.reset();
        }
    }

    /** Returns the text of the latest row, which has one column. */
    String getLastValue() {
        int offset = Short.BYTES + Integer.BYTES;
        return new String(lastRow, offset, lastRow.length - offset, UTF_8);
    }

    /** Returns once the server has sent something, which stays unread. */
    void awaitReply() throws IOException {
        input.mark(1);
        assertThat(input.read()).isNotNegative();
        input.reset();
    }

    List<String> runQuery(String sql) throws IOException {
        sendMessage('Q', sql);
        return readReplies();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
