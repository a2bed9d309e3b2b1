package gangway.sql.lowering;

import com.google.common.collect.Lists;
import gangway.expression.Expression;
import gangway.sql.algebra.Definition;
import gangway.sql.algebra.OrderKey;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.algebra.RankFilters;
import gangway.sql.bound.QueryTree;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Builds the operators of one block, in the order in which SQL evaluates its clauses. */
final class SelectLowerer {
    private final LoweringContext context;
    private final QueryTree.Select select;
    private final Frame frame;
    private final ExpressionLowerer expressions;
    private final ItemLowerer.Source source;
    private final NodeBuilder builder;

    /** The keys of {@code DISTINCT ON}, which the result must not evaluate again. */
    private final Map<Expression, Expression> computedColumns = new HashMap<>();

    SelectLowerer(LoweringContext context, QueryTree.Select select, Frame outerFrame) {
        this.context = context;
        this.select = select;
        frame = outerFrame.createChild(select.level());
        expressions = new ExpressionLowerer(context, frame);
        source = new ItemLowerer(context, frame).lowerItem(select.from());
        builder = new NodeBuilder(context, source.node());
    }

    /** Returns the unsorted rows, and the ordering that the caller must apply. */
    LoweredQuery lowerSelect() {
        builder.addFilter(expressions.lowerCondition(select.where()));
        AggregationBuilder aggregation = null;
        if (select.grouping() != null) {
            // A grouping set, an aggregate or a sort key may read the value of a key again.
            List<Expression> keys = expressions
                    .lowerExpressions(select.grouping().keys())
                    .stream()
                    .map(context::shareIfVolatile)
                    .toList();
            frame.calls.addSetReturningCalls(builder);
            aggregation = new AggregationBuilder(
                    context, frame.calls, builder, keys, select.grouping().sets());
            frame.inputKeys = keys;
            frame.groupKeys = aggregation.getKeyColumns();
        }
        List<Definition<Expression>> windowKeys = expressions.lowerExpressions(select.windowKeys()).stream()
                .map(context.allocator::defineColumn)
                .toList();
        frame.windowKeys = Definition.getColumns(windowKeys);
        List<Expression> results = expressions.lowerExpressions(select.targets().subList(0, select.resultCount()));
        Expression having = expressions.lowerCondition(select.having());
        Expression qualify = expressions.lowerCondition(select.qualify());
        List<Expression> targets = QueryNodes.concatenate(
                results,
                expressions.lowerExpressions(select.targets()
                        .subList(results.size(), select.targets().size())));

        // PostgreSQL keeps the order of a sorted subquery or view, and queries rely on it.
        List<OrderKey> inputOrder = source.ordering();
        if (aggregation != null) {
            aggregation.addAggregation(inputOrder);
            inputOrder = List.of();
            builder.addFilter(having);
        }
        List<Definition<Expression>> preparedKeys = Definition.mapValues(windowKeys, builder::prepareExpression);
        builder.addOperator(input -> QueryNodes.addColumns(input, preparedKeys));
        new WindowBuilder(builder, inputOrder).addWindows(frame.calls.windows);
        builder.addFilter(qualify);

        List<OrderKey> ordering = select.orderBy().stream()
                .map(key -> new OrderKey(targets.get(key.targetIndex()), key.isDescending(), key.isNullsFirst()))
                .toList();
        if (!select.distinctOn().isEmpty()) {
            ordering = keepFirstRows(Lists.transform(select.distinctOn(), targets::get), ordering, inputOrder);
        } else if (ordering.isEmpty()
                && !select.isDistinct()
                && frame.calls.windows.keySet().stream().allMatch(DeferredCalls.WindowOrder::isEmpty)) {
            ordering = inputOrder;
        }
        frame.calls.addSetReturningCalls(builder);
        return addProjection(results, ordering);
    }

    /** Applies {@code DISTINCT ON}, and returns the order of the result. */
    private List<OrderKey> keepFirstRows(
            List<Expression> distinctOn, List<OrderKey> orderBy, List<OrderKey> inputOrder) {
        List<OrderKey> ranking = OrderKey.appendKeys(orderBy, inputOrder);
        List<Expression> keys = QueryNodes.concatenate(distinctOn, Lists.transform(ranking, OrderKey::expression));
        // PostgreSQL postpones set-returning calls only past an ORDER BY, and only if no key needs one.
        if (orderBy.isEmpty()
                || context.findUsedIds(keys)
                        .intersects(QueryNodes.getColumnIds(frame.calls.setReturningCalls.values()))) {
            frame.calls.addSetReturningCalls(builder);
        }
        UnaryOperator<Expression> columns = builder.computeColumns(keys);
        keys.forEach(key -> computedColumns.put(key, columns.apply(key)));
        builder.addOperator(input -> RankFilters.keepFirstRows(
                context.allocator,
                input,
                distinctOn.stream().map(columns).toList(),
                OrderKey.mapExpressions(ranking, columns)));
        return orderBy.isEmpty() ? inputOrder : orderBy;
    }

    private LoweredQuery addProjection(List<Expression> results, List<OrderKey> orderBy) {
        UnaryOperator<Expression> newColumns = builder.computeColumns(
                Stream.concat(results.stream(), orderBy.stream().map(OrderKey::expression))
                        .filter(value -> !computedColumns.containsKey(value))
                        .toList());
        UnaryOperator<Expression> columns = value -> computedColumns.computeIfAbsent(value, newColumns);
        LoweredQuery result = new LoweredQuery(
                builder.getNode(), results.stream().map(columns).toList(), OrderKey.mapExpressions(orderBy, columns));
        return select.isDistinct() ? result.groupByColumns(context.allocator, List.of()) : result;
    }
}
