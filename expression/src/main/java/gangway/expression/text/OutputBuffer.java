package gangway.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import gangway.columnar.ByteWords;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable byte array with big-endian and decimal writes. Not thread-safe. */
public final class OutputBuffer {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The digits of a smaller magnitude fit in one 64-bit word. */
    private static final long WORD_LIMIT = 100_000_000;

    private static final long ASCII_ZEROS = 0x3030_3030_3030_3030L;
    private static final long DATE_HYPHENS = ((long) '-' << 32) | ((long) '-' << 56);
    private static final long TIME_COLONS = ((long) ':' << 16) | ((long) ':' << 40);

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
        if (text.length() == 1 && text.charAt(0) < 0x80) {
            writeByte(text.charAt(0));
        } else {
            writeBytes(text.getBytes(UTF_8));
        }
    }

    public void writeCodePoint(int codePoint) {
        reserveBytes(Integer.BYTES);
        if (codePoint < 0x80) {
            bytes[length++] = (byte) codePoint;
        } else {
            Utf8Text.encodeCodePoint(codePoint, bytes, length);
            length += Utf8Text.getEncodedLength(codePoint);
        }
    }

    /** Writes two lower-case hexadecimal digits for each byte of {@code source}. */
    public void writeHex(byte[] source) {
        reserveBytes(2 * source.length + Long.BYTES);
        for (int offset = 0; offset < source.length; offset += Integer.BYTES) {
            long pairs = Long.expand(
                    ByteWords.readWord(source, offset & -Long.BYTES) >>> (offset * Byte.SIZE), 0x00FF_00FF_00FF_00FFL);
            long digits = ((pairs >>> 4) | (pairs << Byte.SIZE)) & (0xF * ByteWords.LANE_ONES);
            long letters = ((digits + 6 * ByteWords.LANE_ONES) >>> 4) & ByteWords.LANE_ONES;
            WORDS.set(bytes, length + 2 * offset, digits + ASCII_ZEROS + letters * ('a' - '9' - 1));
        }
        length += 2 * source.length;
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

    /** Writes the decimal digits of the magnitude of {@code value}, zero-padded to {@code minDigitCount} (at least 1). */
    public void writeDigits(long value, int minDigitCount) {
        if (value <= -WORD_LIMIT || value >= WORD_LIMIT || minDigitCount > Long.BYTES) {
            writeDigitWords(value, minDigitCount);
        } else {
            writeDigitWord(Math.abs((int) value), minDigitCount);
        }
    }

    /** Writes the eight decimal digits of {@code yearMonthDay} as {@code yyyy-mm-dd}. */
    void writeDate(int yearMonthDay) {
        long digits = splitDigits(yearMonthDay) | ASCII_ZEROS;
        reserveBytes(2 * Long.BYTES);
        WORDS.set(bytes, length, (digits & 0xFFFF_FFFFL) | ((digits & 0xFFFF_0000_0000L) << Byte.SIZE) | DATE_HYPHENS);
        WORDS.set(bytes, length + Long.BYTES, digits >>> 48);
        length += Long.BYTES + 2;
    }

    /** Writes fewer than 100 hours as {@code hh:mm:ss}. */
    void writeTime(int secondCount) {
        int fields = secondCount / 3600 * 1_000_000 + secondCount / 60 % 60 * 1000 + secondCount % 60;
        reserveBytes(Long.BYTES);
        WORDS.set(bytes, length, splitDigits(fields) | ASCII_ZEROS | TIME_COLONS);
        length += Long.BYTES;
    }

    /** Writes {@code unscaledValue} divided by ten to the power {@code scale}, with that many fractional digits. */
    void writeDecimal(long unscaledValue, int scale) {
        if (unscaledValue < 0) {
            writeByte('-');
        }
        if (scale > 0 && scale < Long.BYTES && unscaledValue > -WORD_LIMIT && unscaledValue < WORD_LIMIT) {
            writeDecimalWord(Math.abs((int) unscaledValue), scale);
            return;
        }
        writeDigits(unscaledValue, scale + 1);
        if (scale > 0) {
            reserveBytes(1);
            System.arraycopy(bytes, length - scale, bytes, length - scale + 1, scale);
            bytes[length++ - scale] = '.';
        }
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, length);
    }

    /** Decodes the contents as UTF-8. */
    @Override
    public String toString() {
        return Utf8Text.decodeValid(bytes, 0, length);
    }

    private void writeDigitWords(long value, int minDigitCount) {
        writeDigits(value / WORD_LIMIT, Math.max(minDigitCount - Long.BYTES, 1));
        writeDigitWord(Math.abs((int) (value % WORD_LIMIT)), Long.BYTES);
    }

    private void writeDigitWord(int value, int minDigitCount) {
        long digits = splitDigits(value);
        int skippedCount = countLeadingZeros(digits, minDigitCount);
        reserveBytes(Long.BYTES);
        setDigits(length, digits, skippedCount);
        length += Long.BYTES - skippedCount;
    }

    /** Stores the digits twice: in full, and then those of the fraction one byte further, which leaves room for the point. */
    private void writeDecimalWord(int value, int scale) {
        long digits = splitDigits(value);
        int skippedCount = countLeadingZeros(digits, scale + 1);
        int pointOffset = length + Long.BYTES - skippedCount - scale;
        reserveBytes(2 * Long.BYTES);
        setDigits(length, digits, skippedCount);
        bytes[pointOffset] = '.';
        setDigits(pointOffset + 1, digits, Long.BYTES - scale);
        length = pointOffset + 1 + scale;
    }

    private void setDigits(int offset, long digits, int skippedCount) {
        WORDS.set(bytes, offset, (digits | ASCII_ZEROS) >>> (skippedCount * Byte.SIZE));
    }

    private static int countLeadingZeros(long digits, int minDigitCount) {
        return Math.min(Long.numberOfTrailingZeros(digits) / Byte.SIZE, Long.BYTES - minDigitCount);
    }

    /** Splits {@code value} into lanes of four, two and one digits, with one multiplication for all lanes. */
    private static long splitDigits(int value) {
        long quadruples = (value / 10_000) | ((long) (value % 10_000) << 32);
        long hundreds = ((quadruples * 5243) >>> 19) & 0x0000007F_0000007FL;
        long pairs = hundreds | ((quadruples - hundreds * 100) << 16);
        long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return tens | ((pairs - tens * 10) << 8);
    }

    private void reserveBytes(int count) {
        if (count > bytes.length - length) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(length, count), bytes.length * 2));
        }
    }
}
