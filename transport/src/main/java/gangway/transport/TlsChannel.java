package gangway.transport;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.SocketChannel;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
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

    private static final int MAX_READ_BYTES = 128 << 10;

    /** The bytes of one system call, and one more record, for which the engine demands room even while it is incomplete. */
    static final int BULK_BUFFER_BYTES = 160 << 10;

    /** Idle buffers, which stay in the CPU cache. A connection itself keeps only an incomplete record or an unfinished write. */
    private static final Deque<ByteBuffer> BULK_BUFFERS = new ConcurrentLinkedDeque<>();

    private static final ByteBuffer NO_RECORDS = ByteBuffer.allocate(0);

    private final SocketChannel socket;
    private final SSLEngine engine;
    private final int recordBytes;

    /** The received bytes that are not yet decrypted. They fit in one record. */
    private ByteBuffer inboundRecords = NO_RECORDS;

    private ByteBuffer unsentRecords = NO_RECORDS;

    /** The number of plaintext bytes in the latest records. They count as written once all records are sent. */
    private int pendingPlaintextBytes;

    private TlsChannel(SocketChannel socket, SSLEngine engine) {
        this.socket = socket;
        this.engine = engine;
        recordBytes = engine.getSession().getPacketBufferSize();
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
        ByteBuffer receivedRecords = ByteBuffer.allocate(channel.recordBytes);
        while (engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
            switch (engine.getHandshakeStatus()) {
                case NEED_TASK -> runWithPermit(engine.getDelegatedTask()::run);
                case NEED_WRAP -> channel.writeNewRecords(NO_RECORDS);
                default -> {
                    boolean hasRecord = channel.decryptRecord(receivedRecords.flip(), unusedPlaintext);
                    receivedRecords.compact();
                    if (!hasRecord && socket.read(receivedRecords) < 0) {
                        throw new SSLException("the peer closed the connection during the TLS handshake");
                    }
                }
            }
        }
        channel.inboundRecords = copyRemainingBytes(receivedRecords.flip());
        return channel;
    }

    static boolean hasHandshakeBacklog() {
        return HANDSHAKE_PERMITS.hasQueuedThreads();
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

    /** Decrypts all complete records, so {@code target} must have room for {@link #BULK_BUFFER_BYTES}. */
    @Override
    public int read(ByteBuffer target) throws IOException {
        int startPosition = target.position();
        ByteBuffer records = borrowBuffer().limit(MAX_READ_BYTES).put(inboundRecords);
        try {
            boolean isEndOfStream = socket.read(records) < 0;
            records.flip();
            while (records.hasRemaining() && decryptRecord(records, target)) {
                isEndOfStream = false;
            }
            inboundRecords = copyRemainingBytes(records);
            return isEndOfStream ? -1 : target.position() - startPosition;
        } finally {
            BULK_BUFFERS.addFirst(records);
        }
    }

    /** After a partial write, the next call must start with the bytes that remained in {@code source}. */
    @Override
    public int write(ByteBuffer source) throws IOException {
        int startPosition = source.position();
        while (source.hasRemaining()) {
            if (unsentRecords.hasRemaining()) {
                socket.write(unsentRecords);
            } else {
                writeNewRecords(source.duplicate());
            }
            if (unsentRecords.hasRemaining()) {
                break;
            }
            unsentRecords = NO_RECORDS;
            source.position(source.position() + pendingPlaintextBytes);
        }
        return source.position() - startPosition;
    }

    private void writeNewRecords(ByteBuffer plaintext) throws IOException {
        ByteBuffer records = borrowBuffer();
        try {
            socket.write(encryptRecords(plaintext, records));
            unsentRecords = copyRemainingBytes(records);
        } finally {
            BULK_BUFFERS.addFirst(records);
        }
    }

    private static ByteBuffer copyRemainingBytes(ByteBuffer records) {
        return records.hasRemaining()
                ? ByteBuffer.allocate(records.remaining()).put(records).flip()
                : NO_RECORDS;
    }

    private static ByteBuffer borrowBuffer() {
        ByteBuffer buffer = BULK_BUFFERS.pollFirst();
        return buffer == null ? ByteBuffer.allocate(BULK_BUFFER_BYTES) : buffer.clear();
    }

    /** Returns {@code records}, ready to be written. The consecutive records of a handshake thus share a packet. */
    private ByteBuffer encryptRecords(ByteBuffer plaintext, ByteBuffer records) throws IOException {
        records.clear();
        pendingPlaintextBytes = 0;
        SSLEngineResult result;
        do {
            result = verifyResult(engine.wrap(plaintext, records));
            pendingPlaintextBytes += result.bytesConsumed();
        } while ((plaintext.hasRemaining() || result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP)
                && records.remaining() >= recordBytes);
        return records.flip();
    }

    /** Returns false if no complete record has arrived. */
    private boolean decryptRecord(ByteBuffer records, ByteBuffer target) throws IOException {
        return verifyResult(engine.unwrap(records, target)).bytesConsumed() > 0;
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
