package gangway.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import gangway.columnar.SqlState;
import java.io.ByteArrayOutputStream;

/** Decodes one string token whose boundaries the lexer has checked. */
final class StringLiterals {
    private final String source;
    private final int position;
    // Octal and hexadecimal escapes denote bytes, so the value is assembled in UTF-8.
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private int index;

    private StringLiterals(String source, int position) {
        this.source = source;
        this.position = position;
        this.index = source.indexOf('\'') + 1;
    }

    static String decodeLiteral(String source, int position) {
        if (source.charAt(0) == '$') {
            int delimiterLength = source.indexOf('$', 1) + 1;
            return source.substring(delimiterLength, source.length() - delimiterLength);
        }
        if (source.charAt(0) == '\'' && source.indexOf('\'', 1) == source.length() - 1) {
            return source.substring(1, source.length() - 1);
        }
        return new StringLiterals(source, position).decodeSegments();
    }

    private String decodeSegments() {
        boolean hasEscapes = Ascii.toLowerCase(source.charAt(0)) == 'e';
        while (index < source.length() - 1) {
            int codePoint = readCodePoint();
            if (codePoint == '\\' && hasEscapes) {
                decodeEscape();
            } else if (codePoint != '\'') {
                writeCodePoint(codePoint);
            } else if (source.charAt(index) == '\'') {
                writeCodePoint(readCodePoint());
            } else {
                index = Lexer.skipWhitespaceAndLineComments(source, index) + 1;
            }
        }
        String value = bytes.toString(UTF_8);
        if (!Utf8.isWellFormed(bytes.toByteArray()) || value.indexOf('\0') >= 0) {
            throw SqlText.createError(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"", position);
        }
        return value;
    }

    private void decodeEscape() {
        if (Lexer.isDigit(source.charAt(index), 8)) {
            bytes.write(readDigits(8, 3));
            return;
        }
        int escape = readCodePoint();
        switch (escape) {
            case 'b' -> bytes.write('\b');
            case 'f' -> bytes.write('\f');
            case 'n' -> bytes.write('\n');
            case 'r' -> bytes.write('\r');
            case 't' -> bytes.write('\t');
            case 'v' -> bytes.write(Ascii.VT);
            case 'x' -> bytes.write(Lexer.isDigit(source.charAt(index), 16) ? readDigits(16, 2) : 'x');
            case 'u', 'U' -> decodeUnicodeEscape(escape == 'u' ? 4 : 8);
            default -> writeCodePoint(escape);
        }
    }

    private void decodeUnicodeEscape(int digitCount) {
        int expectedEnd = index + digitCount;
        int codePoint = readDigits(16, digitCount);
        if (index != expectedEnd) {
            throw SqlText.createError(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape", position);
        }
        if (digitCount == 4 && Character.isHighSurrogate((char) codePoint) && source.startsWith("\\u", index)) {
            index += 2;
            char low = (char) readDigits(16, 4);
            codePoint = Character.isLowSurrogate(low) ? Character.toCodePoint((char) codePoint, low) : -1;
        }
        if (!Character.isValidCodePoint(codePoint) || Character.getType(codePoint) == Character.SURROGATE) {
            throw SqlText.createError(SqlState.SYNTAX_ERROR, "invalid Unicode escape value", position);
        }
        writeCodePoint(codePoint);
    }

    private int readDigits(int radix, int maxDigitCount) {
        int value = 0;
        for (int count = 0; count < maxDigitCount && Lexer.isDigit(source.charAt(index), radix); count++) {
            value = value * radix + Character.digit(source.charAt(index++), radix);
        }
        return value;
    }

    private int readCodePoint() {
        int codePoint = source.codePointAt(index);
        index += Character.charCount(codePoint);
        return codePoint;
    }

    private void writeCodePoint(int codePoint) {
        bytes.writeBytes(Character.toString(codePoint).getBytes(UTF_8));
    }
}
