package gangway.expression.pattern;

import static java.nio.charset.StandardCharsets.UTF_8;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.simd.TextLoops;
import gangway.expression.Checkpoints;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.TextRows;
import gangway.expression.text.Utf8Text;
import gangway.expression.value.Texts;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A compiled {@code LIKE} pattern: the segments between its percent signs. The leftmost match of each middle segment
 * is always the best one, so matching never backtracks to an earlier segment.
 */
public final class LikePattern {
    /** Stands for an underscore; this byte does not occur in UTF-8. */
    private static final byte ANY_CHARACTER = (byte) 0xFF;

    private static final int NO_MATCH = -1;
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[] prefix;
    private final byte[][] middleSegments;
    /** Null if the pattern has no percent sign. */
    private final byte @Nullable [] suffix;

    private final LiteralWord leadingBytes;
    /** In reverse order: the last byte of the suffix is the lowest. */
    private final LiteralWord trailingBytes;

    /** The longest run of bytes without an underscore in the middle segments. Every match contains it. */
    private final byte[] middleLiteral;

    /** Up to eight bytes that a word must have in the bits of {@code mask}. */
    private record LiteralWord(long bits, long mask) {
        /** Takes the bytes from one end of {@code segment} up to an underscore. */
        static LiteralWord fromSegment(byte[] segment, boolean isReversed) {
            long bits = 0;
            long mask = 0;
            for (int index = 0; index < Math.min(segment.length, Long.BYTES); index++) {
                byte value = segment[isReversed ? segment.length - 1 - index : index];
                if (value == ANY_CHARACTER) {
                    break;
                }
                bits |= (value & 0xFFL) << (Byte.SIZE * index);
                mask |= 0xFFL << (Byte.SIZE * index);
            }
            return new LiteralWord(bits, mask);
        }

        boolean matchesWord(long word) {
            return (word & mask) == bits;
        }
    }

    /** Compiles {@code pattern}, in which a backslash escapes the next character. */
    public LikePattern(String pattern) {
        List<byte[]> segments = new ArrayList<>();
        OutputBuffer segment = new OutputBuffer();
        boolean isEscaped = false;
        for (byte value : pattern.getBytes(UTF_8)) {
            if (isEscaped) {
                segment.writeByte(value);
                isEscaped = false;
            } else if (value == '\\') {
                isEscaped = true;
            } else if (value == '%') {
                segments.add(segment.toByteArray());
                segment.truncate(0);
            } else {
                segment.writeByte(value == '_' ? ANY_CHARACTER : value);
            }
        }
        if (isEscaped) {
            throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
        }
        segments.add(segment.toByteArray());
        prefix = segments.removeFirst();
        suffix = segments.isEmpty() ? null : segments.removeLast();
        segments.removeIf(middle -> middle.length == 0);
        middleSegments = segments.toArray(byte[][]::new);
        leadingBytes = LiteralWord.fromSegment(prefix, false);
        trailingBytes = LiteralWord.fromSegment(suffix == null ? prefix : suffix, true);
        middleLiteral = findLongestLiteral(middleSegments);
    }

    private static byte[] findLongestLiteral(byte[][] segments) {
        byte[] longest = {};
        for (byte[] segment : segments) {
            for (int start = 0, end = 0; end <= segment.length; end++) {
                if (end == segment.length || segment[end] == ANY_CHARACTER) {
                    longest = end - start > longest.length ? Arrays.copyOfRange(segment, start, end) : longest;
                    start = end + 1;
                }
            }
        }
        return longest;
    }

    /** Rewrites a pattern whose escape character is {@code escape}, or none if empty, to use a backslash. */
    public static String normalizeEscapes(String pattern, String escape) {
        int escapeCodePoint = getEscapeCodePoint(escape);
        StringBuilder result = new StringBuilder();
        boolean isEscaped = false;
        for (int codePoint : pattern.codePoints().toArray()) {
            boolean isEscape = !isEscaped && codePoint == escapeCodePoint;
            if (isEscape || (codePoint == '\\' && !isEscaped)) {
                result.append('\\');
            }
            if (!isEscape) {
                result.appendCodePoint(codePoint);
            }
            isEscaped = isEscape;
        }
        return result.toString();
    }

    /** Returns the only code point of an {@code ESCAPE} string, or -1 if it is empty. */
    static int getEscapeCodePoint(String escape) {
        if (Texts.getLength(escape) > 1) {
            throw new SqlException(
                    SqlState.INVALID_ESCAPE_SEQUENCE,
                    "invalid escape string",
                    "Escape string must be empty or one character.");
        }
        return escape.isEmpty() ? -1 : escape.codePointAt(0);
    }

    /** Returns whether matching reads more than the ends of most texts, in which case contiguous rows are searched at once. */
    public boolean searchesText() {
        return (leadingBytes.mask | trailingBytes.mask) == 0 && middleLiteral.length > 0;
    }

    public boolean matches(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return matches(bytes, 0, bytes.length);
    }

    /** Writes 1 to {@code results} for each of the first {@code rowCount} rows that matches. */
    public void markMatches(TextRows rows, int rowCount, long[] results) {
        for (int rowIndex = findCandidate(rows, 0, rowCount);
                rowIndex < rowCount;
                rowIndex = findCandidate(rows, rowIndex + 1, rowCount)) {
            results[rowIndex] = matches(rows.bytes(), rows.getStart(rowIndex), rows.getEnd(rowIndex)) ? 1 : 0;
        }
    }

    /** Returns the first row from {@code startRow} that one cheap test does not reject, or {@code rowCount}. */
    private int findCandidate(TextRows rows, int startRow, int rowCount) {
        if (Long.compareUnsigned(trailingBytes.mask, leadingBytes.mask) > 0) {
            return findTrailingBytes(rows, startRow, rowCount);
        }
        if (leadingBytes.mask != 0) {
            return findLeadingBytes(rows, startRow, rowCount);
        }
        if (middleLiteral.length == 0 || rows.codes() != null) {
            return startRow;
        }
        int[] offsets = rows.offsets();
        int position = TextLoops.skipToCandidate(rows.bytes(), offsets[startRow], offsets[rowCount], middleLiteral);
        int rowIndex = startRow;
        while (rowIndex < rowCount && offsets[rowIndex + 1] <= position) {
            rowIndex++;
        }
        return rowIndex;
    }

    /** The compared bytes exceed a text only if that is too short to match. */
    private int findLeadingBytes(TextRows rows, int startRow, int rowCount) {
        byte[] bytes = rows.bytes();
        for (int rowIndex = startRow; rowIndex < rowCount; rowIndex++) {
            int start = rows.getStart(rowIndex);
            if (start > bytes.length - Long.BYTES || leadingBytes.matchesWord((long) WORDS.get(bytes, start))) {
                return rowIndex;
            }
        }
        return rowCount;
    }

    private int findTrailingBytes(TextRows rows, int startRow, int rowCount) {
        byte[] bytes = rows.bytes();
        for (int rowIndex = startRow; rowIndex < rowCount; rowIndex++) {
            int start = rows.getEnd(rowIndex) - Long.BYTES;
            if (start < 0 || trailingBytes.matchesWord(Long.reverseBytes((long) WORDS.get(bytes, start)))) {
                return rowIndex;
            }
        }
        return rowCount;
    }

    public boolean matches(byte[] bytes, int start, int end) {
        int position = matchForward(prefix, bytes, start, end);
        if (suffix == null || position == NO_MATCH) {
            return position == end;
        }
        int limit = matchBackward(suffix, bytes, position, end);
        if (limit == NO_MATCH) {
            return false;
        }
        for (byte[] segment : middleSegments) {
            position = findSegment(segment, bytes, position, limit);
            if (position == NO_MATCH) {
                return false;
            }
        }
        return true;
    }

    /** Returns the end of the leftmost match of a non-empty segment. */
    private static int findSegment(byte[] segment, byte[] bytes, int start, int end) {
        // Eight positions at a time are tested for the segment's first two bytes.
        boolean hasLiteralPair = segment.length >= 2 && segment[0] != ANY_CHARACTER && segment[1] != ANY_CHARACTER;
        long firstBytes = (segment[0] & 0xFF) * LOW_BITS;
        long secondBytes = hasLiteralPair ? (segment[1] & 0xFF) * LOW_BITS : 0;
        int stepCount = 0;
        int position = start;
        while (position <= end - segment.length) {
            if (hasLiteralPair && position < bytes.length - Long.BYTES) {
                long differences = ((long) WORDS.get(bytes, position) ^ firstBytes)
                        | ((long) WORDS.get(bytes, position + 1) ^ secondBytes);
                long candidates = (differences - LOW_BITS) & ~differences & (LOW_BITS << 7);
                if (candidates == 0) {
                    position += Long.BYTES;
                    continue;
                }
                position += Long.numberOfTrailingZeros(candidates) >> 3;
            }
            int matchEnd = matchForward(segment, bytes, position, end);
            if (matchEnd != NO_MATCH) {
                return matchEnd;
            }
            stepCount = Checkpoints.passIfDue(stepCount + segment.length);
            position += Utf8Text.getSequenceLength(bytes[position]);
        }
        return NO_MATCH;
    }

    /** Returns the end of a match that begins at {@code start}. */
    private static int matchForward(byte[] segment, byte[] bytes, int start, int end) {
        int position = start;
        for (byte expected : segment) {
            if (position >= end || (expected != bytes[position] && expected != ANY_CHARACTER)) {
                return NO_MATCH;
            }
            position += expected == ANY_CHARACTER ? Utf8Text.getSequenceLength(bytes[position]) : 1;
        }
        return position;
    }

    /** Returns the start of a match that ends at {@code end}. */
    private static int matchBackward(byte[] segment, byte[] bytes, int start, int end) {
        int position = end;
        for (int index = segment.length - 1; index >= 0; index--) {
            position--;
            if (position < start || (segment[index] != bytes[position] && segment[index] != ANY_CHARACTER)) {
                return NO_MATCH;
            }
            while (segment[index] == ANY_CHARACTER && (bytes[position] & 0xC0) == 0x80) {
                position--;
            }
        }
        return position;
    }
}
