package gangway.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import gangway.columnar.ByteWords;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.simd.ByteMasks;
import gangway.expression.Checkpoints;
import java.util.HexFormat;
import java.util.StringJoiner;

/** Validation and traversal of UTF-8 byte ranges. */
public final class Utf8Text {
    /** As signed values, the continuation bytes are less than all others. */
    private static final byte LEAST_LEAD_BYTE = (byte) 0xC0;

    private static final long HIGH_BITS = ByteWords.LANE_ONES << 7;

    private static final int MAX_UNCHUNKED_BYTES = 1 << 20;

    private Utf8Text() {}

    /** Returns the string of the bytes from {@code start} up to {@code end}, after {@link #validate}. */
    public static String decode(byte[] bytes, int start, int end) {
        validate(bytes, start, end);
        return decodeValid(bytes, start, end);
    }

    /** Like {@link #decode} for a range that is known to be well-formed. A long one passes checkpoints. */
    public static String decodeValid(byte[] bytes, int start, int end) {
        if (end - start <= MAX_UNCHUNKED_BYTES) {
            return new String(bytes, start, end - start, UTF_8);
        }
        StringJoiner text = new StringJoiner("");
        Checkpoints.forEachChunk(start, end, (chunkStart, chunkEnd) -> {
            int offset = findSequenceStart(bytes, chunkStart, end);
            text.add(new String(bytes, offset, findSequenceStart(bytes, chunkEnd, end) - offset, UTF_8));
        });
        return text.toString();
    }

    /** Returns the offset of the first code point that starts at or after {@code start}, or {@code end}. */
    private static int findSequenceStart(byte[] bytes, int start, int end) {
        int offset = start;
        while (offset < end && isContinuationByte(bytes[offset])) {
            offset++;
        }
        return offset;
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
        int count = 0;
        for (int offset = start; offset < end; offset += ByteMasks.WINDOW_LENGTH) {
            count += Long.bitCount(findLeadBytes(bytes, offset, end));
        }
        return count;
    }

    /** Returns the offset that is {@code count} code points after {@code start}, or {@code end} if there are fewer. */
    public static int skipCodePoints(byte[] bytes, int start, int end, long count) {
        if (count <= 0 || count >= end - start) {
            return count <= 0 ? start : end;
        }
        long remainingCount = count;
        for (int offset = start; offset < end; offset += ByteMasks.WINDOW_LENGTH) {
            long leadBytes = findLeadBytes(bytes, offset, end);
            if (remainingCount < Long.bitCount(leadBytes)) {
                return offset + Long.numberOfTrailingZeros(Long.expand(1L << remainingCount, leadBytes));
            }
            remainingCount -= Long.bitCount(leadBytes);
        }
        return end;
    }

    /** Returns the code point that starts at {@code offset}. */
    public static int decodeCodePoint(byte[] bytes, int offset) {
        int length = getSequenceLength(bytes[offset]);
        int codePoint = bytes[offset] & (0xFF >> length);
        for (int index = 1; index < length; index++) {
            codePoint = (codePoint << 6) | (bytes[offset + index] & 0x3F);
        }
        return codePoint;
    }

    /** Writes the {@link #getEncodedLength} bytes of {@code codePoint} at {@code offset}. */
    public static void encodeCodePoint(int codePoint, byte[] bytes, int offset) {
        int length = getEncodedLength(codePoint);
        int bits = codePoint;
        for (int index = length - 1; index > 0; index--, bits >>= 6) {
            bytes[offset + index] = (byte) (0x80 | (bits & 0x3F));
        }
        bytes[offset] = (byte) (length == 1 ? bits : (0xF00 >> length) | bits);
    }

    public static int getEncodedLength(int codePoint) {
        if (codePoint < 0x800) {
            return codePoint < 0x80 ? 1 : 2;
        }
        return Character.isBmpCodePoint(codePoint) ? 3 : 4;
    }

    /** Returns the offset of the code point that ends at {@code offset}. */
    public static int findPreviousCodePoint(byte[] bytes, int offset) {
        int previous = offset - 1;
        while (isContinuationByte(bytes[previous])) {
            previous--;
        }
        return previous;
    }

    public static boolean isContinuationByte(byte value) {
        return (value & 0xC0) == 0x80;
    }

    /** Returns the byte length of the code point that starts with {@code leadByte}. */
    public static int getSequenceLength(byte leadByte) {
        return leadByte >= 0 ? 1 : Math.min(Integer.numberOfLeadingZeros(~leadByte << 24), 4);
    }

    /** Returns the window of {@link ByteMasks} with the first byte of each sequence of two or more. */
    static long findMultibyteSequences(byte[] bytes, int offset, int end) {
        return findLeadBytes(bytes, offset, end) & ByteMasks.findLess(bytes, offset, (byte) 0);
    }

    /** Returns the window of {@link ByteMasks} with the first byte of each code point. */
    public static long findLeadBytes(byte[] bytes, int offset, int end) {
        return ~ByteMasks.findLess(bytes, offset, LEAST_LEAD_BYTE) & ByteMasks.getPrefixMask(end - offset);
    }
}
