package gangway.expression.library;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.expression.Checkpoints;
import gangway.expression.Expression.Call;
import gangway.expression.Volatility;
import gangway.expression.kernel.Row;
import gangway.expression.text.TextCodec;
import gangway.expression.value.Texts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Functions on arrays, which have one dimension with lower bound 1, or none if they are empty. */
final class ArrayFunctions {
    private static final String STRING_TO_TABLE = "string_to_table(text,text,text?)";

    private ArrayFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        defineAccessors(library);
        defineConstructors(library);
        defineSearches(library);
        library.define("array_to_string(anyarray,text,text?) text", ArrayFunctions::joinElements)
                .acceptNulls()
                .setCacheableVolatility(Volatility.STABLE);
        library.define("string_to_array(text,text,text?) text[]", row -> row.isNull(0) ? null : splitText(row))
                .acceptNulls();
        library.define(
                        STRING_TO_TABLE + " text",
                        row -> row.getCount() == 2 && !row.isNull(0) && !row.isNull(1)
                                ? new SubstringFunctions.Parts(row.getUtf8(0), row.getUtf8(1))
                                : splitText(row).iterator())
                .acceptNulls()
                .markSetReturning();
        library.define("unnest(anyarray) anyelement", row -> row.getArray(0).iterator())
                .setRewriter(call -> call.arguments().getFirst() instanceof Call array
                                && array.getName().equals("string_to_array")
                        ? new Call(STRING_TO_TABLE, array.arguments(), call.type())
                        : call)
                .markSetReturning();
        library.define(
                        "generate_subscripts(anyarray,int4) int4",
                        row -> LongStream.rangeClosed(
                                        1, hasDimension(row) ? row.getArray(0).size() : 0)
                                .iterator())
                .markSetReturning();
    }

    private static void defineAccessors(FunctionLibrary library) {
        library.define(
                "array_subscript(anyarray,int8) anyelement",
                row -> row.getLong(1) >= 1 && row.getLong(1) <= row.getArray(0).size()
                        ? row.getArray(0).get(row.getInt(1) - 1)
                        : null);
        library.define(
                "vector_subscript(anyarray,int4) anyelement",
                row -> row.getInt(1) < 0 ? null : Iterables.get(row.getArray(0), row.getInt(1), null));
        library.define(
                "vector_subscript(name,int4) char",
                row -> row.getInt(1) < 0 || row.getInt(1) >= row.getText(0).length()
                        ? null
                        : String.valueOf(row.getText(0).charAt(row.getInt(1))));
        library.define("array_slice(anyarray,int8,int8) anyarray", row -> {
            int size = row.getArray(0).size();
            int from = Math.clamp(row.getLong(1), 1, size + 1) - 1;
            return new ArrayList<@Nullable Object>(
                    row.getArray(0).subList(from, Math.clamp(row.getLong(2), from, size)));
        });
        library.define("cardinality(anyarray) int4", row ->
                        (long) row.getArray(0).size())
                .markTotal();
        library.define(
                "array_length(anyarray,int4) int4",
                row -> hasDimension(row) ? Long.valueOf(row.getArray(0).size()) : null);
        library.defineAlias("array_upper", "array_length");
        library.define("array_lower(anyarray,int4) int4", row -> hasDimension(row) ? Long.valueOf(1) : null);
        library.define("array_ndims(anyarray) int4", row -> row.getArray(0).isEmpty() ? null : Long.valueOf(1));
        library.define(
                "array_dims(anyarray) text",
                row -> row.getArray(0).isEmpty()
                        ? null
                        : "[1:" + row.getArray(0).size() + "]");
    }

    private static void defineConstructors(FunctionLibrary library) {
        library.define("array(anyelement...) anyarray", Row::getValues).acceptNulls();
        library.define(
                        "array_cat(anyarray,anyarray) anyarray",
                        row -> row.isNull(0) && row.isNull(1) ? null : concatenateArguments(row))
                .acceptNulls();
        library.define("array_append(anyarray,anyelement) anyarray", ArrayFunctions::concatenateArguments)
                .acceptNulls();
        library.define("array_prepend(anyelement,anyarray) anyarray", ArrayFunctions::concatenateArguments)
                .acceptNulls();
        library.defineAlias("||", "array_cat");
        library.defineAlias("||", "array_append");
        library.defineAlias("||", "array_prepend");
        library.define(
                        "array_remove(anyarray,anyelement) anyarray",
                        row -> modifyCopy(
                                row,
                                elements ->
                                        elements.removeIf(element -> row.compareValues(element, row.getValue(1)) == 0)))
                .acceptNulls();
        library.define(
                        "array_replace(anyarray,anyelement,anyelement) anyarray",
                        row -> modifyCopy(
                                row,
                                elements -> findPositions(row)
                                        .forEach(position -> elements.set(position.intValue() - 1, row.getValue(2)))))
                .acceptNulls();
        library.define("array_reverse(anyarray) anyarray", row -> modifyCopy(row, Collections::reverse));
        library.define("array_sort(anyarray,bool?,bool?) anyarray", row -> {
            boolean isDescending = row.getCount() > 1 && row.getBoolean(1);
            boolean isNullsFirst = row.getCount() > 2 ? row.getBoolean(2) : isDescending;
            return modifyCopy(
                    row,
                    elements -> elements.sort(
                            (left, right) -> ((left == null || right == null) ? isNullsFirst : isDescending)
                                    ? row.compareValues(right, left)
                                    : row.compareValues(left, right)));
        });
    }

    private static void defineSearches(FunctionLibrary library) {
        library.define("array_positions(anyarray,anyelement) int4[]", row -> row.isNull(0) ? null : findPositions(row))
                .acceptNulls();
        library.define("array_position(anyarray,anyelement,int4?) int4", row -> {
                    if (row.getCount() > 2 && row.isNull(2)) {
                        throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "initial position must not be null");
                    }
                    return row.isNull(0)
                            ? null
                            : findPositions(row).stream()
                                    .filter(position -> position >= row.getInt(2, 1))
                                    .findFirst()
                                    .orElse(null);
                })
                .acceptNulls();
        library.define(
                        "@>(anyarray,anyarray) bool",
                        row -> countContained(row) == row.getArray(1).size())
                .markTotal();
        library.defineCommuted("<@(anyarray,anyarray) bool", "@>(anyarray,anyarray)");
        library.define("&&(anyarray,anyarray) bool", row -> countContained(row) > 0)
                .markTotal();
    }

    private static boolean hasDimension(Row row) {
        return row.getLong(1) == 1 && !row.getArray(0).isEmpty();
    }

    private static List<@Nullable Object> concatenateArguments(Row row) {
        List<@Nullable Object> elements = new ArrayList<>();
        for (int index = 0; index < row.getCount(); index++) {
            if (row.getType(index).kind() != TypeKind.ARRAY) {
                elements.add(row.getValue(index));
            } else if (!row.isNull(index)) {
                elements.addAll(row.getArray(index));
                Texts.checkElementCount(elements.size());
            }
        }
        return elements;
    }

    private static @Nullable List<@Nullable Object> modifyCopy(Row row, Consumer<List<@Nullable Object>> modification) {
        if (row.isNull(0)) {
            return null;
        }
        List<@Nullable Object> elements = new ArrayList<>(row.getArray(0));
        modification.accept(elements);
        return elements;
    }

    private static List<Long> findPositions(Row row) {
        List<@Nullable Object> elements = row.getArray(0);
        return IntStream.range(0, elements.size())
                .filter(index -> row.compareValues(elements.get(index), row.getValue(1)) == 0)
                .mapToObj(index -> index + 1L)
                .toList();
    }

    /** Counts the non-null elements of the second array that occur in the first. */
    private static int countContained(Row row) {
        List<@Nullable Object> sorted = new ArrayList<>(row.getArray(0));
        sorted.sort(row::compareValues);
        int count = 0;
        for (Object element : row.getArray(1)) {
            count += element != null
                            && Collections.<@Nullable Object>binarySearch(sorted, element, row::compareValues) >= 0
                    ? 1
                    : 0;
        }
        return count;
    }

    private static @Nullable String joinElements(Row row) {
        if (row.isNull(0) || row.isNull(1)) {
            return null;
        }
        TextCodec codec =
                row.getCompiled(row.getType(0).requireElementType(), type -> TextCodec.forType(type, row.getSession()));
        StringJoiner result = new StringJoiner(row.getText(1));
        for (Object element : row.getArray(0)) {
            Checkpoints.passSampledCheckpoint();
            if (element != null) {
                result.add(codec.formatValue(element));
            } else if (row.getCount() > 2 && !row.isNull(2)) {
                result.add(row.getText(2));
            }
            Texts.checkResultLength(result.length());
        }
        return result.toString();
    }

    private static List<@Nullable Object> splitText(Row row) {
        List<@Nullable Object> elements = new ArrayList<>();
        if (row.isNull(0) || row.getUtf8(0).getByteCount() == 0) {
            return elements;
        }
        Iterator<String> parts = row.isNull(1)
                ? row.getText(0).codePoints().mapToObj(Character::toString).iterator()
                : new SubstringFunctions.Parts(row.getUtf8(0), row.getUtf8(1));
        while (parts.hasNext()) {
            String part = parts.next();
            elements.add(row.getCount() > 2 && part.equals(row.getValue(2)) ? null : part);
            Texts.checkElementCount(elements.size());
        }
        return elements;
    }
}
