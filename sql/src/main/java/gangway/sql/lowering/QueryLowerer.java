package gangway.sql.lowering;

import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.function.FunctionRegistry;
import gangway.sql.algebra.Definition;
import gangway.sql.algebra.OrderKey;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNode.Rows;
import gangway.sql.algebra.QueryNode.Sort;
import gangway.sql.algebra.QueryNode.Union;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.algebra.RankFilters;
import gangway.sql.bound.QueryTree;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lowers each kind of query, and applies its order and row limits. */
final class QueryLowerer {
    private final LoweringContext context;

    QueryLowerer(LoweringContext context) {
        this.context = context;
    }

    /** Lowers {@code query} within {@code frame}, and makes each result a column of its own. */
    LoweredQuery lowerTypedQuery(QueryTree query, Frame frame) {
        LoweredQuery result = lowerQuery(query, frame);
        NodeBuilder builder = new NodeBuilder(context, result.node());
        List<Expression> values =
                result.columns().stream().map(LoweredQuery::resolveUntyped).toList();
        UnaryOperator<Expression> columns = builder.computeColumns(values);
        // Equal results are still distinct columns: a grouping set may contain one and not the other.
        Set<Expression> usedColumns = new HashSet<>();
        List<Definition<Expression>> copies = new ArrayList<>();
        List<Expression> distinctColumns = new ArrayList<>();
        for (Expression value : values) {
            Expression column = columns.apply(value);
            if (!usedColumns.add(column)) {
                copies.add(context.allocator.defineColumn(column));
                column = copies.getLast().column();
            }
            distinctColumns.add(column);
        }
        return new LoweredQuery(QueryNodes.addColumns(builder.getNode(), copies), distinctColumns, result.ordering());
    }

    /** Returns the query of {@code input} with its values, which no operator computes yet. */
    LoweredQuery lowerInput(QueryTree.Input input, Frame frame) {
        LoweredQuery result = lowerQuery(input.query(), frame);
        return new LoweredQuery(
                result.node(),
                new ExpressionLowerer(context, frame, result.columns()).lowerExpressions(input.values()),
                result.ordering());
    }

    private LoweredQuery lowerQuery(QueryTree query, Frame frame) {
        return switch (query) {
            case QueryTree.With with ->
                context.commonTables.lowerWith(with, frame, inner -> lowerQuery(with.body(), inner));
            case QueryTree.Limit limit -> applyLimit(lowerQuery(limit.query(), frame), limit, frame);
            case QueryTree.Select select ->
                applyOrder(context.countQuery(() -> new SelectLowerer(context, select, frame).lowerSelect()));
            case QueryTree.ValuesList values -> context.countQuery(() -> lowerValues(values, frame));
            case QueryTree.SetOperation operation ->
                context.countQuery(() -> new SetOperationLowerer(context).lowerOperation(operation, frame));
            case QueryTree.Recursion recursion ->
                context.countQuery(() -> context.commonTables.lowerRecursion(recursion, frame));
        };
    }

    private static LoweredQuery applyOrder(LoweredQuery rows) {
        return rows.ordering().isEmpty()
                ? rows
                : new LoweredQuery(new Sort(rows.node(), rows.ordering(), null, null), rows.columns(), rows.ordering());
    }

    private LoweredQuery applyLimit(LoweredQuery rows, QueryTree.Limit limit, Frame frame) {
        ExpressionLowerer expressions = new ExpressionLowerer(context, frame);
        Sort sort = new Sort(
                rows.getUnsortedNode(),
                rows.ordering(),
                QueryNodes.mapOptional(limit.offset(), expressions::lowerExpression),
                QueryNodes.mapOptional(limit.limit(), expressions::lowerExpression));
        List<Expression> rowCounts =
                Stream.of(sort.offset(), sort.limit()).filter(Objects::nonNull).toList();
        if (!context.placements.isEmpty()) {
            context.placements.recordRowCounts(sort.input(), context.listParts(rowCounts));
        }
        QueryNode node = limit.hasTies()
                ? RankFilters.applyLimitWithTies(context.allocator, sort)
                : QueryNodes.getColumnIds(rowCounts).isEmpty()
                        ? sort
                        : applyVariableLimit(computeVolatileRowCounts(sort, rowCounts));
        return new LoweredQuery(node, rows.columns(), rows.ordering());
    }

    /** Computes volatile row counts in one row, so that the filter compares all row numbers with the same values. */
    private Sort computeVolatileRowCounts(Sort sort, List<Expression> rowCounts) {
        if (context.listParts(rowCounts).stream().noneMatch(FunctionRegistry::isVolatile)) {
            return sort;
        }
        NodeBuilder builder = new NodeBuilder(context, QueryNodes.createSingleRow());
        UnaryOperator<Expression> columns = builder.computeColumns(rowCounts);
        return new Sort(
                new QueryNode.Join(QueryNode.Join.Kind.INNER, sort.input(), builder.getNode(), Constant.TRUE),
                sort.keys(),
                QueryNodes.mapOptional(sort.offset(), columns),
                QueryNodes.mapOptional(sort.limit(), columns));
    }

    /** Applies a limit whose row counts come from subqueries or outer columns, as a filter on the row number. */
    private QueryNode applyVariableLimit(Sort sort) {
        NodeBuilder builder = new NodeBuilder(context, sort.input());
        builder.attachSubqueries(QueryNodes.getUsedIds(sort));
        return new Sort(
                RankFilters.convertLimit(context.allocator, (Sort) QueryNodes.replaceInput(sort, builder.getNode())),
                sort.keys(),
                null,
                null);
    }

    private LoweredQuery lowerValues(QueryTree.ValuesList values, Frame frame) {
        List<List<Expression>> rows = values.rows().stream()
                .map(new ExpressionLowerer(context, frame)::lowerExpressions)
                .toList();
        List<ColumnReference> columns = context.allocator.createColumns(rows.getFirst());
        if (rows.stream().flatMap(List::stream).noneMatch(context::containsSubquery)) {
            return new LoweredQuery(new Rows(columns, rows), List.copyOf(columns), List.of());
        }
        List<QueryNode> inputs = new ArrayList<>();
        for (List<Expression> row : rows) {
            NodeBuilder builder = new NodeBuilder(context, QueryNodes.createSingleRow());
            builder.attachSubqueries(QueryNodes.getColumnIds(row));
            inputs.add(builder.getNode());
        }
        if (!values.isOrdered()) {
            return new LoweredQuery(new Union(inputs, columns, rows), List.copyOf(columns), List.of());
        }
        List<List<Expression>> numberedRows = IntStream.range(0, rows.size())
                .mapToObj(index -> QueryNodes.concatenate(
                        rows.get(index), List.<Expression>of(new Constant((long) index, DataType.BIGINT))))
                .toList();
        List<ColumnReference> numberedColumns = context.allocator.createColumns(numberedRows.getFirst());
        return applyOrder(new LoweredQuery(
                new Union(inputs, numberedColumns, numberedRows),
                List.copyOf(numberedColumns.subList(0, columns.size())),
                List.of(new OrderKey(numberedColumns.getLast(), false, false))));
    }
}
