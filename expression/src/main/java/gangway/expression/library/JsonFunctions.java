package gangway.expression.library;

import static gangway.expression.text.JsonText.getTypeName;

import com.google.common.primitives.Ints;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.expression.Checkpoints;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Cast;
import gangway.expression.FailureRisk;
import gangway.expression.SessionValues;
import gangway.expression.Volatility;
import gangway.expression.kernel.Row;
import gangway.expression.text.JsonFields;
import gangway.expression.text.JsonText;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.TextCodec;
import gangway.expression.text.Utf8Slice;
import gangway.expression.value.Texts;
import gangway.expression.value.ValueErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Accessors and constructors of the json and jsonb types. */
public final class JsonFunctions {
    private JsonFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        defineAccessors(library, TypeKind.JSON);
        defineAccessors(library, TypeKind.JSONB);
        defineConstructors(library);
        // The analyzer builds json_to_record from this. The last argument tells whether a string keeps its quotes.
        library.define("json_record_field(json,text,bool) text", row -> {
            String value = requireMembers(row, "object").isEmpty() ? null : findField(row.getText(0), row.getText(1));
            return row.getBoolean(2) && !"null".equals(value) ? value : convertToText(value);
        });
    }

    private static void defineAccessors(FunctionLibrary library, TypeKind kind) {
        UnaryOperator<String> declare = template -> ArithmeticFunctions.declareFor(kind, template);
        defineAccessor(
                library,
                kind,
                "->",
                "->>",
                "(T,text)",
                (json, row) -> JsonFields.selectField(json, kind, row.getUtf8(1)));
        defineAccessor(library, kind, "->", "->>", "(T,int4)", (json, row) -> {
            // A jsonb scalar counts as an array of itself.
            boolean isScalar = kind == TypeKind.JSONB && "[{".indexOf(json.getBytes()[json.getStart()]) < 0;
            return isScalar ? row.getInt(1) == 0 || row.getInt(1) == -1 : JsonText.selectElement(json, row.getInt(1));
        });
        defineAccessor(
                library, kind, "#>", "#>>", "(T,text[])", (json, row) -> followPath(json, kind, row.getArray(1)));
        defineAccessor(
                library,
                kind,
                "T_extract_path",
                "T_extract_path_text",
                "(T,text...)",
                (json, row) -> followPath(json, kind, row.getValues().subList(1, row.getCount())));
        library.define(declare.apply("T_typeof(T) text"), row -> getTypeName(row.getText(0)))
                .setFailureRisk(getAccessRisk(kind));
        library.define(declare.apply("T_array_length(T) int4"), row ->
                (long) requireMembers(row, "array").size());
        library.define(
                        declare.apply("T_object_keys(T) text"),
                        row -> requireMembers(row, "object").stream()
                                .map(JsonText.Member::key)
                                .iterator())
                .markSetReturning();
        // The analyzer combines the keys and values of an object to json_each.
        Map.of("array", "T_array_elements", "object", "T_object_values").forEach((container, name) -> {
            library.define(
                            declare.apply(name + "(T) T"),
                            row -> requireMembers(row, container).stream()
                                    .map(JsonText.Member::value)
                                    .iterator())
                    .markSetReturning();
            library.define(declare.apply(name + "_text(T) text"), row -> {
                        List<@Nullable String> values = new ArrayList<>();
                        requireMembers(row, container).forEach(member -> values.add(convertToText(member.value())));
                        return values.iterator();
                    })
                    .markSetReturning();
        });
    }

    private static void defineConstructors(FunctionLibrary library) {
        for (String id : List.of("to_json(any)", "json_build_array(any?...)", "json_build_object(any?...)")) {
            library.defineRewrite(
                    id.replace("json", "jsonb") + " jsonb",
                    call -> new Cast(new Call(id, call.arguments(), DataType.of(TypeKind.JSON)), call.type(), true));
        }
        // The analyzer uses the next three for a whole row, and for the JSON aggregates, which it computes by
        // array_agg.
        library.define("json_build_row(any?...) json", row -> buildObject(row, ",", ":"))
                .acceptNulls()
                .setCacheableVolatility(Volatility.STABLE);
        library.define("json_agg_finalfn(anyarray,bool) json", JsonFunctions::formatAggregatedArray)
                .setCacheableVolatility(Volatility.STABLE);
        library.define(
                "json_object_agg_finalfn(json[]) json",
                row -> row.getArray(0).stream()
                        .flatMap(object -> JsonText.getMembers(String.valueOf(object)).stream())
                        .map(member -> JsonText.quoteString(member.key()) + " : " + member.value())
                        .collect(Collectors.joining(", ", "{ ", " }")));
        library.define("to_json(any) json", row -> convertArgument(row, 0)).setCacheableVolatility(Volatility.STABLE);
        library.define("array_to_json(anyarray) json", row -> convertArgument(row, 0))
                .setCacheableVolatility(Volatility.STABLE);
        library.define(
                        "json_build_array(any?...) json",
                        row -> IntStream.range(0, row.getCount())
                                .mapToObj(index -> convertArgument(row, index))
                                .collect(Collectors.joining(", ", "[", "]")))
                .acceptNulls()
                .setCacheableVolatility(Volatility.STABLE);
        library.define("json_build_object(any?...) json", row -> buildObject(row, ", ", " : "))
                .acceptNulls()
                .setCacheableVolatility(Volatility.STABLE);
    }

    /** Defines a function that narrows a document by {@code selector} twice: returning {@code kind}, and returning text. */
    private static void defineAccessor(
            FunctionLibrary library,
            TypeKind kind,
            String jsonName,
            String textName,
            String parameters,
            BiPredicate<Utf8Slice, Row> selector) {
        library.defineUnboxedText(ArithmeticFunctions.declareFor(kind, jsonName + parameters + " T"), (row, output) -> {
                    Utf8Slice json = row.getUtf8(0);
                    writeResult(row, selector.test(json, row) ? json : null, output);
                })
                .setFailureRisk(getAccessRisk(kind));
        library.defineUnboxedText(
                        ArithmeticFunctions.declareFor(kind, textName + parameters + " text"), (row, output) -> {
                            Utf8Slice json = row.getUtf8(0);
                            writeResult(row, selector.test(json, row) ? JsonText.convertToText(json) : null, output);
                        })
                .setFailureRisk(getAccessRisk(kind));
    }

    /** Only a json text can have an escape that stands for no valid text. */
    private static FailureRisk getAccessRisk(TypeKind kind) {
        return kind == TypeKind.JSONB ? FailureRisk.NONE : FailureRisk.ORDINARY_VALUES;
    }

    private static List<JsonText.Member> requireMembers(Row row, String expectedType) {
        String actualType = getTypeName(row.getText(0));
        if (!actualType.equals(expectedType)) {
            throw ValueErrors.createInvalidParameter(
                    "argument must be a JSON %s, but its type is %s".formatted(expectedType, actualType));
        }
        return JsonText.getMembers(row.getText(0));
    }

    private static void writeResult(Row row, @Nullable Utf8Slice result, OutputBuffer output) {
        if (result == null) {
            row.setResultNull();
        } else {
            result.writeTo(output);
        }
    }

    private static @Nullable String findField(String json, String key) {
        Utf8Slice field = Utf8Slice.of(json);
        return JsonFields.selectField(field, TypeKind.JSON, Utf8Slice.of(key)) ? field.toString() : null;
    }

    private static boolean followPath(Utf8Slice json, TypeKind kind, List<@Nullable Object> path) {
        byte[] bytes = json.getBytes();
        while (Texts.isWhitespace((char) bytes[json.getStart()])) {
            json.setRange(json.getStart() + 1, json.getEnd());
        }
        while (Texts.isWhitespace((char) bytes[json.getEnd() - 1])) {
            json.setRange(json.getStart(), json.getEnd() - 1);
        }
        for (Object step : path) {
            Checkpoints.passIfDue(json.getByteCount());
            if (!(step instanceof String key)) {
                return false;
            }
            Integer index = bytes[json.getStart()] == '[' ? Ints.tryParse(key) : null;
            if (!(index == null
                    ? JsonFields.selectField(json, kind, Utf8Slice.of(key))
                    : JsonText.selectElement(json, index))) {
                return false;
            }
        }
        return true;
    }

    private static @Nullable String convertToText(@Nullable String json) {
        return json == null ? null : Objects.toString(JsonText.convertToText(Utf8Slice.of(json)), null);
    }

    /** The second argument tells whether the elements are rows or arrays, each of which starts a new line. */
    private static String formatAggregatedArray(Row row) {
        StringBuilder json = new StringBuilder("[");
        for (Object element : row.getArray(0)) {
            if (json.length() > 1) {
                json.append(row.getBoolean(1) && element != null ? ", \n " : ", ");
            }
            json.append(convertToJson(row.getType(0).requireElementType(), element, row.getSession()));
        }
        return json.append(']').toString();
    }

    private static String buildObject(Row row, String memberSeparator, String keySeparator) {
        if (row.getCount() % 2 != 0) {
            throw ValueErrors.createInvalidParameter("argument list must have even number of elements");
        }
        StringJoiner object = new StringJoiner(memberSeparator, "{", "}");
        for (int index = 0; index < row.getCount(); index += 2) {
            if (row.isNull(index)) {
                throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "null value not allowed for object key");
            }
            if (row.getType(index).kind() == TypeKind.ARRAY
                    || row.getType(index).kind() == TypeKind.JSON) {
                throw ValueErrors.createInvalidParameter("key value must be scalar, not array, composite, or json");
            }
            String key = convertArgument(row, index);
            object.add((key.startsWith("\"") ? key : JsonText.quoteString(key))
                    + keySeparator
                    + convertArgument(row, index + 1));
        }
        return object.toString();
    }

    private static String convertArgument(Row row, int index) {
        return convertToJson(row.getType(index), row.getValue(index), row.getSession());
    }

    /** Returns the result of {@code to_json}, with JSON's null for NULL. */
    public static String convertToJson(DataType type, @Nullable Object value, SessionValues session) {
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
            case SMALLINT, INTEGER, BIGINT, NUMERIC, JSON, JSONB -> text;
            case REAL, DOUBLE -> Double.isFinite((Double) value) ? text : JsonText.quoteString(text);
            case TIMESTAMP, TIMESTAMPTZ ->
                JsonText.quoteString(text.replaceFirst(" ", "T").replaceFirst("([+-]\\d\\d)($| BC)", "$1:00$2"));
            default -> JsonText.quoteString(text);
        };
    }
}
