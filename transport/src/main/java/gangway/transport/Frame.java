package gangway.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * An immutable encoded frame, which may be sent to any number of peers.
 *
 * <pre>
 * int32 payload length | int32 CRC-32C of the payload | payload
 * </pre>
 *
 * A negative length denotes a liveness probe or its reply, neither of which has a payload.
 */
public final class Frame {
    public static final int HEADER_BYTES = 8;
    public static final int MAX_PAYLOAD_BYTES = 256 << 20;

    static final int PING_LENGTH = -1;
    static final int PONG_LENGTH = -2;
    static final Frame PING = createProbe(PING_LENGTH);
    static final Frame PONG = createProbe(PONG_LENGTH);

    private final List<ByteBuffer> parts;

    private Frame(List<ByteBuffer> parts) {
        this.parts = parts;
    }

    /** Takes ownership of {@code parts}, which hold the payload after {@link #HEADER_BYTES} of the first one. */
    public static Frame wrap(List<ByteBuffer> parts) {
        CRC32C checksum = new CRC32C();
        long payloadLength = 0;
        for (int index = 0; index < parts.size(); index++) {
            ByteBuffer part = parts.get(index).duplicate();
            part.position(part.position() + (index == 0 ? HEADER_BYTES : 0));
            payloadLength += part.remaining();
            checksum.update(part);
        }
        checkArgument(
                payloadLength <= MAX_PAYLOAD_BYTES,
                "message of %s bytes exceeds the limit of %s bytes",
                payloadLength,
                MAX_PAYLOAD_BYTES);
        parts.getFirst().duplicate().putInt((int) payloadLength).putInt((int) checksum.getValue());
        return new Frame(parts);
    }

    public static Frame copyOf(byte[] payload) {
        byte[] bytes = new byte[HEADER_BYTES + payload.length];
        System.arraycopy(payload, 0, bytes, HEADER_BYTES, payload.length);
        return wrap(List.of(ByteBuffer.wrap(bytes)));
    }

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    private static Frame createProbe(int lengthField) {
        return new Frame(List.of(ByteBuffer.allocate(HEADER_BYTES).putInt(0, lengthField)));
    }

    /** Returns the frame as consecutive buffers with their own positions. */
    List<ByteBuffer> listParts() {
        return Lists.transform(parts, ByteBuffer::duplicate);
    }
}
