package gangway.transport;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into verified frames. It holds a buffer only while a frame is incomplete. */
final class FrameDecoder {
    /** Receives the decoded frames. */
    interface Sink {
        void onPayload(ByteBuffer payload) throws IOException;

        void onPing();
    }

    private static final int REUSED_BUFFER_BYTES = 512 << 10;

    /** A smaller frame gets its own buffer, so that many incomplete frames hold at most four times their size. */
    private static final int MIN_REUSE_BYTES = REUSED_BUFFER_BYTES / 4;

    private static final Queue<ByteBuffer> IDLE_BUFFERS = new ArrayBlockingQueue<>(8);

    private final Sink sink;
    private final ByteBuffer header = ByteBuffer.allocate(Frame.HEADER_BYTES);
    private @Nullable ByteBuffer partialPayload;

    /** The first frame is the handshake, so a client of another protocol cannot cause a large allocation. */
    private int maxPayloadBytes = Handshake.MAX_BYTES;

    FrameDecoder(Sink sink) {
        this.sink = sink;
    }

    /** Consumes all of {@code input}, which is a heap buffer smaller than {@link #REUSED_BUFFER_BYTES}. */
    void decodeFrames(ByteBuffer input) throws IOException {
        while (fillBuffer(header, input)) {
            int length = header.getInt(0);
            if (length == Frame.PING_LENGTH) {
                sink.onPing();
            } else if (length != Frame.PONG_LENGTH) {
                ByteBuffer payload = readPayload(length, input);
                if (payload == null) {
                    return;
                }
                if (Frame.computeChecksum(payload.array(), payload.arrayOffset(), length) != header.getInt(4)) {
                    throw new ProtocolException("checksum mismatch in a frame of " + length + " bytes");
                }
                maxPayloadBytes = Frame.MAX_PAYLOAD_BYTES;
                sink.onPayload(payload);
                if (payload.capacity() == REUSED_BUFFER_BYTES) {
                    var _ = IDLE_BUFFERS.offer(payload);
                }
            }
            header.clear();
        }
    }

    private @Nullable ByteBuffer readPayload(int length, ByteBuffer input) throws ProtocolException {
        if (length < 0 || length > maxPayloadBytes) {
            throw new ProtocolException("frame length %s is outside 0..%s".formatted(length, maxPayloadBytes));
        }
        if (partialPayload == null) {
            if (input.remaining() >= length) {
                ByteBuffer payload = input.slice(input.position(), length);
                input.position(input.position() + length);
                return payload;
            }
            partialPayload = allocatePayload(length);
        }
        if (!fillBuffer(partialPayload, input)) {
            return null;
        }
        ByteBuffer payload = partialPayload.flip();
        partialPayload = null;
        return payload;
    }

    private static ByteBuffer allocatePayload(int length) {
        if (length < MIN_REUSE_BYTES || length > REUSED_BUFFER_BYTES) {
            return ByteBuffer.allocate(length);
        }
        ByteBuffer buffer = IDLE_BUFFERS.poll();
        return (buffer == null ? ByteBuffer.allocate(REUSED_BUFFER_BYTES) : buffer.clear()).limit(length);
    }

    /** Copies as many bytes as fit, and returns whether {@code target} is full. */
    private static boolean fillBuffer(ByteBuffer target, ByteBuffer source) {
        int byteCount = Math.min(target.remaining(), source.remaining());
        target.put(source.array(), source.arrayOffset() + source.position(), byteCount);
        source.position(source.position() + byteCount);
        return !target.hasRemaining();
    }
}
