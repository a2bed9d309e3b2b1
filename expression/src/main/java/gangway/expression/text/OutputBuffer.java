package gangway.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.LongMath;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.RoundingMode;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable byte array with big-endian and decimal writes. Not thread-safe. */
public final class OutputBuffer {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private byte[] bytes = new byte[64];
    private int length;

    /** Returns the backing array, whose first {@link #getLength} bytes are valid until the next write. */
    public byte[] getBytes() {
        return bytes;
    }

    public int getLength() {
        return length;
    }

    /** Discards the bytes from {@code newLength} on. */
    public void truncate(int newLength) {
        length = newLength;
    }

    public void writeByte(int value) {
        reserveBytes(1);
        bytes[length++] = (byte) value;
    }

    public void writeBytes(byte[] source, int offset, int count) {
        reserveBytes(count);
        System.arraycopy(source, offset, bytes, length, count);
        length += count;
    }

    public void writeBytes(byte[] source) {
        writeBytes(source, 0, source.length);
    }

    public void writeUtf8(String text) {
        writeBytes(text.getBytes(UTF_8));
    }

    public void writeShort(int value) {
        writeByte(value >> 8);
        writeByte(value);
    }

    public void writeInt(int value) {
        reserveBytes(Integer.BYTES);
        setInt(length, value);
        length += Integer.BYTES;
    }

    public void writeLong(long value) {
        writeInt((int) (value >> 32));
        writeInt((int) value);
    }

    /** Overwrites four bytes at {@code offset}, such as a length prefix. */
    public void setInt(int offset, int value) {
        INTS.set(bytes, offset, value);
    }

    /** Writes the decimal digits of the magnitude of {@code value}, zero-padded to {@code minDigitCount}. */
    public void writeDigits(long value, int minDigitCount) {
        // The negative range includes the magnitude of Long.MIN_VALUE.
        long remaining = value > 0 ? -value : value;
        int digitCount = Math.max(
                LongMath.log10(-Math.clamp(remaining, -Long.MAX_VALUE, -1L), RoundingMode.FLOOR) + 1, minDigitCount);
        reserveBytes(digitCount);
        for (int offset = length + digitCount - 1; offset >= length; offset--) {
            long quotient = remaining / 10;
            bytes[offset] = (byte) ('0' + quotient * 10 - remaining);
            remaining = quotient;
        }
        length += digitCount;
    }

    /** Inserts {@code value} before the last {@code count} bytes, such as a decimal point before a fraction. */
    public void insertBeforeLast(int count, char value) {
        reserveBytes(1);
        System.arraycopy(bytes, length - count, bytes, length - count + 1, count);
        bytes[length++ - count] = (byte) value;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, length);
    }

    /** Decodes the contents as UTF-8. */
    @Override
    public String toString() {
        return new String(bytes, 0, length, UTF_8);
    }

    private void reserveBytes(int count) {
        if (count > bytes.length - length) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(length, count), bytes.length * 2));
        }
    }
}
