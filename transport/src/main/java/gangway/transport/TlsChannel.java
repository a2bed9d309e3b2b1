package gangway.transport;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/**
 * TLS 1.3 on a socket, with a certificate from each side. Host names are not checked: the cluster's authority signs
 * only node certificates. One thread may read while another writes.
 */
final class TlsChannel implements ByteChannel {
    /** Limits the handshakes that compute at once, so that hundreds of them do not occupy every carrier thread. */
    private static final Semaphore HANDSHAKE_PERMITS =
            new Semaphore(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));

    /** The records per system call, once a connection has carried bulk data. Others keep buffers of one record. */
    private static final int BULK_RECORD_COUNT = 6;

    private final SocketChannel socket;
    private final SSLEngine engine;
    private final int recordBytes;
    private ByteBuffer inboundRecords;
    private ByteBuffer outboundRecords;

    /** The number of plaintext bytes in {@code outboundRecords}. They count as written once all records are sent. */
    private int pendingPlaintextBytes;

    private TlsChannel(SocketChannel socket, SSLEngine engine) {
        this.socket = socket;
        this.engine = engine;
        recordBytes = engine.getSession().getPacketBufferSize();
        inboundRecords = ByteBuffer.allocate(recordBytes);
        outboundRecords = ByteBuffer.allocate(recordBytes).limit(0);
    }

    /** Performs the handshake on a blocking socket, which may be made non-blocking afterwards. */
    static TlsChannel performHandshake(SocketChannel socket, SSLContext context, boolean isClient) throws IOException {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(isClient);
        engine.setNeedClientAuth(true);
        SSLParameters parameters = engine.getSSLParameters();
        // By default a client generates a key for each of two groups.
        parameters.setNamedGroups(new String[] {"x25519"});
        engine.setSSLParameters(parameters);
        engine.setEnabledProtocols(new String[] {"TLSv1.3"});
        runWithPermit(engine::beginHandshake);
        TlsChannel channel = new TlsChannel(socket, engine);
        ByteBuffer unusedPlaintext = ByteBuffer.allocate(engine.getSession().getApplicationBufferSize());
        while (engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
            switch (engine.getHandshakeStatus()) {
                case NEED_TASK -> runWithPermit(engine.getDelegatedTask()::run);
                case NEED_WRAP -> {
                    channel.encryptRecords(ByteBuffer.allocate(0));
                    socket.write(channel.outboundRecords);
                }
                default -> {
                    if (!channel.decryptRecord(unusedPlaintext) && socket.read(channel.inboundRecords) < 0) {
                        throw new SSLException("the peer closed the connection during the TLS handshake");
                    }
                }
            }
        }
        return channel;
    }

    private interface HandshakeStep {
        void runStep() throws SSLException;
    }

    private static void runWithPermit(HandshakeStep step) throws SSLException {
        HANDSHAKE_PERMITS.acquireUninterruptibly();
        try {
            step.runStep();
        } finally {
            HANDSHAKE_PERMITS.release();
        }
    }

    /** Decrypts all complete records, so {@code target} must have room for {@link #BULK_RECORD_COUNT} of them. */
    @Override
    public int read(ByteBuffer target) throws IOException {
        int startPosition = target.position();
        boolean isEndOfStream = socket.read(inboundRecords) < 0;
        if (!inboundRecords.hasRemaining() && inboundRecords.capacity() == recordBytes) {
            inboundRecords =
                    ByteBuffer.allocate(BULK_RECORD_COUNT * recordBytes).put(inboundRecords.flip());
        }
        while (decryptRecord(target)) {
            isEndOfStream = false;
        }
        return isEndOfStream ? -1 : target.position() - startPosition;
    }

    /** After a partial write, the next call must start with the bytes that remained in {@code source}. */
    @Override
    public int write(ByteBuffer source) throws IOException {
        int startPosition = source.position();
        while (source.hasRemaining()) {
            if (!outboundRecords.hasRemaining()) {
                encryptRecords(source.duplicate());
            }
            socket.write(outboundRecords);
            if (outboundRecords.hasRemaining()) {
                break;
            }
            source.position(source.position() + pendingPlaintextBytes);
        }
        return source.position() - startPosition;
    }

    private void encryptRecords(ByteBuffer plaintext) throws IOException {
        if (plaintext.remaining() > recordBytes && outboundRecords.capacity() == recordBytes) {
            outboundRecords = ByteBuffer.allocate(BULK_RECORD_COUNT * recordBytes);
        }
        outboundRecords.clear();
        pendingPlaintextBytes = 0;
        do {
            pendingPlaintextBytes +=
                    verifyResult(engine.wrap(plaintext, outboundRecords)).bytesConsumed();
        } while (plaintext.hasRemaining() && outboundRecords.remaining() >= recordBytes);
        outboundRecords.flip();
    }

    /** Returns false if no complete record has arrived. */
    private boolean decryptRecord(ByteBuffer target) throws IOException {
        SSLEngineResult result = verifyResult(engine.unwrap(inboundRecords.flip(), target));
        inboundRecords.compact();
        return result.bytesConsumed() > 0;
    }

    private static SSLEngineResult verifyResult(SSLEngineResult result) throws IOException {
        return switch (result.getStatus()) {
            case OK, BUFFER_UNDERFLOW -> result;
            case CLOSED -> throw new EOFException("the TLS session is closed");
            case BUFFER_OVERFLOW -> throw new SSLException("a TLS record exceeds the maximum size");
        };
    }

    @Override
    public boolean isOpen() {
        return socket.isOpen();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
