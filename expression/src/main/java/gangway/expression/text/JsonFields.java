package gangway.expression.text;

import static gangway.columnar.ByteWords.LANE_ONES;
import static java.nio.charset.StandardCharsets.UTF_8;

import gangway.columnar.ByteWords;
import gangway.columnar.TypeKind;
import java.util.Arrays;
import java.util.Objects;

/** Finds a member in a document that is known to be valid, which needs only its strings and brackets. */
public final class JsonFields {
    private JsonFields() {}

    /**
     * Narrows {@code json} to the value of its last member with {@code key}, or returns false if it has none.
     *
     * @param kind {@code JSON}, or {@code JSONB}, whose keys are distinct
     */
    public static boolean selectField(Utf8Slice json, TypeKind kind, Utf8Slice key) {
        byte[] bytes = json.getBytes();
        int position = skipWhitespace(bytes, json.getStart());
        if (bytes[position] != '{') {
            return false;
        }
        boolean isFound = false;
        do {
            int keyStart = skipWhitespace(bytes, position + 1);
            if (bytes[keyStart] != '"') {
                return false;
            }
            int keyEnd = skipString(bytes, keyStart);
            int valueStart = skipWhitespace(bytes, skipWhitespace(bytes, keyEnd) + 1);
            int valueEnd = skipValue(bytes, valueStart);
            if (keyEnd - keyStart - 2 >= key.getByteCount() && isKey(bytes, keyStart, keyEnd, key)) {
                json.setRange(valueStart, valueEnd);
                isFound = true;
            }
            position = skipWhitespace(bytes, valueEnd);
        } while (bytes[position] == ',' && !(isFound && kind == TypeKind.JSONB));
        return isFound;
    }

    /** Returns whether the valid string literal from {@code start} up to {@code end} has a backslash. */
    static boolean hasEscapes(byte[] bytes, int start, int end) {
        return findQuoteOrBackslash(bytes, start + 1) < end - 1;
    }

    private static boolean isKey(byte[] bytes, int start, int end, Utf8Slice key) {
        return hasEscapes(bytes, start, end)
                ? JsonText.unquoteString(new String(bytes, start, end - start, UTF_8))
                        .equals(key.toString())
                : Arrays.equals(bytes, start + 1, end - 1, key.getBytes(), key.getStart(), key.getEnd());
    }

    private static int skipValue(byte[] bytes, int start) {
        int position = start;
        int depth = 0;
        while (true) {
            byte character = bytes[position];
            if (character == '"') {
                position = skipString(bytes, position);
                continue;
            }
            if (depth == 0 && (character == ',' || character == '}' || character <= ' ')) {
                return position;
            }
            // A square bracket differs from its brace only in this bit.
            int brace = character | 0x20;
            depth += (brace == '{' ? 1 : 0) - (brace == '}' ? 1 : 0);
            position++;
        }
    }

    private static int skipString(byte[] bytes, int start) {
        int position = findQuoteOrBackslash(bytes, start + 1);
        while (bytes[position] == '\\') {
            position = findQuoteOrBackslash(bytes, position + 2);
        }
        return position + 1;
    }

    private static int findQuoteOrBackslash(byte[] bytes, int start) {
        for (int position = start; ; position += Long.BYTES) {
            long word = ByteWords.readWord(bytes, Objects.checkIndex(position, bytes.length));
            // A subtraction borrows in the first byte that is zero.
            long matches = (((word ^ ('"' * LANE_ONES)) - LANE_ONES) | ((word ^ ('\\' * LANE_ONES)) - LANE_ONES))
                    & ~word
                    & (LANE_ONES << 7);
            if (matches != 0) {
                return position + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
            }
        }
    }

    private static int skipWhitespace(byte[] bytes, int start) {
        int position = start;
        while (bytes[position] <= ' ') {
            position++;
        }
        return position;
    }
}
