package gangway.sql.lowering;

import gangway.columnar.SqlException;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.algebra.Definition;
import gangway.sql.algebra.OrderKey;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.algebra.ViewBarriers;
import gangway.sql.bound.BoundItem;
import java.util.ArrayList;
import java.util.List;

/** Lowers the items of the {@code FROM} of one block, and defines their columns in its frame. */
final class ItemLowerer {
    /** {@code ordering} is the order that a sorted subquery requests; {@code node} may not apply it. */
    record Source(QueryNode node, List<OrderKey> ordering) {}

    private final LoweringContext context;
    private final Frame frame;

    ItemLowerer(LoweringContext context, Frame frame) {
        this.context = context;
        this.frame = frame;
    }

    Source lowerItem(BoundItem item) {
        return switch (item) {
            case BoundItem.SingleRow _ -> new Source(QueryNodes.createSingleRow(), List.of());
            case BoundItem.Table table -> defineItem(table.number(), lowerTable(table));
            case BoundItem.View view -> defineItem(view.number(), lowerView(view));
            case BoundItem.Derived derived ->
                defineItem(derived.number(), new QueryLowerer(context).lowerTypedQuery(derived.query(), frame));
            case BoundItem.CommonTableScan scan ->
                defineItem(scan.number(), context.commonTables.expandReference(scan, frame));
            case BoundItem.WorkTableScan scan ->
                defineItem(scan.number(), context.commonTables.readWorkTable(scan, frame));
            case BoundItem.TableFunction function -> defineItem(function.number(), lowerFunction(function));
            case BoundItem.FunctionScan scan ->
                defineItem(
                        scan.number(),
                        context.functions.lowerScan(
                                new ExpressionLowerer(context, frame).lowerExpressions(scan.arguments()),
                                () -> new QueryLowerer(context).lowerTypedQuery(scan.query(), frame)));
            case BoundItem.Join join -> {
                QueryNode left = lowerItem(join.left()).node();
                QueryNode right = lowerItem(join.right()).node();
                yield new Source(
                        new JoinLowerer(context)
                                .lowerJoin(
                                        join.kind(),
                                        left,
                                        right,
                                        new ExpressionLowerer(context, frame).lowerCondition(join.condition())),
                        List.of());
            }
            case BoundItem.Sampled sampled -> {
                NodeBuilder builder =
                        new NodeBuilder(context, lowerItem(sampled.input()).node());
                Expression isSampled = new ExpressionLowerer(context, frame).lowerExpression(sampled.condition());
                context.listParts(Expressions.getChildren(isSampled))
                        .forEach(context.placements::recordConstantArgument);
                builder.addFilter(isSampled);
                yield new Source(builder.getNode(), List.of());
            }
            case BoundItem.Extended extended -> {
                NodeBuilder builder =
                        new NodeBuilder(context, lowerItem(extended.input()).node());
                yield defineItem(
                        extended.number(),
                        builder.computeResults(
                                new ExpressionLowerer(context, frame).lowerExpressions(extended.columns()), List.of()));
            }
        };
    }

    private Source defineItem(int number, LoweredQuery rows) {
        Definition<Expression> rowMarker = context.allocator.defineColumn(Constant.TRUE);
        frame.defineItem(number, rows.columns(), rowMarker.column());
        return new Source(new QueryNode.Extend(rows.getUnsortedNode(), List.of(rowMarker)), rows.ordering());
    }

    private LoweredQuery lowerTable(BoundItem.Table item) {
        List<ColumnReference> columns = new ArrayList<>();
        for (ColumnDefinition definition : item.columns()) {
            columns.add(context.allocator.createColumn(definition.type()));
            if (item.relation() instanceof TableDefinition table) {
                context.storedColumns.put(columns.getLast(), new Lowering.StoredColumn(table.id(), definition.id()));
            }
        }
        return new LoweredQuery(
                new QueryNode.Scan(item.relation(), item.columns(), columns), List.copyOf(columns), List.of());
    }

    private LoweredQuery lowerView(BoundItem.View item) {
        LoweredQuery result;
        try {
            // A barrier would hide the joins from decorrelation, so that comes first.
            result = context.decorrelateQuery(
                    new QueryLowerer(context).lowerTypedQuery(item.rows().query(), Frame.createRoot()));
        } catch (SqlException exception) {
            throw new SqlException(
                    exception.getError().withContext("view " + item.view().name()), exception);
        }
        return new NodeBuilder(context, ViewBarriers.addBarriers(result.node()))
                .computeResults(
                        new ExpressionLowerer(context, frame, result.columns())
                                .lowerExpressions(item.rows().values()),
                        result.ordering());
    }

    private LoweredQuery lowerFunction(BoundItem.TableFunction function) {
        NodeBuilder builder = new NodeBuilder(context, QueryNodes.createSingleRow());
        Frame callFrame = frame.createChild(Frame.NO_LEVEL);
        List<Expression> arguments = new ExpressionLowerer(context, frame)
                .lowerExpressions(function.arguments()).stream()
                        .map(context::shareIfVolatile)
                        .toList();
        List<Expression> values =
                new ExpressionLowerer(context, callFrame, arguments).lowerExpressions(function.columns());
        callFrame.calls.addSetReturningCalls(builder);
        LoweredQuery rows = builder.computeResults(values, List.of());
        return function.hasOrdinality()
                ? new LoweredQuery(
                        rows.node(),
                        rows.columns(),
                        List.of(new OrderKey(rows.columns().getLast(), false, false)))
                : rows;
    }
}
