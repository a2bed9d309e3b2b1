package gangway.planner.algebra;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.ArrayComparison;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.InList;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.text.JsonbSortKeys;
import gangway.planner.algebra.QueryNode.Aggregate;
import gangway.planner.algebra.QueryNode.Recursion;
import gangway.planner.algebra.QueryNode.Sort;
import gangway.planner.algebra.QueryNode.Window;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes a tree compare, sort and group jsonb values by their sort keys. The engine compares a jsonb value as its text, in
 * which 1.0 differs from 1.
 */
public final class JsonbComparisons {
    private final ColumnAllocator allocator;

    public JsonbComparisons(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    public QueryNode rewriteNode(QueryNode original) {
        QueryNode node = QueryNodes.mapNode(original, this::rewriteNode, JsonbComparisons::rewriteExpression);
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
            when recursion.isDistinct() && containsJsonb(recursion.terms().columns()) ->
                throw SqlException.createUnsupported("a jsonb column in a recursive UNION without ALL");
            default -> node;
        };
    }

    public static Expression rewriteExpression(Expression expression) {
        return Expressions.rewriteBottomUp(expression, node -> switch (node) {
            case Comparison _, InList _, ArrayComparison _ ->
                Expressions.mapChildren(node, JsonbComparisons::convertValue);
            default -> node;
        });
    }

    /** Returns the sort key of a jsonb value or array, and any other value unchanged. */
    public static Expression convertValue(Expression value) {
        return JsonbSortKeys.isRequiredFor(value.type())
                ? FunctionRegistry.resolveFunction("jsonb_sort_key", List.of(value))
                : value;
    }

    private QueryNode rewriteAggregate(Aggregate aggregate) {
        List<Definition<Expression>> keys = new ArrayList<>();
        List<Definition<AggregateComputation>> calls = new ArrayList<>();
        for (Definition<Expression> key : aggregate.keys()) {
            DataType type = key.column().type();
            if (JsonbSortKeys.isRequiredFor(type)) {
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
            if (call.isDistinct() && containsJsonb(call.arguments())) {
                // The call needs the values themselves, so it reads the first row of each key.
                ColumnReference rowNumber = allocator.createColumn(DataType.BIGINT);
                List<Expression> partitionBy = new ArrayList<>(convertValues(call.arguments()));
                keys.forEach(key -> partitionBy.add(key.value()));
                partitionBy.add(call.filter());
                input = RankFilters.numberRows(input, partitionBy, List.of(), rowNumber);
                Expression filter = new And(List.of(call.filter(), RankFilters.createFirstRowTest(rowNumber)));
                call = new AggregateComputation(
                        call.function(), call.arguments(), false, filter, call.orderBy(), call.type());
            }
            calls.add(new Definition<>(definition.column(), call));
        }
        return new Aggregate(input, keys, calls);
    }

    private static AggregateComputation rewriteCall(AggregateComputation call) {
        List<Expression> arguments = switch (call.function()) {
            case COUNT -> call.isDistinct() ? convertValues(call.arguments()) : call.arguments();
            case ANY_VALUE, ARRAY_AGG -> call.arguments();
            default -> {
                if (containsJsonb(call.arguments())) {
                    throw SqlException.createUnsupported("the minimum, maximum, mode or percentile of jsonb values");
                }
                yield call.arguments();
            }
        };
        return new AggregateComputation(
                call.function(),
                arguments,
                call.isDistinct(),
                call.filter(),
                convertOrder(call.orderBy()),
                call.type());
    }

    private static boolean containsJsonb(List<? extends Expression> values) {
        return values.stream().map(Expression::type).anyMatch(JsonbSortKeys::isRequiredFor);
    }

    private static List<Expression> convertValues(List<Expression> values) {
        return values.stream().map(JsonbComparisons::convertValue).toList();
    }

    private static List<OrderKey> convertOrder(List<OrderKey> keys) {
        return OrderKey.mapExpressions(keys, JsonbComparisons::convertValue);
    }
}
