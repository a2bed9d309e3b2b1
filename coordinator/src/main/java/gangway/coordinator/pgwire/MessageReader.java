package gangway.coordinator.pgwire;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.state.SessionMemory;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Splits the client's stream into messages: a type byte, a 32-bit length that counts itself, and a body. The buffer
 * grows with the bytes that arrive, and to an announced length only if the session is charged for it.
 */
final class MessageReader {
    static final int MAX_MESSAGE_BYTES = 256 << 20;
    /** The limit before authentication. */
    static final int MAX_STARTUP_MESSAGE_BYTES = 10_000;

    private static final int IDLE_BUFFER_BYTES = 4096;
    private static final int STREAMING_BUFFER_BYTES = 256 << 10;

    /** Smaller messages and buffers are not counted, so that a team without memory can still free some. */
    private static final int MAX_UNCOUNTED_BYTES = 16 << 10;

    private final ClientSocket socket;
    private @Nullable SessionMemory memory;
    private SessionMemory.@Nullable Allocation messageAllocation;
    private SessionMemory.@Nullable Allocation bufferAllocation;
    private ByteBuffer buffer = allocateEmpty(IDLE_BUFFER_BYTES);
    private int oversizedBodyBytes;

    MessageReader(ClientSocket socket) {
        this.socket = socket;
    }

    /** Charges later messages to a session. The limits of the handshake bound those that precede it. */
    void setMemory(SessionMemory sessionMemory) {
        memory = sessionMemory;
        bufferAllocation = sessionMemory.openAllocation();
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
        if (messageAllocation != null) {
            if (!tryKeepCapacity(buffer.capacity())) {
                trimBuffer();
            }
            messageAllocation.close();
            messageAllocation = null;
        }
    }

    /** Returns whether a message was refused for its length, so that the client may still be sending it. */
    boolean hasOversizedMessage() {
        return oversizedBodyBytes > 0;
    }

    /** Discards the body of the refused message, and calls {@code onProgress} before each read. */
    void discardOversizedMessage(Runnable onProgress) {
        byte[] discardedBytes = new byte[MAX_UNCOUNTED_BYTES];
        for (int remainingCount = oversizedBodyBytes - buffer.remaining(); remainingCount > 0; ) {
            onProgress.run();
            remainingCount -= socket.readBytes(discardedBytes, 0, discardedBytes.length);
        }
    }

    /** Discards all input, and throws {@link ClientDisconnectedException} at its end. */
    void discardInput() {
        byte[] discardedBytes = new byte[MAX_UNCOUNTED_BYTES];
        while (true) {
            socket.readBytes(discardedBytes, 0, discardedBytes.length);
        }
    }

    boolean hasBufferedBytes() {
        return buffer.hasRemaining();
    }

    /** Frees a grown buffer, so that idle connections use little memory. */
    void shrinkBuffer() {
        if (buffer.capacity() > IDLE_BUFFER_BYTES && !buffer.hasRemaining()) {
            trimBuffer();
        }
    }

    private void trimBuffer() {
        buffer = ByteBuffer.allocate(Math.max(IDLE_BUFFER_BYTES, buffer.remaining()))
                .put(buffer)
                .flip();
        if (bufferAllocation != null) {
            bufferAllocation.close();
        }
    }

    /** A buffer that is larger than its message only saves reads, so it gets only idle memory. */
    private boolean tryKeepCapacity(int capacity) {
        return capacity <= MAX_UNCOUNTED_BYTES
                || (capacity <= STREAMING_BUFFER_BYTES
                        && bufferAllocation != null
                        && bufferAllocation.tryGrow(capacity));
    }

    private ClientMessage readBody(char type, int maxBytes) {
        fillBuffer(Integer.BYTES);
        int length = buffer.getInt();
        if (length < Integer.BYTES || length > maxBytes) {
            oversizedBodyBytes = length > maxBytes ? length - Integer.BYTES : 0;
            throw new FatalException(
                    SqlState.PROTOCOL_VIOLATION,
                    "invalid message length %s: it must be between 4 and %s bytes".formatted(length, maxBytes));
        }
        int bodyLength = length - Integer.BYTES;
        if (bodyLength > MAX_UNCOUNTED_BYTES && memory != null) {
            reserveMessage(bodyLength);
        }
        fillBuffer(bodyLength);
        ClientMessage message = new ClientMessage(type, buffer.slice(buffer.position(), bodyLength));
        buffer.position(buffer.position() + bodyLength);
        return message;
    }

    private void reserveMessage(int bodyLength) {
        try {
            messageAllocation = requireNonNull(memory).openMessageAllocation().awaitResize(bodyLength);
        } catch (SqlException exception) {
            // A client reads the error only after it has sent the whole message.
            skipBytes(bodyLength);
            throw exception;
        }
        // The message is paid for, so its buffer need not grow in steps.
        if (buffer.capacity() < bodyLength) {
            buffer = ByteBuffer.allocate(bodyLength).put(buffer).flip();
        }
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
            if (isFull && (buffer.capacity() < byteCount || tryKeepCapacity(buffer.capacity() * 2))) {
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
