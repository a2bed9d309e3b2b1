package gangway.expression.text;

import static gangway.columnar.ByteWords.LANE_ONES;

import gangway.columnar.ByteWords;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Checkpoints;
import java.util.HexFormat;

/** Validates one UTF-8 JSON document, and reports the byte ranges of its top-level members. */
final class JsonScanner {
    private static final int MAX_DEPTH = 500;
    private static final long WHITESPACE_BITS = (1L << ' ') | (1L << '\n') | (1L << '\t') | (1L << '\r');

    /** Receives a member of an object, whose key range includes the quotes, or an element of an array, whose key range is empty. */
    @FunctionalInterface
    interface MemberConsumer {
        void acceptMember(int keyStart, int keyEnd, int valueStart, int valueEnd);
    }

    private final byte[] bytes;
    private final int start;
    private final int end;
    private final MemberConsumer consumer;
    private int position;

    private JsonScanner(Utf8Slice json, MemberConsumer consumer) {
        bytes = json.getBytes();
        start = json.getStart();
        end = json.getEnd();
        this.consumer = consumer;
        position = start;
    }

    /** Throws 22P02 unless {@code json} is one JSON value. */
    static void scanDocument(Utf8Slice json, MemberConsumer consumer) {
        JsonScanner scanner = new JsonScanner(json, consumer);
        scanner.skipWhitespace();
        scanner.scanValue(0);
        scanner.skipWhitespace();
        scanner.requireSyntax(scanner.position == scanner.end);
    }

    private void scanValue(int depth) {
        if (depth > MAX_DEPTH) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX, "JSON nesting exceeds the maximum depth of " + MAX_DEPTH);
        }
        switch (peekByte()) {
            case '{' -> scanMembers(depth, '}');
            case '[' -> scanMembers(depth, ']');
            case '"' -> scanString();
            case 't' -> scanKeyword("true");
            case 'f' -> scanKeyword("false");
            case 'n' -> scanKeyword("null");
            default -> scanNumber();
        }
    }

    private void scanMembers(int depth, char terminator) {
        position++;
        skipWhitespace();
        if (acceptByte(terminator)) {
            return;
        }
        int stepCount = 0;
        do {
            stepCount = Checkpoints.passIfDue(stepCount + 1);
            skipWhitespace();
            int keyStart = position;
            int keyEnd = position;
            if (terminator == '}') {
                scanString();
                keyEnd = position;
                skipWhitespace();
                requireSyntax(acceptByte(':'));
                skipWhitespace();
            }
            int valueStart = position;
            scanValue(depth + 1);
            if (depth == 0) {
                consumer.acceptMember(keyStart, keyEnd, valueStart, position);
            }
            skipWhitespace();
        } while (acceptByte(','));
        requireSyntax(acceptByte(terminator));
    }

    private void scanString() {
        requireSyntax(acceptByte('"'));
        int stepCount = 0;
        for (skipUnescapedText(); !acceptByte('"'); skipUnescapedText()) {
            stepCount = Checkpoints.passIfDue(stepCount + 1);
            requireSyntax(acceptByte('\\'));
            if (acceptByte('u')) {
                for (int digitIndex = 0; digitIndex < 4; digitIndex++, position++) {
                    requireSyntax(HexFormat.isHexDigit(peekByte()));
                }
            } else {
                requireSyntax("\"\\/bfnrt".indexOf(peekByte()) >= 0);
                position++;
            }
        }
    }

    private void skipUnescapedText() {
        for (; position < end; position += Long.BYTES) {
            long word = ByteWords.readWord(bytes, position);
            // A subtraction borrows in the first byte that is a quote, a backslash or a control character.
            long borrows = ((word ^ ('"' * LANE_ONES)) - LANE_ONES)
                    | ((word ^ ('\\' * LANE_ONES)) - LANE_ONES)
                    | (word - ' ' * LANE_ONES);
            long stops = borrows & ~word & (LANE_ONES << 7);
            if (stops != 0) {
                position += Long.numberOfTrailingZeros(stops) / Byte.SIZE;
                break;
            }
        }
        position = Math.min(position, end);
    }

    private void scanKeyword(String keyword) {
        for (int index = 0; index < keyword.length(); index++) {
            requireSyntax(acceptByte(keyword.charAt(index)));
        }
    }

    private void scanNumber() {
        position += peekByte() == '-' ? 1 : 0;
        if (!acceptByte('0')) {
            scanDigits();
        }
        if (acceptByte('.')) {
            scanDigits();
        }
        if (acceptByte('e') || acceptByte('E')) {
            position += peekByte() == '+' || peekByte() == '-' ? 1 : 0;
            scanDigits();
        }
    }

    private void scanDigits() {
        int offset = position;
        while (offset < end && bytes[offset] >= '0' && bytes[offset] <= '9') {
            offset++;
        }
        requireSyntax(offset > position);
        position = offset;
    }

    private void skipWhitespace() {
        for (int next = peekByte(); next <= ' ' && ((WHITESPACE_BITS >>> next) & 1) != 0; next = peekByte()) {
            position++;
        }
    }

    /** Returns the next byte, or 0 at the end. */
    private int peekByte() {
        return position < end ? bytes[position] & 0xFF : 0;
    }

    private boolean acceptByte(char expected) {
        boolean isPresent = peekByte() == expected;
        position += isPresent ? 1 : 0;
        return isPresent;
    }

    private void requireSyntax(boolean isValid) {
        if (!isValid) {
            throw createSyntaxError();
        }
    }

    private SqlException createSyntaxError() {
        return new SqlException(new SqlError(SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
                .withDetail("The syntax error is at character %s."
                        .formatted(Utf8Text.countCodePoints(bytes, start, position) + 1)));
    }
}
