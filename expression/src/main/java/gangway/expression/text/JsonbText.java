package gangway.expression.text;

import com.google.common.base.Utf8;
import gangway.columnar.DataType;
import gangway.columnar.Values;
import gangway.expression.Checkpoints;
import gangway.expression.SessionValues;
import gangway.expression.text.JsonText.Member;
import gangway.expression.value.Texts;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the text of jsonb values: fixed white space, and distinct keys in PostgreSQL's order. */
public final class JsonbText {
    private static final Comparator<String> KEY_ORDER =
            Comparator.<String>comparingInt(Utf8::encodedLength).thenComparing(Values::compareValues);

    private JsonbText() {}

    /** Converts JSON text to jsonb, or throws 22P02. */
    public static String normalizeJson(String json) {
        JsonText.validate(Utf8Slice.of(json));
        return normalizeValue(json.strip());
    }

    /** Returns the object of {@code members}, whose values are jsonb. Of several with one key, the last counts. */
    public static String formatObject(Stream<Member> members) {
        Map<String, String> valuesByKey = new TreeMap<>(KEY_ORDER);
        members.forEachOrdered(member -> valuesByKey.put(member.key(), member.value()));
        StringJoiner object = new StringJoiner(", ", "{", "}");
        valuesByKey.forEach((key, value) -> object.add(JsonText.quoteString(key) + ": " + value));
        return object.toString();
    }

    public static String formatArray(Stream<Member> elements) {
        return elements.map(Member::value).collect(Collectors.joining(", ", "[", "]"));
    }

    /** Returns an object of {@code members} if {@code container} is an object, and otherwise an array. */
    public static String replaceMembers(String container, Stream<Member> members) {
        return container.startsWith("{") ? formatObject(members) : formatArray(members);
    }

    private static String normalizeValue(String json) {
        return switch (JsonText.getTypeName(json)) {
            case "object", "array" -> {
                List<Member> members = new ArrayList<>();
                long length = 0;
                for (Member member : JsonText.getMembers(json)) {
                    members.add(new Member(member.key(), normalizeValue(member.value())));
                    length += members.getLast().value().length(); // A number such as 1e100000 grows.
                    Texts.checkResultLength(length);
                    Checkpoints.passIfDue(members.getLast().value().length());
                }
                yield replaceMembers(json, members.stream());
            }
            case "string" -> JsonText.quoteString(JsonText.unquoteString(json));
            case "number" ->
                ((BigDecimal) TextCodec.forType(DataType.NUMERIC, SessionValues.DEFAULT)
                                .parseValue(json))
                        .toPlainString();
            default -> json;
        };
    }
}
