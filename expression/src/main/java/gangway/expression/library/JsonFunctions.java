package gangway.expression.library;

import com.google.common.primitives.Ints;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.expression.SessionValues;
import gangway.expression.Volatility;
import gangway.expression.kernel.Row;
import gangway.expression.kernel.RowFunction;
import gangway.expression.text.JsonText;
import gangway.expression.text.TextCodec;
import gangway.expression.value.ValueErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Accessors and constructors of the json type. */
final class JsonFunctions {
    private JsonFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        defineAccessor(library, "->", "->>", "(json,text)", row -> findField(row.getText(0), row.getText(1)));
        defineAccessor(library, "->", "->>", "(json,int4)", row -> findElement(row.getText(0), row.getInt(1)));
        defineAccessor(library, "#>", "#>>", "(json,text[])", row -> followPath(row.getText(0), row.getArray(1)));
        defineAccessor(
                library,
                "json_extract_path",
                "json_extract_path_text",
                "(json,text...)",
                row -> followPath(row.getText(0), row.getValues().subList(1, row.getCount())));
        library.define("json_typeof(json) text", row -> getTypeName(row.getText(0)));
        library.define("json_array_length(json) int4", row ->
                (long) requireMembers(row, "array").size());
        library.define(
                        "json_array_elements(json) json",
                        row -> requireMembers(row, "array").stream()
                                .map(JsonText.Member::value)
                                .iterator())
                .markSetReturning();
        library.define("json_array_elements_text(json) text", row -> {
                    List<@Nullable String> elements = new ArrayList<>();
                    requireMembers(row, "array").forEach(member -> elements.add(convertToText(member.value())));
                    return elements.iterator();
                })
                .markSetReturning();
        library.define(
                        "json_object_keys(json) text",
                        row -> requireMembers(row, "object").stream()
                                .map(JsonText.Member::key)
                                .iterator())
                .markSetReturning();
        library.define("to_json(any) json", row -> convertArgument(row, 0)).setVolatility(Volatility.STABLE);
        library.define("array_to_json(anyarray) json", row -> convertArgument(row, 0))
                .setVolatility(Volatility.STABLE);
        library.define(
                        "json_build_array(any?...) json",
                        row -> IntStream.range(0, row.getCount())
                                .mapToObj(index -> convertArgument(row, index))
                                .collect(Collectors.joining(", ", "[", "]")))
                .acceptNulls()
                .setVolatility(Volatility.STABLE);
        library.define("json_build_object(any?...) json", JsonFunctions::buildObject)
                .acceptNulls()
                .setVolatility(Volatility.STABLE);
    }

    /** Defines {@code accessor} twice: returning json, and returning text. */
    private static void defineAccessor(
            FunctionLibrary library, String jsonName, String textName, String parameters, RowFunction accessor) {
        library.define(jsonName + parameters + " json", accessor);
        library.define(textName + parameters + " text", row -> convertToText((String) accessor.apply(row)));
    }

    private static String getTypeName(String json) {
        return switch (json.stripLeading().charAt(0)) {
            case '{' -> "object";
            case '[' -> "array";
            case '"' -> "string";
            case 't', 'f' -> "boolean";
            case 'n' -> "null";
            default -> "number";
        };
    }

    private static List<JsonText.Member> requireMembers(Row row, String expectedType) {
        String actualType = getTypeName(row.getText(0));
        if (!actualType.equals(expectedType)) {
            throw ValueErrors.createInvalidParameter(
                    "argument must be a JSON %s, but its type is %s".formatted(expectedType, actualType));
        }
        return JsonText.getMembers(row.getText(0));
    }

    /** Of several members with {@code key}, the last one counts. */
    private static @Nullable String findField(String json, String key) {
        List<JsonText.Member> members = getTypeName(json).equals("object") ? JsonText.getMembers(json) : List.of();
        return members.reversed().stream()
                .filter(member -> member.key().equals(key))
                .findFirst()
                .map(JsonText.Member::value)
                .orElse(null);
    }

    private static @Nullable String findElement(String json, int index) {
        List<JsonText.Member> elements = getTypeName(json).equals("array") ? JsonText.getMembers(json) : List.of();
        return index >= -elements.size() && index < elements.size()
                ? elements.get(Math.floorMod(index, elements.size())).value()
                : null;
    }

    private static @Nullable String followPath(String json, List<@Nullable Object> path) {
        String current = json.strip();
        for (Object step : path) {
            if (current == null || !(step instanceof String key)) {
                return null;
            }
            Integer index = getTypeName(current).equals("array") ? Ints.tryParse(key) : null;
            current = index == null ? findField(current, key) : findElement(current, index);
        }
        return current;
    }

    private static @Nullable String convertToText(@Nullable String json) {
        if (json == null || json.equals("null")) {
            return null;
        }
        return json.startsWith("\"") ? JsonText.unquoteString(json) : json;
    }

    private static String buildObject(Row row) {
        if (row.getCount() % 2 != 0) {
            throw ValueErrors.createInvalidParameter("argument list must have even number of elements");
        }
        StringJoiner object = new StringJoiner(", ", "{", "}");
        for (int index = 0; index < row.getCount(); index += 2) {
            if (row.isNull(index)) {
                throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "null value not allowed for object key");
            }
            if (row.getType(index).kind() == TypeKind.ARRAY
                    || row.getType(index).kind() == TypeKind.JSON) {
                throw ValueErrors.createInvalidParameter("key value must be scalar, not array, composite, or json");
            }
            String key = convertArgument(row, index);
            object.add(
                    (key.startsWith("\"") ? key : JsonText.quoteString(key)) + " : " + convertArgument(row, index + 1));
        }
        return object.toString();
    }

    private static String convertArgument(Row row, int index) {
        return convertToJson(row.getType(index), row.getValue(index), row.getSession());
    }

    private static String convertToJson(DataType type, @Nullable Object value, SessionValues session) {
        if (value == null || value instanceof Boolean) {
            return String.valueOf(value);
        }
        if (value instanceof List<?> elements) {
            return elements.stream()
                    .map(element -> convertToJson(type.requireElementType(), element, session))
                    .collect(Collectors.joining(",", "[", "]"));
        }
        String text = TextCodec.forType(type, session).formatValue(value);
        return switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT, NUMERIC, JSON -> text;
            case REAL, DOUBLE -> Double.isFinite((Double) value) ? text : JsonText.quoteString(text);
            case TIMESTAMP, TIMESTAMPTZ ->
                JsonText.quoteString(text.replaceFirst(" ", "T").replaceFirst("([+-]\\d\\d)($| BC)", "$1:00$2"));
            default -> JsonText.quoteString(text);
        };
    }
}
