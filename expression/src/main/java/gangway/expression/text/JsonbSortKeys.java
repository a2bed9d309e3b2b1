package gangway.expression.text;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes jsonb values as text whose equality and code point order are those of the values in PostgreSQL. */
public final class JsonbSortKeys {
    private JsonbSortKeys() {}

    /** Returns the key of a boxed jsonb value, or the array of the keys of an array. */
    public static @Nullable Object encodeValue(@Nullable Object value) {
        if (value instanceof List<?> elements) {
            List<@Nullable Object> keys = new ArrayList<>();
            elements.forEach(element -> keys.add(encodeValue(element)));
            return keys;
        }
        if (!(value instanceof String json)) {
            return null;
        }
        StringBuilder key = new StringBuilder();
        // An empty array is the least value at the top level only.
        if (!json.equals("[]")) {
            appendValue(json, key);
        }
        return key.toString();
    }

    /** No encoding is a prefix of another, and its first letter orders the types. */
    private static void appendValue(String json, StringBuilder key) {
        switch (JsonText.getTypeName(json)) {
            case "null" -> key.append('A');
            case "string" -> appendString(JsonText.unquoteString(json), key.append('B'));
            case "number" -> appendNumber(new BigDecimal(json), key.append('C'));
            case "boolean" -> key.append('D').append(json);
            case "array" -> appendMembers(JsonText.getMembers(json), key.append('E'));
            default -> appendMembers(JsonText.getMembers(json), key.append('F'));
        }
    }

    private static void appendMembers(List<JsonText.Member> members, StringBuilder key) {
        key.append(HexFormat.of().toHexDigits(members.size()));
        for (JsonText.Member member : members) {
            appendString(member.key(), key);
            appendValue(member.value(), key);
        }
    }

    private static void appendString(String text, StringBuilder key) {
        key.append(text.replace("\2", "\2\3").replace("\1", "\2\2")).append('\1');
    }

    /** Appends the sign, exponent and significant digits. For a negative number, the last two are complemented. */
    private static void appendNumber(BigDecimal number, StringBuilder key) {
        key.append(number.signum() + 1);
        if (number.signum() == 0) {
            return;
        }
        boolean isNegative = number.signum() < 0;
        int exponent = number.precision() - number.scale();
        key.append(HexFormat.of().toHexDigits((isNegative ? -exponent : exponent) ^ Integer.MIN_VALUE));
        String digits = CharMatcher.is('0')
                .trimTrailingFrom(number.unscaledValue().abs().toString());
        digits.chars().forEach(digit -> key.append(isNegative ? '9' - digit : digit - '0'));
        key.append(isNegative ? '~' : '!');
    }
}
