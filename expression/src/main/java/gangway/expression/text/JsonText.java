package gangway.expression.text;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Scans JSON. Values stay source text, because the json type preserves white space, key order and duplicate keys. */
public final class JsonText {
    private static final int MAX_DEPTH = 500;
    private static final Pattern STRING =
            Pattern.compile("\"(?:[^\"\\\\\\x00-\\x1f]++|\\\\[\"\\\\/bfnrt]|\\\\u[0-9a-fA-F]{4})*+\"");
    private static final Pattern LITERAL =
            Pattern.compile("true|false|null|-?(?:0|[1-9]\\d*+)(?:\\.\\d++)?(?:[eE][+-]?\\d++)?");
    private static final String ESCAPE_LETTERS = "\"\\bfnrt";
    private static final String ESCAPED_CHARACTERS = "\"\\\b\f\n\r\t";

    /** A member of an object, or an element of an array, whose key is then empty. {@code value} is JSON text. */
    public record Member(String key, String value) {}

    private final String text;
    private final List<Member> members = new ArrayList<>();
    private int position;

    private JsonText(String text) {
        this.text = text;
    }

    /** Throws 22P02 unless {@code text} is one JSON value. */
    public static void validate(String text) {
        new JsonText(text).scanDocument();
    }

    /** Returns the members of an object or the elements of an array, and nothing for a scalar. */
    public static List<Member> getMembers(String json) {
        JsonText scanner = new JsonText(json);
        scanner.scanDocument();
        return scanner.members;
    }

    /** Returns the result of {@code json_typeof}. */
    public static String getTypeName(String json) {
        return switch (json.stripLeading().charAt(0)) {
            case '{' -> "object";
            case '[' -> "array";
            case '"' -> "string";
            case 't', 'f' -> "boolean";
            case 'n' -> "null";
            default -> "number";
        };
    }

    public static String quoteString(String value) {
        StringBuilder json = new StringBuilder("\"");
        for (int index = 0; index < value.length(); index++) {
            char character = value.charAt(index);
            int escapeIndex = ESCAPED_CHARACTERS.indexOf(character);
            if (escapeIndex >= 0) {
                json.append('\\').append(ESCAPE_LETTERS.charAt(escapeIndex));
            } else if (character < ' ') {
                json.append("\\u").append(HexFormat.of().toHexDigits(character));
            } else {
                json.append(character);
            }
        }
        return json.append('"').toString();
    }

    /** Returns the value of a valid JSON string literal. */
    public static String unquoteString(String literal) {
        StringBuilder value = new StringBuilder();
        int index = 1;
        while (index < literal.length() - 1) {
            char character = literal.charAt(index++);
            if (character != '\\') {
                value.append(character);
            } else if (literal.charAt(index) == 'u') {
                value.append((char) HexFormat.fromHexDigits(literal, index + 1, index + 5));
                index += 5;
            } else {
                char letter = literal.charAt(index++);
                value.append(letter == '/' ? letter : ESCAPED_CHARACTERS.charAt(ESCAPE_LETTERS.indexOf(letter)));
            }
        }
        if (value.codePoints()
                .anyMatch(codePoint -> codePoint == 0 || Character.getType(codePoint) == Character.SURROGATE)) {
            throw new SqlException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "JSON string %s has a Unicode escape that text cannot hold".formatted(literal));
        }
        return value.toString();
    }

    private void scanDocument() {
        skipWhitespace();
        scanValue(0);
        skipWhitespace();
        requireSyntax(position == text.length());
    }

    private void scanValue(int depth) {
        if (depth > MAX_DEPTH) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX, "JSON nesting exceeds the maximum depth of " + MAX_DEPTH);
        }
        if (acceptCharacter('{')) {
            scanMembers(depth, '}');
        } else if (acceptCharacter('[')) {
            scanMembers(depth, ']');
        } else {
            scanToken(text.startsWith("\"", position) ? STRING : LITERAL);
        }
    }

    private void scanMembers(int depth, char terminator) {
        if (acceptCharacter(terminator)) {
            return;
        }
        do {
            skipWhitespace();
            String key = "";
            if (terminator == '}') {
                int keyStart = position;
                scanToken(STRING);
                key = depth == 0 ? unquoteString(text.substring(keyStart, position)) : "";
                requireSyntax(acceptCharacter(':'));
                skipWhitespace();
            }
            int valueStart = position;
            scanValue(depth + 1);
            if (depth == 0) {
                members.add(new Member(key, text.substring(valueStart, position)));
            }
        } while (acceptCharacter(','));
        requireSyntax(acceptCharacter(terminator));
    }

    private void scanToken(Pattern pattern) {
        Matcher matcher = pattern.matcher(text).region(position, text.length());
        requireSyntax(matcher.lookingAt());
        position = matcher.end();
    }

    private boolean acceptCharacter(char expected) {
        skipWhitespace();
        boolean isPresent = position < text.length() && text.charAt(position) == expected;
        position += isPresent ? 1 : 0;
        return isPresent;
    }

    private void skipWhitespace() {
        while (position < text.length() && " \t\r\n".indexOf(text.charAt(position)) >= 0) {
            position++;
        }
    }

    private void requireSyntax(boolean isValid) {
        if (!isValid) {
            throw new SqlException(
                    new SqlError(SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
                            .withDetail("The syntax error is at character %s.".formatted(position + 1)));
        }
    }
}
