package gangway.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.HexFormat;

/** Validation and traversal of UTF-8 byte ranges. */
public final class Utf8Text {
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
        for (int offset = start; offset < end; offset++) {
            count += (bytes[offset] & 0xC0) == 0x80 ? 0 : 1;
        }
        return count;
    }

    /** Returns the offset that is {@code count} code points after {@code start}, or {@code end} if there are fewer. */
    public static int skipCodePoints(byte[] bytes, int start, int end, long count) {
        int offset = start;
        for (long index = 0; index < count && offset < end; index++) {
            offset += getSequenceLength(bytes[offset]);
        }
        return offset;
    }

    /** Returns the byte length of the code point that starts with {@code leadByte}. */
    public static int getSequenceLength(byte leadByte) {
        return leadByte >= 0 ? 1 : Math.min(Integer.numberOfLeadingZeros(~leadByte << 24), 4);
    }
}
