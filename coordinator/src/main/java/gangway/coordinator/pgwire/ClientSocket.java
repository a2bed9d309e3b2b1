package gangway.coordinator.pgwire;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.util.concurrent.Uninterruptibles;
import gangway.coordinator.cluster.TeamCarriers;
import gangway.coordinator.security.CipherSuites;
import gangway.coordinator.state.SessionMemory;
import gangway.transport.TcpSendQueue;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * A client's byte stream, with or without TLS.
 *
 * <p>A disconnect is visible only to a read, and the connection's thread does not read while a statement runs. Another
 * thread therefore {@linkplain #startReadAhead reads ahead}, and keeps what it receives for the connection's thread.
 */
final class ClientSocket implements MessageWriter.Output {
    private static final int MIN_READ_AHEAD_BYTES = 512;
    private static final int MAX_READ_AHEAD_BYTES = 16 << 20;
    private static final long READ_AHEAD_GROWTH_FACTOR = 64;
    private static final Duration DELIVERY_POLL_INTERVAL = Duration.ofMillis(50);

    // With the kernel's defaults, a client whose machine is lost keeps its session and ticket for over two hours.
    private static final int KEEP_ALIVE_IDLE_SECONDS = 60;
    private static final int KEEP_ALIVE_INTERVAL_SECONDS = 30;
    private static final int KEEP_ALIVE_PROBE_COUNT = 8;

    private final Socket tcpSocket;
    private final Queue<ByteBuffer> readAheadChunks = new ArrayDeque<>(0);
    private InputStream input;
    private OutputStream output;
    private @Nullable SSLSocket tlsSocket;
    private SessionMemory.@Nullable Allocation readAheadAllocation;
    private boolean isReading;

    ClientSocket(Socket tcpSocket) throws IOException {
        this.tcpSocket = tcpSocket;
        tcpSocket.setTcpNoDelay(true);
        tcpSocket.setKeepAlive(true);
        tcpSocket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEP_ALIVE_IDLE_SECONDS);
        tcpSocket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEP_ALIVE_INTERVAL_SECONDS);
        tcpSocket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, KEEP_ALIVE_PROBE_COUNT);
        input = tcpSocket.getInputStream();
        output = tcpSocket.getOutputStream();
    }

    void startTls(SSLContext sslContext) {
        try {
            tlsSocket = (SSLSocket) sslContext.getSocketFactory().createSocket(tcpSocket, null, true);
            tlsSocket.setEnabledCipherSuites(CipherSuites.listNames());
            input = tlsSocket.getInputStream();
            output = tlsSocket.getOutputStream();
        } catch (IOException exception) {
            throw new ClientDisconnectedException(exception);
        }
    }

    boolean isEncrypted() {
        return tlsSocket != null;
    }

    InetAddress getClientAddress() {
        return tcpSocket.getInetAddress();
    }

    /** Returns the certificate of an encrypted connection. */
    X509Certificate getServerCertificate() {
        return (X509Certificate) requireNonNull(tlsSocket).getSession().getLocalCertificates()[0];
    }

    /** Blocks until at least one byte is available, and returns the number of bytes read. */
    int readBytes(byte[] target, int offset, int maxLength) {
        try {
            return TeamCarriers.callBlocking(() -> {
                int length = takeReadAheadBytes(target, offset, maxLength);
                if (length > 0) {
                    return length;
                }
                try {
                    return readFromSocket(target, offset, maxLength);
                } finally {
                    endRead();
                }
            });
        } catch (IOException exception) {
            throw new ClientDisconnectedException(exception);
        }
    }

    /** Returns the number of bytes copied, or 0 if there are none and the caller now has the right to read. */
    private synchronized int takeReadAheadBytes(byte[] target, int offset, int maxLength) throws IOException {
        while (isReading && readAheadChunks.isEmpty()) {
            try {
                wait();
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
                throw new IOException(exception);
            }
        }
        ByteBuffer chunk = readAheadChunks.peek();
        if (chunk == null) {
            isReading = true;
            return 0;
        }
        int length = Math.min(maxLength, chunk.remaining());
        chunk.get(target, offset, length);
        if (!chunk.hasRemaining()) {
            readAheadChunks.remove();
        }
        if (readAheadChunks.isEmpty() && readAheadAllocation != null) {
            readAheadAllocation.close();
        }
        return length;
    }

    private synchronized void endRead() {
        isReading = false;
        notifyAll();
    }

    /**
     * Starts one read on a new thread, unless a read is in progress or {@code memory} has no room for more chunks. It calls
     * {@code onDisconnect} if it fails.
     */
    synchronized void startReadAhead(SessionMemory memory, Runnable onDisconnect) {
        int chunkBytes = readAheadChunks.stream().mapToInt(ByteBuffer::capacity).sum();
        if (isReading || chunkBytes >= MAX_READ_AHEAD_BYTES) {
            return;
        }
        int maxLength =
                Math.clamp(READ_AHEAD_GROWTH_FACTOR * chunkBytes, MIN_READ_AHEAD_BYTES, MAX_READ_AHEAD_BYTES / 4);
        if (chunkBytes > 0) {
            readAheadAllocation = requireNonNullElseGet(readAheadAllocation, memory::openAllocation);
            if (!readAheadAllocation.tryGrow((long) chunkBytes + maxLength)) {
                return;
            }
        }
        isReading = true;
        Thread.startVirtualThread(() -> readAhead(maxLength, onDisconnect));
    }

    private void readAhead(int maxLength, Runnable onDisconnect) {
        try {
            byte[] chunk = new byte[Math.clamp(input.available(), MIN_READ_AHEAD_BYTES, maxLength)];
            int length = readFromSocket(chunk, 0, chunk.length);
            synchronized (this) {
                readAheadChunks.add(ByteBuffer.wrap(chunk, 0, length));
            }
        } catch (IOException _) {
            onDisconnect.run();
        } finally {
            endRead();
        }
    }

    private int readFromSocket(byte[] target, int offset, int maxLength) throws IOException {
        int length = input.read(target, offset, maxLength);
        if (length < 0) {
            throw new EOFException("end of the client's stream");
        }
        return length;
    }

    @Override
    public void writeBytes(byte[] source, int length) {
        try {
            TeamCarriers.runBlocking(() -> output.write(source, 0, length));
        } catch (IOException exception) {
            throw new ClientDisconnectedException(exception);
        }
    }

    /** Sends TLS's {@code close_notify}, without which libpq reports a cancel request as failed. It may block. */
    void closeOutput() {
        try {
            requireNonNullElse(tlsSocket, tcpSocket).shutdownOutput();
        } catch (IOException exception) {
            throw new ClientDisconnectedException(exception);
        }
    }

    /**
     * Returns when the client's machine has all written bytes, or the connection has ended. After the output is closed, any input
     * resets the connection and discards the rest.
     */
    void awaitDelivery() {
        while (TcpSendQueue.hasUndeliveredBytes(tcpSocket.getChannel())) {
            Uninterruptibles.sleepUninterruptibly(DELIVERY_POLL_INTERVAL);
        }
    }

    /** Makes reads fail, from any thread. Writes still work. */
    void closeInput() {
        try {
            tcpSocket.shutdownInput();
        } catch (IOException _) {
            // The socket is already closed.
        }
    }

    /** Makes reads and writes fail, from any thread. */
    void close() {
        try {
            tcpSocket.close();
        } catch (IOException _) {
            // The descriptor is released even if closing reports an error.
        }
    }
}
