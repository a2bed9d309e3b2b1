package gangway.rpc.codec;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A growing output buffer. */
public final class ByteWriter {
    private static final int INITIAL_CAPACITY = 256;
    private static final int MAX_VARINT_BYTES = 10;

    private static final int MIN_SHARED_BYTES = 512;

    /** Takes the buffer's contents whenever it is full. */
    private interface Sink {
        void writePart(byte[] bytes, int length);
    }

    private final boolean sharesArrays;
    private final List<ByteBuffer> finishedParts = new ArrayList<>();
    private @Nullable Sink sink;
    private int partOffset;
    private byte[] bytes;
    private int length;

    /** Creates a buffer whose first {@code reservedBytes} are left for the caller to fill. */
    public ByteWriter(int reservedBytes) {
        this(reservedBytes, false);
    }

    /** If {@code sharesArrays}, large byte arrays are referenced instead of copied, so only {@link #listParts} has the output. */
    public ByteWriter(int reservedBytes, boolean sharesArrays) {
        this.sharesArrays = sharesArrays;
        bytes = new byte[reservedBytes + INITIAL_CAPACITY];
        length = reservedBytes;
    }

    /** Runs {@code producer} twice, first to count its bytes, so that a large output exists only once. It must not grow between. */
    public static byte[] collectBytes(Consumer<ByteWriter> producer) {
        long[] byteCount = {0};
        streamBytes(producer, (_, partLength) -> byteCount[0] += partLength);
        ByteBuffer output = ByteBuffer.allocate(Math.toIntExact(byteCount[0]));
        streamBytes(producer, (part, partLength) -> output.put(part, 0, partLength));
        return output.hasRemaining() ? Arrays.copyOf(output.array(), output.position()) : output.array();
    }

    private static void streamBytes(Consumer<ByteWriter> producer, Sink sink) {
        ByteWriter writer = new ByteWriter(0);
        writer.sink = sink;
        producer.accept(writer);
        sink.writePart(writer.bytes, writer.length);
    }

    /** Returns the backing array, which is valid up to {@link #getLength}. */
    public byte[] getArray() {
        return bytes;
    }

    public int getLength() {
        return length;
    }

    /** Returns the output as consecutive buffers. */
    public List<ByteBuffer> listParts() {
        List<ByteBuffer> parts = new ArrayList<>(finishedParts.size() + 1);
        parts.addAll(finishedParts);
        parts.add(ByteBuffer.wrap(bytes, partOffset, length - partOffset));
        return parts;
    }

    public void writeByte(int value) {
        ensureCapacity(1);
        bytes[length++] = (byte) value;
    }

    public void writeFixedInt(int value) {
        ensureCapacity(Integer.BYTES);
        for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
            bytes[length++] = (byte) (value >>> shift);
        }
    }

    void writeDouble(double value) {
        long bits = Double.doubleToRawLongBits(value);
        writeFixedInt((int) bits);
        writeFixedInt((int) (bits >>> Integer.SIZE));
    }

    public void writeUnsigned(long value) {
        ensureCapacity(MAX_VARINT_BYTES);
        long remainingBits = value;
        while ((remainingBits & ~0x7FL) != 0) {
            bytes[length++] = (byte) (remainingBits | 0x80);
            remainingBits >>>= 7;
        }
        bytes[length++] = (byte) remainingBits;
    }

    void writeSigned(long value) {
        writeUnsigned((value << 1) ^ (value >> 63));
    }

    void writeLength(int elementCount) {
        writeUnsigned(elementCount + 1L);
    }

    void writeBytes(byte[] source) {
        writeLength(source.length);
        appendBytes(source);
    }

    /** Writes {@code source} without its length. */
    void appendBytes(byte[] source) {
        if (sharesArrays && source.length >= MIN_SHARED_BYTES) {
            finishedParts.add(ByteBuffer.wrap(bytes, partOffset, length - partOffset));
            finishedParts.add(ByteBuffer.wrap(source));
            partOffset = length;
            return;
        }
        ensureCapacity(source.length);
        System.arraycopy(source, 0, bytes, length, source.length);
        length += source.length;
    }

    /** Makes room for at least {@code additionalBytes}. */
    private void ensureCapacity(int additionalBytes) {
        if (sink != null && additionalBytes > bytes.length - length) {
            sink.writePart(bytes, length);
            length = 0;
        }
        if (additionalBytes > bytes.length - length) {
            int requiredCapacity = Math.addExact(length + INITIAL_CAPACITY, additionalBytes);
            bytes = Arrays.copyOf(bytes, Math.max(requiredCapacity, 2 * bytes.length));
        }
    }
}
