package gangway.expression.value;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import gangway.columnar.DataType;
import gangway.columnar.LargeValues;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.expression.Checkpoints;

/** Operations on strings whose positions and lengths count code points. */
public final class Texts {
    /** The most characters in the result of a function that can make a string longer than its arguments. */
    public static final int MAX_RESULT_LENGTH = 64 << 20;

    /** Each element is an object, so a long string could otherwise be split into more than the heap holds. */
    private static final int MAX_ELEMENT_COUNT = 2 << 20;

    private static final long ELEMENT_BYTES = 32;
    private static final int CHECKPOINT_ELEMENT_COUNT = 4096;

    private static final CharMatcher SPACE = CharMatcher.is(' ');
    private static final CharMatcher WHITESPACE = CharMatcher.anyOf(" \t\n\r\f\013");

    private Texts() {}

    public static int getLength(String text) {
        return text.codePointCount(0, text.length());
    }

    /** Returns the code points from the 0-based {@code start} up to {@code end}, both clamped to the string. */
    public static String getSlice(String text, long start, long end) {
        int length = getLength(text);
        int from = Math.clamp(start, 0, length);
        int to = Math.clamp(end, from, length);
        return length == text.length()
                ? text.substring(from, to)
                : text.substring(text.offsetByCodePoints(0, from), text.offsetByCodePoints(0, to));
    }

    public static boolean isWhitespace(char character) {
        return WHITESPACE.matches(character);
    }

    /** Removes leading and trailing ASCII white space, as PostgreSQL's input functions do. */
    public static String trimWhitespace(String text) {
        return WHITESPACE.trimFrom(Checkpoints.wrapText(text));
    }

    /** Like {@link #trimWhitespace}, and converts ASCII letters to lower case. */
    public static String normalizeInput(String text) {
        return Ascii.toLowerCase(Checkpoints.wrapText(trimWhitespace(text)));
    }

    /** Throws 54000 if {@code length} exceeds {@link #MAX_RESULT_LENGTH}, or 53200 if the query lacks the memory. */
    public static void checkResultLength(long length) {
        if (length > MAX_RESULT_LENGTH) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "string length %s exceeds the maximum of %s".formatted(length, MAX_RESULT_LENGTH));
        }
        LargeValues.announceSize(length);
    }

    /** Throws 54000 if a computed array or a JSON container has too many elements. Passes checkpoints as the count grows. */
    public static void checkElementCount(int elementCount) {
        if (elementCount > MAX_ELEMENT_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "array or JSON value exceeds the maximum of %s elements".formatted(MAX_ELEMENT_COUNT));
        }
        LargeValues.announceSize(ELEMENT_BYTES * elementCount);
        if ((elementCount + 1) % CHECKPOINT_ELEMENT_COUNT == 0) {
            Checkpoints.passCheckpoint();
        }
    }

    /** Applies the length limit of a string type. Only an explicit cast may cut off characters other than spaces. */
    public static String applyModifiers(String text, DataType type, boolean isExplicit) {
        if (type.kind() == TypeKind.INTERNAL_CHAR) {
            return getSlice(text, 0, 1);
        }
        String result = text;
        if (type.precision() != DataType.UNSPECIFIED && text.length() > type.precision()) {
            result = getSlice(text, 0, type.precision());
            if (!isExplicit && !SPACE.matchesAllOf(text.substring(result.length()))) {
                throw new SqlException(SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type);
            }
        }
        return type.kind() == TypeKind.CHAR && !type.storesPadding() ? removePadding(result) : result;
    }

    public static String removePadding(String text) {
        return SPACE.trimTrailingFrom(Checkpoints.wrapText(text));
    }
}
