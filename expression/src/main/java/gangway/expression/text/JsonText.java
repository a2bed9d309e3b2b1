package gangway.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Checkpoints;
import gangway.expression.value.Texts;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes JSON apart. Values stay source text, because the json type preserves white space, key order and duplicate keys. */
public final class JsonText {

    private static final String ESCAPE_LETTERS = "\"\\bfnrt";
    private static final String ESCAPED_CHARACTERS = "\"\\\b\f\n\r\t";

    /** A member of an object, or an element of an array, whose key is then empty. {@code value} is JSON text. */
    public record Member(String key, String value) {}

    private JsonText() {}

    /** Throws 22P02 unless {@code json} is one JSON value. */
    public static void validate(Utf8Slice json) {
        JsonScanner.scanDocument(json, (_, _, _, _) -> {});
    }

    /** Returns the members of an object or the elements of an array, and nothing for a scalar. */
    public static List<Member> getMembers(String json) {
        Checkpoints.passIfDue(json.length()); // Callers scan each level of a nested document again.
        Checkpoints.passSampledCheckpoint();
        Utf8Slice text = Utf8Slice.of(json);
        byte[] bytes = text.getBytes();
        List<Member> members = new ArrayList<>();
        JsonScanner.scanDocument(text, (keyStart, keyEnd, valueStart, valueEnd) -> {
            String key = keyStart == keyEnd ? "" : unquoteString(new String(bytes, keyStart, keyEnd - keyStart, UTF_8));
            members.add(new Member(key, text.decodeRange(valueStart, valueEnd)));
            Texts.checkElementCount(members.size());
        });
        return members;
    }

    /** Narrows an array to its element at {@code index}, which counts from the end if negative, or returns false if there is none. */
    public static boolean selectElement(Utf8Slice json, int index) {
        int documentStart = json.getStart();
        int[] remainingCount = {index};
        if (index < 0) {
            JsonScanner.scanDocument(json, (_, _, _, _) -> remainingCount[0]++);
        }
        JsonScanner.scanDocument(json, (keyStart, keyEnd, valueStart, valueEnd) -> {
            if (keyStart == keyEnd && remainingCount[0]-- == 0) {
                json.setRange(valueStart, valueEnd);
            }
        });
        return json.getStart() != documentStart;
    }

    /** Returns the text of a JSON value, which may reuse {@code json}: a string's content, and null for JSON's null. */
    public static @Nullable Utf8Slice convertToText(Utf8Slice json) {
        return switch (json.getBytes()[json.getStart()]) {
            case 'n' -> null;
            case '"' -> unquoteString(json);
            default -> json;
        };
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
        Checkpoints.passSampledCheckpoint();
        StringBuilder json = new StringBuilder("\"");
        int stepCount = 0;
        for (int index = 0; index < value.length(); index++) {
            stepCount = Checkpoints.passIfDue(stepCount + 1);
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
        if (literal.indexOf('\\') < 0) {
            return literal.substring(1, literal.length() - 1);
        }
        StringBuilder value = new StringBuilder();
        int index = 1;
        int stepCount = 0;
        while (index < literal.length() - 1) {
            stepCount = Checkpoints.passIfDue(stepCount + 1);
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
        String text = value.toString();
        if (Checkpoints.wrapText(text)
                .codePoints()
                .anyMatch(codePoint -> codePoint == 0 || Character.getType(codePoint) == Character.SURROGATE)) {
            throw new SqlException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "JSON string %s has a Unicode escape that text cannot hold".formatted(literal));
        }
        return text;
    }

    static boolean hasEscapes(Utf8Slice literal) {
        return JsonFields.hasEscapes(literal.getBytes(), literal.getStart(), literal.getEnd());
    }

    static Utf8Slice unquoteString(Utf8Slice literal) {
        return hasEscapes(literal)
                ? Utf8Slice.of(unquoteString(literal.toString()))
                : literal.setRange(literal.getStart() + 1, literal.getEnd() - 1);
    }
}
