package gangway.rpc.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Reads what a {@link ByteWriter} wrote. Reading past the end throws {@link CodecException}. */
public final class ByteReader {
    private final byte[] bytes;
    private final int limit;
    private int position;

    public ByteReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        position = offset;
        limit = offset + length;
    }

    int getRemainingBytes() {
        return limit - position;
    }

    public int readByte() {
        if (position == limit) {
            throw new CodecException("the input is truncated");
        }
        return bytes[position++] & 0xFF;
    }

    /** Consumes the next byte only if it is the zero that encodes null. */
    boolean skipNull() {
        if (readByte() == 0) {
            return true;
        }
        position--;
        return false;
    }

    public int readFixedInt() {
        return readByte() | readByte() << 8 | readByte() << 16 | readByte() << 24;
    }

    double readDouble() {
        return Double.longBitsToDouble(Integer.toUnsignedLong(readFixedInt()) | (long) readFixedInt() << Integer.SIZE);
    }

    public long readUnsigned() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int nextByte = readByte();
            value |= (nextByte & 0x7FL) << shift;
            if (nextByte < 0x80) {
                return value;
            }
        }
        throw new CodecException("a varint exceeds 64 bits");
    }

    public long readSigned() {
        long zigzag = readUnsigned();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    /** Reads an element count. Every element takes at least one byte, which bounds allocation by the input size. */
    int readLength() {
        long length = readUnsigned() - 1;
        if (length < 0 || length > getRemainingBytes()) {
            throw new CodecException("length %s is outside 0..%s".formatted(length, getRemainingBytes()));
        }
        return (int) length;
    }

    byte[] readBytes() {
        int length = readLength();
        position += length;
        return Arrays.copyOfRange(bytes, position - length, position);
    }

    String readString() {
        int length = readLength();
        position += length;
        return new String(bytes, position - length, length, UTF_8);
    }
}
