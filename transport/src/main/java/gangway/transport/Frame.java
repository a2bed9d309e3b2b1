package gangway.transport;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;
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

    private final byte[] bytes;
    private final int length;

    private Frame(byte[] bytes, int length) {
        this.bytes = bytes;
        this.length = length;
    }

    /** Takes ownership of {@code bytes}, which holds the payload from {@link #HEADER_BYTES} up to {@code length}. */
    public static Frame wrap(byte[] bytes, int length) {
        int payloadLength = length - HEADER_BYTES;
        checkArgument(
                payloadLength <= MAX_PAYLOAD_BYTES,
                "message of %s bytes exceeds the limit of %s bytes",
                payloadLength,
                MAX_PAYLOAD_BYTES);
        ByteBuffer.wrap(bytes).putInt(payloadLength).putInt(computeChecksum(bytes, HEADER_BYTES, payloadLength));
        return new Frame(bytes, length);
    }

    public static Frame copyOf(byte[] payload) {
        byte[] bytes = new byte[HEADER_BYTES + payload.length];
        System.arraycopy(payload, 0, bytes, HEADER_BYTES, payload.length);
        return wrap(bytes, bytes.length);
    }

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    private static Frame createProbe(int lengthField) {
        return new Frame(ByteBuffer.allocate(HEADER_BYTES).putInt(lengthField).array(), HEADER_BYTES);
    }

    ByteBuffer toBuffer() {
        return ByteBuffer.wrap(bytes, 0, length);
    }
}
