package gangway.expression.text;

import com.google.common.base.CharMatcher;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.expression.Checkpoints;
import gangway.expression.value.ValueErrors;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The hex and escape forms of bytea. A bytea value is held as its hex form. */
public final class ByteaText {
    private static final Pattern ESCAPE = Pattern.compile("\\\\(\\\\|[0-3][0-7][0-7])?");
    private static final CharMatcher WHITESPACE = CharMatcher.inRange('\t', ' ').and(CharMatcher.anyOf(" \t\r\n"));

    private ByteaText() {}

    public static String formatBytes(byte[] bytes) {
        Checkpoints.passIfDue(bytes.length);
        return "\\x" + HexFormat.of().formatHex(bytes);
    }

    public static byte[] parseBytes(String text) {
        return text.startsWith("\\x") ? parseHex(text.substring(2)) : parseEscaped(text);
    }

    public static byte[] parseHex(String digits) {
        Checkpoints.passIfDue(digits.length());
        try {
            return HexFormat.of().parseHex(WHITESPACE.removeFrom(digits));
        } catch (IllegalArgumentException exception) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "invalid hexadecimal data: " + exception.getMessage(), exception);
        }
    }

    public static byte[] parseEscaped(String text) {
        OutputBuffer output = new OutputBuffer();
        Matcher matcher = ESCAPE.matcher(text);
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
