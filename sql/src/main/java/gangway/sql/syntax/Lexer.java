package gangway.sql.syntax;

import com.google.common.base.Ascii;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.sql.syntax.Token.Kind;
import java.math.BigInteger;

/** Finds token boundaries by PostgreSQL's rules. It allocates only when {@link #decodeValue} is called. */
final class Lexer {
    private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
    private static final String NONSTANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";
    private static final int MAX_IDENTIFIER_BYTES = 63;
    private static final int MAX_NUMBER_LENGTH = 2000;

    private final String sql;
    private Kind kind = Kind.END;
    private int start;
    private int end;
    private int position = 1;

    Lexer(String sql) {
        this.sql = sql;
    }

    int getStart() {
        return start;
    }

    int getEnd() {
        return end;
    }

    int getPosition() {
        return position;
    }

    boolean isAtWord(String word) {
        return end - start == word.length() && sql.regionMatches(true, start, word, 0, word.length());
    }

    /** Moves to the next token and returns its kind. */
    Kind scanToken() {
        skipWhitespaceAndComments();
        markStart();
        kind = end == sql.length() ? Kind.END : scanNonEmptyToken(sql.charAt(end));
        return kind;
    }

    /** Returns the value of the current token. */
    String decodeValue() {
        String text = sql.substring(start, end);
        return switch (kind) {
            // N'text' is a literal of type nchar.
            case WORD ->
                sql.regionMatches(true, start, "n'", 0, 2) ? "nchar" : truncateIdentifier(Ascii.toLowerCase(text));
            case QUOTED_IDENTIFIER ->
                truncateIdentifier(text.substring(1, text.length() - 1).replace("\"\"", "\""));
            case STRING -> StringLiterals.decodeLiteral(text, position);
            case NUMBER -> decodeNumber(text.replace("_", ""));
            case PARAMETER -> text.substring(1);
            case OPERATOR -> text.equals("!=") ? "<>" : text;
            case PUNCTUATION, END -> text;
        };
    }

    private void markStart() {
        position += sql.codePointCount(start, end);
        start = end;
    }

    private Kind scanNonEmptyToken(char first) {
        char second = getCharacter(end + 1);
        if (isIdentifierStart(first)) {
            if (second == '\'' && Ascii.toLowerCase(first) == 'e') {
                end++;
                return scanString(true);
            }
            if (second == '&' && Ascii.toLowerCase(first) == 'u' && "'\"".indexOf(getCharacter(end + 2)) >= 0) {
                throw SqlText.createUnsupported("U& quoting", position);
            }
            if (second == '\'' && "bBxX".indexOf(first) >= 0) {
                throw SqlText.createUnsupported("a bit string", position);
            }
            skipIdentifier();
            return Kind.WORD;
        }
        if (isDigit(first, 10) || (first == '.' && isDigit(second, 10))) {
            return scanNumber();
        }
        if (first == '\'') {
            return scanString(false);
        }
        if (first == '"') {
            skipQuoted('"', false, "unterminated quoted identifier");
            if (end - start == 2) {
                throw createError("zero-length delimited identifier");
            }
            return Kind.QUOTED_IDENTIFIER;
        }
        if (first == '$') {
            return scanDollarToken();
        }
        if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
            return scanOperator();
        }
        end += first == ':' && (second == ':' || second == '=') ? 2 : 1;
        return Kind.PUNCTUATION;
    }

    private void skipWhitespaceAndComments() {
        end = skipWhitespaceAndLineComments(sql, end);
        while (sql.startsWith("/*", end)) {
            markStart();
            int depth = 0;
            do {
                if (end >= sql.length()) {
                    throw createError("unterminated /* comment");
                }
                int depthChange = sql.startsWith("/*", end) ? 1 : sql.startsWith("*/", end) ? -1 : 0;
                depth += depthChange;
                end += depthChange == 0 ? 1 : 2;
            } while (depth > 0);
            end = skipWhitespaceAndLineComments(sql, end);
        }
    }

    static int skipWhitespaceAndLineComments(String text, int startIndex) {
        boolean isInComment = false;
        for (int index = startIndex; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character == '\n' || character == '\r') {
                isInComment = false;
            } else if (character == '-' && text.startsWith("--", index)) {
                isInComment = true;
            } else if (!isInComment && character != ' ' && (character < '\t' || character > '\f')) {
                return index;
            }
        }
        return text.length();
    }

    private void skipIdentifier() {
        char character = getCharacter(end);
        while (isIdentifierStart(character) || isDigit(character, 10) || character == '$') {
            character = getCharacter(++end);
        }
    }

    /** Scans a string. Two quoted segments that are separated by a line break are one string. */
    private Kind scanString(boolean hasEscapes) {
        while (true) {
            skipQuoted('\'', hasEscapes, "unterminated quoted string");
            int next = skipWhitespaceAndLineComments(sql, end);
            if (getCharacter(next) != '\'' || sql.indexOf('\n', end, next) < 0) {
                return Kind.STRING;
            }
            end = next;
        }
    }

    private void skipQuoted(char quote, boolean hasEscapes, String errorMessage) {
        end++;
        while (end < sql.length()) {
            char character = sql.charAt(end++);
            if (character == quote && getCharacter(end) != quote) {
                return;
            }
            if (character == quote || (hasEscapes && character == '\\')) {
                end++;
            }
        }
        end = sql.length();
        throw createError(errorMessage);
    }

    private Kind scanDollarToken() {
        end++;
        if (isDigit(getCharacter(end), 10)) {
            skipDigits(10);
            rejectTrailingIdentifier("parameter");
            return Kind.PARAMETER;
        }
        while (isIdentifierStart(getCharacter(end)) || isDigit(getCharacter(end), 10)) {
            end++;
        }
        if (getCharacter(end) != '$') {
            throw createError("syntax error");
        }
        String delimiter = sql.substring(start, ++end);
        int closingIndex = sql.indexOf(delimiter, end);
        if (closingIndex < 0) {
            throw createError("unterminated dollar-quoted string");
        }
        end = closingIndex + delimiter.length();
        return Kind.STRING;
    }

    private Kind scanNumber() {
        int radix = getRadix();
        end += radix == 10 ? 0 : 2;
        skipDigits(radix);
        if (radix == 10) {
            if (getCharacter(end) == '.') {
                end++;
                skipDigits(10);
            }
            int exponentStart = end + (getCharacter(end + 1) == '+' || getCharacter(end + 1) == '-' ? 2 : 1);
            if (Ascii.toLowerCase(getCharacter(end)) == 'e' && isDigit(getCharacter(exponentStart), 10)) {
                end = exponentStart;
                skipDigits(10);
            }
        }
        rejectTrailingIdentifier("numeric literal");
        if (end - start > MAX_NUMBER_LENGTH) {
            throw SqlText.createError(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "numeric literal is longer than " + MAX_NUMBER_LENGTH + " characters",
                    position);
        }
        return Kind.NUMBER;
    }

    private int getRadix() {
        int radix = switch (Ascii.toLowerCase(getCharacter(start + 1))) {
            case 'x' -> 16;
            case 'o' -> 8;
            case 'b' -> 2;
            default -> 10;
        };
        return sql.charAt(start) == '0' && isDigit(getCharacter(start + 2), radix) ? radix : 10;
    }

    private String decodeNumber(String digits) {
        int radix = getRadix();
        return radix == 10 ? digits : new BigInteger(digits.substring(2), radix).toString();
    }

    private void skipDigits(int radix) {
        while (isDigit(getCharacter(end), radix)) {
            end += getCharacter(end + 1) == '_' && isDigit(getCharacter(end + 2), radix) ? 2 : 1;
        }
    }

    private void rejectTrailingIdentifier(String tokenDescription) {
        if (isIdentifierStart(getCharacter(end))) {
            skipIdentifier();
            throw createError("trailing junk after " + tokenDescription);
        }
    }

    private Kind scanOperator() {
        boolean mayEndWithSign = false;
        do {
            mayEndWithSign |= NONSTANDARD_OPERATOR_CHARACTERS.indexOf(sql.charAt(end++)) >= 0;
            if (end - start > MAX_IDENTIFIER_BYTES) {
                throw createError("operator too long");
            }
        } while (OPERATOR_CHARACTERS.indexOf(getCharacter(end)) >= 0
                && !sql.startsWith("--", end)
                && !sql.startsWith("/*", end));
        // In "a<-1" the sign belongs to the operand.
        while (!mayEndWithSign && end - start > 1 && "+-".indexOf(sql.charAt(end - 1)) >= 0) {
            end--;
        }
        return end - start == 2 && sql.startsWith("=>", start) ? Kind.PUNCTUATION : Kind.OPERATOR;
    }

    private char getCharacter(int index) {
        return index < sql.length() ? sql.charAt(index) : '\0';
    }

    private SqlException createError(String message) {
        return SqlText.createSyntaxError(message, sql.substring(start, end), position);
    }

    static boolean isDigit(char character, int radix) {
        return radix == 10
                ? character >= '0' && character <= '9'
                : character < 128 && Character.digit(character, radix) >= 0;
    }

    private static boolean isIdentifierStart(char character) {
        return Ascii.isLowerCase(character) || Ascii.isUpperCase(character) || character == '_' || character >= 128;
    }

    private static String truncateIdentifier(String identifier) {
        int byteCount = 0;
        for (int index = 0; index < identifier.length(); index = identifier.offsetByCodePoints(index, 1)) {
            int codePoint = identifier.codePointAt(index);
            byteCount += codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
            if (byteCount > MAX_IDENTIFIER_BYTES) {
                return identifier.substring(0, index);
            }
        }
        return identifier;
    }
}
