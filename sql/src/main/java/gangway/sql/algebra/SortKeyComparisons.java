package gangway.sql.algebra;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.expression.AggregateFunction;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.ArrayComparison;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.InList;
import gangway.expression.Expressions;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.TypeCoercion;
import gangway.expression.text.SortKeys;
import gangway.plan.node.WindowFrame;
import gangway.sql.algebra.QueryNode.Aggregate;
import gangway.sql.algebra.QueryNode.Recursion;
import gangway.sql.algebra.QueryNode.Sort;
import gangway.sql.algebra.QueryNode.Window;
import java.util.ArrayList;
import java.util.List;

/** Makes a tree compare, sort and group values by their {@link SortKeys}, because the engine compares only their text. */
public final class SortKeyComparisons {
    private final ColumnAllocator allocator;

    public SortKeyComparisons(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    public QueryNode rewriteNode(QueryNode original) {
        QueryNode node = QueryNodes.mapNode(original, this::rewriteNode, SortKeyComparisons::rewriteExpression);
        return switch (node) {
            case Aggregate aggregate -> rewriteAggregate(aggregate);
            case Sort sort -> new Sort(sort.input(), convertOrder(sort.keys()), sort.offset(), sort.limit());
            case Window window ->
                new Window(
                        window.input(),
                        convertValues(window.partitionBy()),
                        convertOrder(window.orderBy()),
                        window.functions());
            case Recursion recursion
            when recursion.isDistinct() && requiresKeys(recursion.terms().columns()) ->
                throw SqlException.createUnsupported("a jsonb or bpchar column in a recursive UNION without ALL");
            default -> node;
        };
    }

    public static Expression rewriteExpression(Expression expression) {
        return Expressions.rewriteBottomUp(expression, node -> switch (node) {
            case Comparison _, InList _ -> Expressions.mapChildren(node, SortKeyComparisons::convertValue);
            // Any other operator, such as LIKE, needs the value itself, with its padding.
            case ArrayComparison comparison
            when ComparisonOperator.findBySymbol(comparison.operator()).isPresent() ->
                Expressions.mapChildren(node, SortKeyComparisons::convertValue);
            default -> node;
        });
    }

    /** Returns the sort key of {@code value}, which for most types is the value itself. */
    public static Expression convertValue(Expression value) {
        if (!SortKeys.isRequiredFor(value.type())) {
            return value;
        }
        return SortKeys.isJsonb(value.type())
                ? FunctionRegistry.resolveFunction("jsonb_sort_key", List.of(value))
                : TypeCoercion.coerce(
                        value,
                        value.type().elementType() == null ? DataType.TEXT : DataType.ofArray(DataType.TEXT),
                        CoercionContext.IMPLICIT);
    }

    private QueryNode rewriteAggregate(Aggregate aggregate) {
        List<Definition<Expression>> keys = new ArrayList<>();
        List<Definition<AggregateComputation>> calls = new ArrayList<>();
        for (Definition<Expression> key : aggregate.keys()) {
            DataType type = key.column().type();
            if (SortKeys.isRequiredFor(type)) {
                keys.add(allocator.defineColumn(convertValue(key.value())));
                calls.add(new Definition<>(
                        key.column(), AggregateComputation.of(AggregateFunction.ANY_VALUE, type, key.value())));
            } else {
                keys.add(key);
            }
        }
        QueryNode input = aggregate.input();
        for (Definition<AggregateComputation> definition : aggregate.aggregates()) {
            AggregateComputation call = rewriteCall(definition.value());
            if (call.function() == AggregateFunction.MODE && requiresKeys(call.arguments())) {
                // The engine would count texts, so a window counts the rows of each key.
                ColumnReference rowCount = allocator.createColumn(DataType.BIGINT);
                WindowComputation count = new WindowComputation(
                        AggregateFunction.COUNT, List.of(), Constant.TRUE, WindowFrame.DEFAULT, DataType.BIGINT);
                input = new Window(
                        input, listPartitionKeys(call, keys), List.of(), List.of(new Definition<>(rowCount, count)));
                call = new AggregateComputation(
                        AggregateFunction.ANY_VALUE,
                        call.arguments(),
                        false,
                        call.filter(),
                        QueryNodes.concatenate(List.of(new OrderKey(rowCount, true, false)), call.orderBy()),
                        call.type());
            } else if (call.isDistinct() && requiresKeys(call.arguments())) {
                // The call needs the values themselves, so it reads the first row of each key.
                ColumnReference rowNumber = allocator.createColumn(DataType.BIGINT);
                input = RankFilters.numberRows(input, listPartitionKeys(call, keys), List.of(), rowNumber);
                Expression filter = new And(List.of(call.filter(), RankFilters.createFirstRowTest(rowNumber)));
                call = new AggregateComputation(
                        call.function(), call.arguments(), false, filter, call.orderBy(), call.type());
            }
            calls.add(new Definition<>(definition.column(), call));
        }
        return new Aggregate(input, keys, calls);
    }

    /** Returns the keys that rows share if they give {@code call} equal arguments in the same group. */
    private static List<Expression> listPartitionKeys(
            AggregateComputation call, List<Definition<Expression>> groupKeys) {
        List<Expression> partitionBy = new ArrayList<>(convertValues(call.arguments()));
        groupKeys.forEach(key -> partitionBy.add(key.value()));
        partitionBy.add(call.filter());
        return partitionBy;
    }

    private static AggregateComputation rewriteCall(AggregateComputation call) {
        AggregateFunction function = call.function();
        List<Expression> arguments = call.arguments();
        List<OrderKey> orderBy = call.orderBy();
        if (function == AggregateFunction.COUNT) {
            arguments = call.isDistinct() ? convertValues(arguments) : arguments;
        } else if (function == AggregateFunction.APPROX_COUNT_DISTINCT) {
            arguments = convertValues(arguments);
        } else if (function != AggregateFunction.ANY_VALUE
                && function != AggregateFunction.ARRAY_AGG
                && function != AggregateFunction.GANGWAY_STATISTICS
                && requiresKeys(arguments)) {
            if (SortKeys.isJsonb(call.type())) {
                throw SqlException.createUnsupported("the minimum, maximum, mode or percentile of jsonb values");
            }
            if (!function.isOrderedSet()) {
                orderBy = List.of(new OrderKey(arguments.getFirst(), function == AggregateFunction.MAX, false));
                function = AggregateFunction.ANY_VALUE;
            }
        }
        return new AggregateComputation(
                function, arguments, call.isDistinct(), call.filter(), convertOrder(orderBy), call.type());
    }

    private static boolean requiresKeys(List<? extends Expression> values) {
        return values.stream().map(Expression::type).anyMatch(SortKeys::isRequiredFor);
    }

    private static List<Expression> convertValues(List<Expression> values) {
        return values.stream().map(SortKeyComparisons::convertValue).toList();
    }

    private static List<OrderKey> convertOrder(List<OrderKey> keys) {
        return OrderKey.mapExpressions(keys, SortKeyComparisons::convertValue);
    }
}
