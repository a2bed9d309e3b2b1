package gangway.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import gangway.columnar.ByteWords;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;

/** Validation and traversal of UTF-8 byte ranges. */
public final class Utf8Text {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = LOW_BITS << 7;
    private static final int LETTER_COUNT = 26;
    private static final int CASE_BIT = 0x20;

    private Utf8Text() {}

    /** Returns the string of the bytes from {@code start} up to {@code end}, after {@link #validate}. */
    public static String decode(byte[] bytes, int start, int end) {
        validate(bytes, start, end);
        return new String(bytes, start, end - start, UTF_8);
    }

    /** Throws 22021 if the range is not well-formed UTF-8 or contains a zero byte, which no SQL string may. */
    public static void validate(byte[] bytes, int start, int end) {
        int offset = start;
        while (offset < end) {
            // Subtracting one sets the high bit of a zero byte.
            long word = offset <= end - Long.BYTES ? ByteWords.readWord(bytes, offset) : 0;
            if (((word | (word - ByteWords.LANE_ONES)) & HIGH_BITS) == 0) {
                offset += Long.BYTES;
                continue;
            }
            if (bytes[offset] > 0) {
                offset++;
                continue;
            }
            int length = Math.min(getSequenceLength(bytes[offset]), end - offset);
            if (bytes[offset] == 0 || !Utf8.isWellFormed(bytes, offset, length)) {
                throw new SqlException(
                        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                        "invalid byte sequence for encoding \"UTF8\": "
                                + HexFormat.ofDelimiter(" ")
                                        .withPrefix("0x")
                                        .formatHex(bytes, offset, offset + length));
            }
            offset += length;
        }
    }

    public static int countCodePoints(byte[] bytes, int start, int end) {
        int count = end - start;
        int offset = start;
        for (; offset <= end - Long.BYTES; offset += Long.BYTES) {
            long word = (long) WORDS.get(bytes, offset);
            count -= Long.bitCount(word & ~(word << 1) & HIGH_BITS);
        }
        for (; offset < end; offset++) {
            count -= isContinuationByte(bytes[offset]) ? 1 : 0;
        }
        return count;
    }

    /** Returns the offset that is {@code count} code points after {@code start}, or {@code end} if there are fewer. */
    public static int skipCodePoints(byte[] bytes, int start, int end, long count) {
        if (count >= end - start) {
            return end;
        }
        int offset = start;
        for (long index = 0; index < count && offset < end; index++) {
            offset += getSequenceLength(bytes[offset]);
        }
        return offset;
    }

    /** Inverts the case of the 26 letters from {@code firstLetter} in place. Returns false, with undefined bytes, unless the range is ASCII. */
    public static boolean invertAsciiCase(byte[] bytes, int start, int end, char firstLetter) {
        long allBits = 0;
        int offset = start;
        for (; offset <= end - Long.BYTES; offset += Long.BYTES) {
            long word = (long) WORDS.get(bytes, offset);
            // A byte's high bit is set in the first sum from firstLetter on, and in the second after the last letter.
            long sum = word + LOW_BITS * (0x80 - firstLetter);
            long letterBits = sum & ~(sum - LOW_BITS * LETTER_COUNT) & HIGH_BITS;
            WORDS.set(bytes, offset, word ^ (letterBits >>> 2));
            allBits |= word;
        }
        for (; offset < end; offset++) {
            byte value = bytes[offset];
            bytes[offset] =
                    (byte) (Integer.compareUnsigned(value - firstLetter, LETTER_COUNT) < 0 ? value ^ CASE_BIT : value);
            allBits |= value;
        }
        return (allBits & HIGH_BITS) == 0;
    }

    public static boolean isContinuationByte(byte value) {
        return (value & 0xC0) == 0x80;
    }

    /** Returns the byte length of the code point that starts with {@code leadByte}. */
    public static int getSequenceLength(byte leadByte) {
        return leadByte >= 0 ? 1 : Math.min(Integer.numberOfLeadingZeros(~leadByte << 24), 4);
    }
}
