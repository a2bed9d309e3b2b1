package gangway.expression.pattern;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import gangway.columnar.ByteWords;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.simd.ByteMasks;
import gangway.expression.Checkpoints;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.TextRows;
import gangway.expression.text.Utf8Text;
import gangway.expression.value.Texts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A compiled {@code LIKE} pattern: the segments between its percent signs. The leftmost match of each middle segment
 * is always the best one, so matching never backtracks to an earlier segment. Not thread-safe.
 */
public final class LikePattern {
    /** Stands for an underscore; this byte does not occur in UTF-8. */
    private static final byte ANY_CHARACTER = (byte) 0xFF;

    private static final int NO_MATCH = -1;

    private final byte[] prefix;
    private final byte[][] middleSegments;
    /** Null if the pattern has no percent sign. */
    private final byte @Nullable [] suffix;

    private final LiteralWord leadingBytes;
    private final LiteralWord trailingBytes;

    /** Searches for the longest run of bytes without an underscore in the middle segments, if there is one. */
    private final @Nullable LiteralSearch middleSearch;

    /** Whether the pattern is one literal with a percent sign on at least one side. */
    private final boolean isOneLiteral;

    /** The up to eight bytes at one end of a segment, as the low bytes of a word. */
    private record LiteralWord(long bits, int length, boolean isAtEnd) {
        /** Takes the bytes from one end of {@code segment} up to an underscore. */
        static LiteralWord fromSegment(byte[] segment, boolean isAtEnd) {
            int length = 0;
            while (length < Math.min(segment.length, Long.BYTES)
                    && segment[isAtEnd ? segment.length - 1 - length : length] != ANY_CHARACTER) {
                length++;
            }
            return new LiteralWord(ByteWords.readWord(segment, isAtEnd ? segment.length - length : 0), length, isAtEnd);
        }

        /** Writes 1 for each row that has these bytes, of which there is at least one, and 0 for the others. */
        void markRows(byte[] bytes, int[] offsets, int rowCount, long[] results) {
            int indexShift = isAtEnd ? 1 : 0;
            int offsetShift = isAtEnd ? length : 0;
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                boolean isLongEnough = offsets[rowIndex + 1] - offsets[rowIndex] >= length;
                results[rowIndex] =
                        isLongEnough ? ByteWords.readWord(bytes, offsets[rowIndex + indexShift] - offsetShift) : ~bits;
            }
            long mask = -1L >>> (Long.SIZE - Byte.SIZE * length);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                long difference = (results[rowIndex] ^ bits) & mask;
                results[rowIndex] = ~(difference | -difference) >>> 63;
            }
        }
    }

    /** Compiles {@code pattern}, in which a backslash escapes the next character. */
    public LikePattern(String pattern) {
        List<byte[]> segments = new ArrayList<>();
        OutputBuffer segment = new OutputBuffer();
        boolean isEscaped = false;
        int stepCount = 0;
        for (byte value : pattern.getBytes(UTF_8)) {
            stepCount = Checkpoints.passIfDue(stepCount + 1);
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
        byte[] middleLiteral = findLongestLiteral(middleSegments);
        middleSearch = middleLiteral.length == 0 ? null : new LiteralSearch(middleLiteral);
        isOneLiteral = suffix != null
                && Math.max(middleLiteral.length, findLongestLiteral(prefix, suffix).length)
                        == prefix.length + Bytes.concat(middleSegments).length + suffix.length;
    }

    private static byte[] findLongestLiteral(byte[]... segments) {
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

    /** Returns the pattern that matches only {@code text}. */
    public static String escapeText(String text) {
        return text.replace("\\", "\\\\").replace("%", "\\%").replace("_", "\\_");
    }

    /** Rewrites a pattern whose escape character is {@code escape}, or none if empty, to use a backslash. */
    public static String normalizeEscapes(String pattern, String escape) {
        int escapeCodePoint = getEscapeCodePoint(escape);
        StringBuilder result = new StringBuilder();
        boolean isEscaped = false;
        int stepCount = 0;
        for (var codePoints = pattern.codePoints().iterator(); codePoints.hasNext(); ) {
            int codePoint = codePoints.nextInt();
            stepCount = Checkpoints.passIfDue(stepCount + 1);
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
        return leadingBytes.length + trailingBytes.length == 0 && middleSearch != null;
    }

    public boolean matches(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return matches(bytes, 0, bytes.length);
    }

    /** Writes 1 for each of the first {@code rowCount} rows that matches, and 0 for the others. */
    public void markMatches(TextRows rows, int rowCount, long[] results) {
        if (markCandidates(rows, rowCount, results) && isOneLiteral) {
            return;
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (results[rowIndex] != 0) {
                results[rowIndex] = matches(rows.bytes(), rows.getStart(rowIndex), rows.getEnd(rowIndex)) ? 1 : 0;
            }
        }
    }

    /** Writes 0 for the rows that one literal rejects and 1 for the others, and returns whether all of that literal was compared. */
    private boolean markCandidates(TextRows rows, int rowCount, long[] results) {
        LiteralWord word = trailingBytes.length > leadingBytes.length ? trailingBytes : leadingBytes;
        if (rows.codes() == null && word.length > 0) {
            word.markRows(rows.bytes(), rows.offsets(), rowCount, results);
            return suffix != null && prefix.length + suffix.length == word.length;
        }
        if (rows.codes() == null && middleSearch != null) {
            return middleSearch.markCandidates(rows.bytes(), rows.offsets(), rowCount, results);
        }
        Arrays.fill(results, 0, rowCount, 1);
        return false;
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
        int lastLiteralIndex = -1;
        while (lastLiteralIndex < Math.min(segment.length, Long.BYTES) - 1
                && segment[lastLiteralIndex + 1] != ANY_CHARACTER) {
            lastLiteralIndex++;
        }
        int stepCount = 0;
        for (int window = start; window <= end - segment.length; window += ByteMasks.WINDOW_LENGTH) {
            long candidates = lastLiteralIndex < 0
                    ? Utf8Text.findLeadBytes(bytes, window, end)
                    : ByteMasks.findEqual(bytes, window, segment[0])
                            & ByteMasks.findEqual(bytes, window + lastLiteralIndex, segment[lastLiteralIndex])
                            & ByteMasks.getPrefixMask(end - window);
            for (; candidates != 0; candidates &= candidates - 1) {
                int matchEnd = matchForward(segment, bytes, window + Long.numberOfTrailingZeros(candidates), end);
                if (matchEnd != NO_MATCH) {
                    return matchEnd;
                }
                stepCount = Checkpoints.passIfDue(stepCount + segment.length);
            }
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
