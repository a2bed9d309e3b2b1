package gangway.coordinator.pgwire;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.rpc.query.ByteQuota;
import java.nio.ByteBuffer;

/**
 * Splits the client's stream into messages: a type byte, a 32-bit length that counts itself, and a body. The buffer
 * grows with the bytes that arrive, never with a length that the client merely announces.
 */
final class MessageReader {
    static final int MAX_MESSAGE_BYTES = 256 << 20;
    /** The limit before authentication. */
    static final int MAX_STARTUP_MESSAGE_BYTES = 10_000;

    private static final int IDLE_BUFFER_BYTES = 4096;
    private static final int STREAMING_BUFFER_BYTES = 256 << 10;

    /** Smaller messages, such as those of a {@code COPY}, do not count against the quota. */
    private static final int LARGE_MESSAGE_BYTES = 4 << 20;

    /** A statement is copied several times while it is decoded, split and parsed. */
    private static final int HEAP_BYTES_PER_MESSAGE_BYTE = 8;

    private final ClientSocket socket;
    private final ByteQuota largeMessageQuota;
    private int reservedBytes;
    private ByteBuffer buffer = allocateEmpty(IDLE_BUFFER_BYTES);

    MessageReader(ClientSocket socket, ByteQuota largeMessageQuota) {
        this.socket = socket;
        this.largeMessageQuota = largeMessageQuota;
    }

    /** Returns the quota that the large messages of all connections share. */
    static ByteQuota createLargeMessageQuota() {
        return new ByteQuota(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_MESSAGE_BYTE);
    }

    /** Reads the first message of a connection, which has no type byte. */
    ClientMessage readStartupMessage() {
        return readBody('\0', MAX_STARTUP_MESSAGE_BYTES);
    }

    /** Reads a message, which is valid until the next read. */
    ClientMessage readMessage(int maxBytes) {
        releaseMessage();
        fillBuffer(1);
        return readBody((char) Byte.toUnsignedInt(buffer.get()), maxBytes);
    }

    /** Returns the last message's share of the quota. */
    void releaseMessage() {
        if (reservedBytes > 0) {
            shrinkBuffer();
            largeMessageQuota.release(reservedBytes);
            reservedBytes = 0;
        }
    }

    boolean hasBufferedBytes() {
        return buffer.hasRemaining();
    }

    /** Frees a grown buffer, so that idle connections use little memory. */
    void shrinkBuffer() {
        if (buffer.capacity() > IDLE_BUFFER_BYTES && !buffer.hasRemaining()) {
            buffer = allocateEmpty(IDLE_BUFFER_BYTES);
        }
    }

    private ClientMessage readBody(char type, int maxBytes) {
        fillBuffer(Integer.BYTES);
        int length = buffer.getInt();
        if (length < Integer.BYTES || length > maxBytes) {
            throw new FatalException(
                    SqlState.PROTOCOL_VIOLATION,
                    "invalid message length %s: it must be between 4 and %s bytes".formatted(length, maxBytes));
        }
        int bodyLength = length - Integer.BYTES;
        if (bodyLength >= LARGE_MESSAGE_BYTES) {
            reserveMessage(bodyLength);
        }
        fillBuffer(bodyLength);
        ClientMessage message = new ClientMessage(type, buffer.slice(buffer.position(), bodyLength));
        buffer.position(buffer.position() + bodyLength);
        return message;
    }

    private void reserveMessage(int bodyLength) {
        if (!largeMessageQuota.tryReserve(bodyLength)) {
            // A client reads the error only after it has sent the whole message.
            skipBytes(bodyLength);
            throw new SqlException(
                    SqlState.OUT_OF_MEMORY,
                    "message of %s bytes exceeds what is free of the %s bytes for large messages"
                            .formatted(bodyLength, largeMessageQuota.getLimitBytes()),
                    "Send fewer large statements at once, use COPY, or increase the coordinator's heap.");
        }
        reservedBytes = bodyLength;
    }

    private void skipBytes(int byteCount) {
        for (int remainingCount = byteCount; remainingCount > 0; ) {
            fillBuffer(1);
            int skippedCount = Math.min(remainingCount, buffer.remaining());
            buffer.position(buffer.position() + skippedCount);
            remainingCount -= skippedCount;
        }
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer is never a slice.
    private void fillBuffer(int byteCount) {
        while (buffer.remaining() < byteCount) {
            boolean isFull = buffer.limit() == buffer.capacity();
            if (isFull && buffer.capacity() < Math.max(byteCount, STREAMING_BUFFER_BYTES)) {
                buffer = ByteBuffer.allocate(buffer.capacity() * 2).put(buffer).flip();
            } else if (buffer.position() > 0) {
                buffer.compact().flip();
            }
            int limit = buffer.limit();
            buffer.limit(limit + socket.readBytes(buffer.array(), limit, buffer.capacity() - limit));
        }
    }

    private static ByteBuffer allocateEmpty(int capacity) {
        return ByteBuffer.allocate(capacity).flip();
    }
}
