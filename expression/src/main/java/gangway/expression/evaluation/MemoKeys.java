package gangway.expression.evaluation;

import com.google.common.collect.ImmutableSet;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.ArrayComparison;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.RowFailures;
import gangway.expression.template.DateTimeTemplate;
import gangway.expression.value.DateTimeField;
import gangway.expression.value.Integers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the expressions that are worth a {@link MemoizingNode}, and their keys. */
public final class MemoKeys {
    /** On numbers and dates, these cost less than a lookup. */
    private static final ImmutableSet<String> CHEAP_FUNCTIONS =
            ImmutableSet.of("+", "-", "*", "/", "%", "abs", "greatest", "least", "nullif");

    /** The key of an expression without columns. */
    private static final Expression ANY_KEY = Constant.TRUE;

    private MemoKeys() {}

    /** Returns the subexpression on which alone {@code expression} depends, or null if it is to be evaluated by row. */
    static @Nullable Expression findKey(Expression expression) {
        Expression key = findSoleKey(expression);
        if (key == null || key.equals(ANY_KEY) || FunctionRegistry.isVolatile(expression)) {
            return null;
        }
        Expression function = replaceKey(expression, key);
        boolean isText = key.type().getRepresentation() == TypeKind.Representation.TEXT;
        if (isText ? Operand.isEager(function) : !Expressions.containsNode(function, MemoKeys::isCostly)) {
            return null;
        }
        // The key is evaluated for every row, whatever the conditions around it.
        return RowFailures.canFail(key) && Expressions.containsNode(function, Expressions::isConditional) ? null : key;
    }

    /** Returns an expression of {@code column} alone as a function of that column's date at index 0, or null if it uses the time. */
    public static @Nullable Expression findDateFunction(Expression expression, ColumnReference column) {
        Expression date = column.type().kind() == TypeKind.DATE ? column : new Cast(column, DataType.DATE, true);
        Expression function = replaceKey(Expressions.rewriteBottomUp(expression, MemoKeys::exposeDate), date);
        return Expressions.containsNode(
                        function,
                        node -> node instanceof ColumnReference && node.type().kind() != TypeKind.DATE)
                ? null
                : function;
    }

    /** Returns {@code expression} as a function of the column at index 0. */
    static Expression replaceKey(Expression expression, Expression key) {
        return expression.equals(key)
                ? new ColumnReference(0, key.type())
                : Expressions.mapChildren(expression, child -> replaceKey(child, key));
    }

    /** If {@code node} uses only the date of a timestamp, casts that to a date and back, so that the date can be its key. */
    static Expression exposeDate(Expression node) {
        int index = node instanceof Call call ? findDateArgument(call) : -1;
        if (index < 0) {
            return node;
        }
        List<Expression> arguments = new ArrayList<>(Expressions.getChildren(node));
        Expression timestamp = arguments.get(index);
        TypeKind kind = timestamp.type().kind();
        if ((kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ)
                && !(timestamp instanceof Cast cast && cast.operand().type().kind() == TypeKind.DATE)) {
            arguments.set(index, new Cast(new Cast(timestamp, DataType.DATE, true), DataType.of(kind), false));
        }
        return Expressions.withChildren(node, arguments);
    }

    private static int findDateArgument(Call call) {
        if (call.arguments().size() != 2) {
            return -1;
        }
        return switch (call.getName()) {
            case "date_trunc", "extract", "date_part" ->
                call.arguments().getFirst() instanceof Constant(String name, DataType _)
                                && DateTimeField.findByName(name)
                                        .filter(DateTimeField::isCalendarField)
                                        .isPresent()
                        ? 1
                        : -1;
            case "to_char" ->
                call.arguments().getLast() instanceof Constant(String template, DataType _)
                                && DateTimeTemplate.parse(template).usesOnlyDate()
                        ? 0
                        : -1;
            default -> -1;
        };
    }

    private static @Nullable Expression findSoleKey(Expression expression) {
        DataType type = expression.type();
        if (expression instanceof ColumnReference) {
            boolean mayHaveFewValues = type.getRepresentation() == TypeKind.Representation.TEXT
                    || type.hasFixedScale()
                    || Integers.isInteger(type.kind())
                    || type.kind() == TypeKind.DATE
                    || type.kind() == TypeKind.BOOLEAN;
            return mayHaveFewValues ? expression : null;
        }
        Expression key = ANY_KEY;
        for (Expression child : Expressions.getChildren(expression)) {
            Expression childKey = findSoleKey(child);
            if (childKey == null || !(key.equals(ANY_KEY) || childKey.equals(ANY_KEY) || childKey.equals(key))) {
                return type.kind() == TypeKind.DATE || type.kind() == TypeKind.INTEGER ? expression : null;
            }
            key = key.equals(ANY_KEY) ? childKey : key;
        }
        return key;
    }

    private static boolean isCostly(Expression node) {
        DataType type = node.type();
        return switch (node) {
            case Call call ->
                !CHEAP_FUNCTIONS.contains(call.getName())
                        || call.signature().contains("interval")
                        || type.equals(DataType.NUMERIC);
            case Cast _ ->
                type.getRepresentation() == TypeKind.Representation.TEXT || type.kind() == TypeKind.TIMESTAMPTZ;
            case ArrayComparison _ -> true;
            default -> false;
        };
    }
}
