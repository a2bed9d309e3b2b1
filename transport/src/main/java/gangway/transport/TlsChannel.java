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

    private final SocketChannel socket;
    private final SSLEngine engine;
    private final ByteBuffer inboundRecords;
    private final ByteBuffer outboundRecord;

    /** The number of plaintext bytes in {@code outboundRecord}. They count as written once it is sent completely. */
    private int pendingPlaintextBytes;

    private TlsChannel(SocketChannel socket, SSLEngine engine) {
        this.socket = socket;
        this.engine = engine;
        inboundRecords = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        outboundRecord = ByteBuffer.allocate(inboundRecords.capacity()).limit(0);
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
                    channel.encryptRecord(ByteBuffer.allocate(0));
                    socket.write(channel.outboundRecord);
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

    /** Decrypts all complete records, so {@code target} must have room for more than one TLS record. */
    @Override
    public int read(ByteBuffer target) throws IOException {
        int startPosition = target.position();
        boolean isEndOfStream = socket.read(inboundRecords) < 0;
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
            if (!outboundRecord.hasRemaining()) {
                encryptRecord(source.duplicate());
            }
            socket.write(outboundRecord);
            if (outboundRecord.hasRemaining()) {
                break;
            }
            source.position(source.position() + pendingPlaintextBytes);
        }
        return source.position() - startPosition;
    }

    private void encryptRecord(ByteBuffer plaintext) throws IOException {
        pendingPlaintextBytes =
                verifyResult(engine.wrap(plaintext, outboundRecord.clear())).bytesConsumed();
        outboundRecord.flip();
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
