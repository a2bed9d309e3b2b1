package gangway.expression.text;

import com.google.common.base.CharMatcher;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.expression.Checkpoints;
import gangway.expression.value.ValueErrors;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The hex and escape forms of bytea. A bytea value is held as its hex form. */
public final class ByteaText {
    private static final Pattern ESCAPE = Pattern.compile("\\\\(\\\\|[0-3][0-7][0-7])?");
    private static final CharMatcher WHITESPACE = CharMatcher.inRange('\t', ' ').and(CharMatcher.anyOf(" \t\r\n"));

    private ByteaText() {}

    public static String formatBytes(byte[] bytes) {
        return "\\x" + formatHex(bytes);
    }

    public static String formatHex(byte[] bytes) {
        StringJoiner digits = new StringJoiner("");
        Checkpoints.forEachChunk(
                0, bytes.length, (start, end) -> digits.add(HexFormat.of().formatHex(bytes, start, end)));
        return digits.toString();
    }

    /** Removes the white space that hexadecimal and base64 input may contain. */
    public static String removeWhitespace(String text) {
        if (WHITESPACE.matchesNoneOf(Checkpoints.wrapText(text))) {
            return text;
        }
        StringJoiner result = new StringJoiner("");
        Checkpoints.forEachChunk(
                0, text.length(), (start, end) -> result.add(WHITESPACE.removeFrom(text.substring(start, end))));
        return result.toString();
    }

    public static byte[] parseBytes(String text) {
        return text.startsWith("\\x") ? parseHex(text.substring(2)) : parseEscaped(text);
    }

    public static byte[] parseHex(String text) {
        String digits = removeWhitespace(text);
        ByteBuffer bytes = ByteBuffer.allocate(digits.length() / 2);
        try {
            Checkpoints.forEachChunk(
                    0,
                    digits.length(),
                    (start, end) -> bytes.put(HexFormat.of().parseHex(digits.substring(start, end))));
            return bytes.array();
        } catch (IllegalArgumentException exception) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "invalid hexadecimal data: " + exception.getMessage(), exception);
        }
    }

    public static byte[] parseEscaped(String text) {
        OutputBuffer output = new OutputBuffer();
        Matcher matcher = ESCAPE.matcher(Checkpoints.wrapText(text));
        int position = 0;
        while (matcher.find()) {
            String escape = matcher.group(1);
            if (escape == null) {
                throw ValueErrors.createInvalidText(TypeKind.BYTEA, text);
            }
            output.writeUtf8(text.substring(position, matcher.start()));
            output.writeByte(escape.equals("\\") ? '\\' : Integer.parseInt(escape, 8));
            position = matcher.end();
        }
        output.writeUtf8(text.substring(position));
        return output.toByteArray();
    }
}
