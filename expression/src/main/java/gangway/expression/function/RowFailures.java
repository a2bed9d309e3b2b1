package gangway.expression.function;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.ArrayComparison;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.kernel.Casts;
import gangway.expression.value.Integers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tells whether the values of a row can make an expression raise an error. If not, the expression may be evaluated for
 * rows that an earlier condition or a view would have removed.
 */
public final class RowFailures {
    /** Functions that have a result for all arguments. */
    private static final ImmutableSet<String> TOTAL_FUNCTIONS = ImmutableSet.of(
            "lower",
            "upper",
            "initcap",
            "length",
            "char_length",
            "character_length",
            "octet_length",
            "btrim",
            "ltrim",
            "rtrim",
            "left",
            "right",
            "strpos",
            "position",
            "starts_with",
            "^@",
            "reverse",
            "md5",
            "isfinite",
            "cardinality",
            "jsonb_typeof",
            "=",
            "<>",
            "<",
            "<=",
            ">",
            ">=",
            "@>",
            "<@",
            "&&",
            "?");

    /** Functions that have a result for every value of one argument, with the index of that argument. */
    private static final ImmutableMap<String, Integer> TOTAL_ARGUMENT_INDEXES = ImmutableMap.<String, Integer>builder()
            .putAll(Maps.toMap(List.of("~~", "!~~", "~~*", "!~~*", "~", "!~", "~*", "!~*", "split_part"), _ -> 0))
            .putAll(Maps.toMap(List.of("date_trunc", "date_part", "extract"), _ -> 1))
            .buildOrThrow();

    private RowFailures() {}

    /** A subexpression without columns does not count, because it fails for all rows or for none. */
    public static boolean canFail(Expression expression) {
        return FunctionRegistry.isVolatile(expression)
                || Expressions.containsNode(expression, node -> !isTotal(node) && hasColumns(node));
    }

    /**
     * Like {@link #canFail}, for an author who wants an error to reveal a row. Only extreme values overflow in a function
     * or cast of a date, but a conditional operand can supply one for any row.
     *
     * @param hasChosenColumns whether a column can supply one too, because it may come from the author's own table
     */
    public static boolean canFailDeliberately(Expression expression, boolean hasChosenColumns) {
        return canFail(expression)
                || Expressions.containsNode(
                        expression,
                        node -> hasColumns(node)
                                && switch (node) {
                                    case Call _, Cast _ ->
                                        Expressions.getChildren(node).stream()
                                                .anyMatch(operand -> isChosenDate(operand, hasChosenColumns));
                                    // One pattern may be invalid, and is reached only if the earlier ones do not
                                    // decide.
                                    case ArrayComparison comparison ->
                                        TOTAL_ARGUMENT_INDEXES.containsKey(comparison.operator());
                                    default -> false;
                                });
    }

    /** Returns whether {@code node} is a function or cast that may fail for an infinite date, or one near a limit of timestamp. */
    public static boolean isDateConversion(Expression node) {
        TypeKind kind = node.type().kind();
        return (node instanceof Call
                        || (node instanceof Cast && (kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ)))
                && Expressions.getChildren(node).stream().anyMatch(operand -> isDateOrTimestamp(operand.type()));
    }

    private static boolean isChosenDate(Expression operand, boolean hasChosenColumns) {
        return isDateOrTimestamp(operand.type())
                && hasColumns(operand)
                && (hasChosenColumns || Expressions.isConditional(operand));
    }

    /** Returns whether {@code expression} has a part that fails for all rows that reach it, if its constants are invalid. */
    public static boolean dependsOnValidConstants(Expression expression) {
        return Expressions.containsNode(
                expression, node -> findTotalArgumentIndex(node) >= 0 || (!hasColumns(node) && !isTotal(node)));
    }

    /**
     * Returns expressions without columns, of which one fails if a part of {@code expression} fails for all rows that reach
     * it. {@code expression} has been folded, so a remaining part without columns has failed or is volatile.
     */
    public static List<Expression> listConstantChecks(Expression expression) {
        List<Expression> children = Expressions.getChildren(expression);
        if (!hasColumns(expression) && !FunctionRegistry.isVolatile(expression)) {
            return children.isEmpty() ? List.of() : List.of(expression);
        }
        List<Expression> checks = new ArrayList<>();
        children.forEach(child -> checks.addAll(listConstantChecks(child)));
        int argumentIndex = findTotalArgumentIndex(expression);
        if (argumentIndex >= 0) {
            List<Expression> arguments = new ArrayList<>(children);
            arguments.set(
                    argumentIndex, createSampleValue(children.get(argumentIndex).type()));
            if (arguments.stream().noneMatch(FunctionRegistry::isVolatile)) {
                checks.add(Expressions.withChildren(expression, arguments));
            }
        }
        return checks;
    }

    /** Returns the index of the only argument with columns if {@code node} is total for valid other ones, and otherwise -1. */
    private static int findTotalArgumentIndex(Expression node) {
        // A call with one argument, such as the bitwise ~, has no constant that could be invalid.
        if (!(node instanceof Call call) || call.arguments().size() < 2 || !hasColumns(call) || !isTotal(call)) {
            return -1;
        }
        return switch (call.getName()) {
            case "to_char", "substring" -> 0;
            default -> TOTAL_ARGUMENT_INDEXES.getOrDefault(call.getName(), -1);
        };
    }

    private static Expression createSampleValue(DataType type) {
        return new Cast(new Constant(isDateOrTimestamp(type) ? "2000-01-01" : "00:00", DataType.TEXT), type, true);
    }

    /** Throws {@code exception} if it concerns the whole query, as a lack of memory or a cancellation does. */
    public static void rethrowQueryFailure(SqlException exception) {
        String code = exception.getState().getCode();
        if (code.startsWith("53") || code.startsWith("57")) {
            throw exception;
        }
    }

    private static boolean isTotal(Expression node) {
        return switch (node) {
            case Call call -> isTotalCall(call.getName(), call.arguments());
            case Cast cast -> isTotalCast(cast.operand().type(), cast.type());
            case ArrayComparison comparison -> isTotalCall(comparison.operator(), Expressions.getChildren(comparison));
            default -> true;
        };
    }

    private static boolean isTotalCall(String name, List<Expression> arguments) {
        return switch (name) {
            case "+", "-", "*" -> arguments.stream().allMatch(RowFailures::isBoundedNumeric);
            case "||" ->
                arguments.stream()
                        .allMatch(argument -> Casts.isString(argument.type().kind()));
            case "->", "->>" -> arguments.getFirst().type().kind() == TypeKind.JSONB;
            case "to_char" -> isDateOrTimestamp(arguments.getFirst().type()) && hasColumnsOnlyAt(arguments, 0);
            case "substring" -> Integers.isInteger(arguments.get(1).type().kind()) && hasColumnsOnlyAt(arguments, 0);
            default ->
                TOTAL_FUNCTIONS.contains(name)
                        || (TOTAL_ARGUMENT_INDEXES.containsKey(name)
                                && hasColumnsOnlyAt(arguments, TOTAL_ARGUMENT_INDEXES.get(name)));
        };
    }

    private static boolean isTotalCast(DataType source, DataType target) {
        if (target.precision() != DataType.UNSPECIFIED || target.kind() == TypeKind.ARRAY) {
            return false;
        }
        if (source.kind() == TypeKind.NUMERIC && target.getRepresentation() == TypeKind.Representation.DOUBLE) {
            return false;
        }
        if (source.kind() == TypeKind.BIGINT && target.kind() == TypeKind.OID) {
            return false;
        }
        return Casts.isString(target.kind())
                || (isDateOrTimestamp(source) && isDateOrTimestamp(target))
                || TypeCoercion.isImplicit(source, target);
    }

    /** A parameter is not bounded: it could be chosen so that the result overflows only for some values. */
    private static boolean isBoundedNumeric(Expression value) {
        return value.type().kind() == TypeKind.NUMERIC && value.type().precision() != DataType.UNSPECIFIED;
    }

    private static boolean isDateOrTimestamp(DataType type) {
        return type.kind() == TypeKind.DATE || type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ;
    }

    private static boolean hasColumnsOnlyAt(List<Expression> arguments, int argumentIndex) {
        return IntStream.range(0, arguments.size())
                .noneMatch(index -> index != argumentIndex && hasColumns(arguments.get(index)));
    }

    private static boolean hasColumns(Expression expression) {
        return Expressions.containsNode(expression, ColumnReference.class::isInstance);
    }
}
