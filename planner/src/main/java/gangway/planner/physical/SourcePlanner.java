package gangway.planner.physical;

import com.google.common.collect.Iterators;
import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expressions;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.value.Integers;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.VirtualTableDefinition;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.Project;
import gangway.plan.node.PlanNode.ProjectSet;
import gangway.plan.node.PlanNode.TableScan;
import gangway.plan.node.PlanNode.ValuesList;
import gangway.plan.node.PlanNode.VirtualScan;
import gangway.plan.node.ScanColumn;
import gangway.planner.cost.Cardinality;
import gangway.planner.template.BoundScan;
import gangway.planner.template.ScanTemplate;
import gangway.sql.algebra.Predicates;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans the operators that produce rows: scans, constant rows and set-returning functions. */
final class SourcePlanner {
    private static final double VIRTUAL_TABLE_ROW_COUNT = 100;

    /** The assumed size of a generated set whose arguments depend on the input row. */
    private static final double DEFAULT_SET_SIZE = 10;

    /** The size of a set other than a numeric series is found by generating it, up to this many rows. */
    private static final int MAX_COUNTED_SET_SIZE = 200_000;

    private static final double GENERATED_ROW_WORK = 30;

    private final PlanContext context;
    private final boolean assumesColocation;

    SourcePlanner(PlanContext context, boolean assumesColocation) {
        this.context = context;
        this.assumesColocation = assumesColocation;
    }

    /** Plans a scan of {@code fieldIds}, which include those of {@code conjuncts}, that emits only the matching rows. */
    PlannedRel planScan(QueryNode.Scan scan, BitSet fieldIds, List<Expression> conjuncts) {
        List<ColumnReference> fields = scan.columns().stream()
                .filter(column -> fieldIds.get(column.index()))
                .toList();
        List<ColumnDefinition> definitions = fields.stream()
                .map(field -> scan.definitions().get(scan.columns().indexOf(field)))
                .toList();
        if (scan.table() instanceof VirtualTableDefinition table) {
            PlanNode node = new VirtualScan(
                    table, definitions.stream().map(table.columns()::indexOf).toList());
            PlannedRel planned = PlannedRel.of(createLeaf(node, VIRTUAL_TABLE_ROW_COUNT), fields);
            return planned.withPlan(planned.plan()
                    .addFilter(conjuncts.stream().map(planned::resolveFields).toList()));
        }
        TableDefinition table = (TableDefinition) scan.table();
        Expression predicate = Expressions.combineConjuncts(conjuncts);
        BoundScan bound = context.addScan(
                table, definitions.stream().map(ScanColumn::of).toList(), Subplan.toPositional(predicate, fields));
        ScanTemplate template = bound.template();
        List<ColumnReference> columns = context.createScanColumns(template);
        PlanNode node = new Project(
                new TableScan(template.scanId(), table.id(), template.columns(), List.of()),
                columns.stream()
                        .map(column -> Subplan.toPositional(column, columns))
                        .toList());
        PlannedRel planned = PlannedRel.of(
                new Subplan(context, node, columns, deriveLocality(bound, columns), bound.rowCount(), bound.work()),
                fields);
        planned.plan().restrictEstimates(planned.resolveFields(predicate));
        for (int index = 0; index < fields.size(); index++) {
            ColumnReference field = fields.get(index);
            if (Integers.isInteger(field.type().kind())
                    && !table.isReplicated()
                    && !template.readsRowId()
                    && !FunctionRegistry.isVolatile(predicate)) {
                context.addKeyRange(
                        columns.get(index), new KeyRange(bound, index, () -> planColumn(scan, field, conjuncts)));
            }
        }
        return planned;
    }

    private Subplan planColumn(QueryNode.Scan scan, ColumnReference field, List<Expression> conjuncts) {
        BitSet fieldIds = QueryNodes.getColumnIds(conjuncts);
        fieldIds.set(field.index());
        PlannedRel planned = planScan(scan, fieldIds, conjuncts);
        return planned.plan().addProjection(List.of(planned.resolveFields(field)));
    }

    Subplan planValues(List<ColumnReference> fields, List<List<Expression>> rows) {
        List<DataType> types = fields.stream().map(Expression::type).toList();
        return createLeaf(new ValuesList(types, rows), Math.max(1, rows.size()))
                .prepareToEvaluate(rows.stream().flatMap(List::stream).toList());
    }

    /** Appends the results of {@code calls}, whose column references are positions in {@code input}. */
    Subplan planSetFunctions(Subplan input, List<Call> calls) {
        double setSize = calls.stream().mapToDouble(this::estimateSetSize).max().orElseThrow();
        List<ColumnReference> columns = new ArrayList<>(input.columns());
        calls.forEach(call -> columns.add(context.createColumn(call.type(), setSize)));
        double rowCount = input.rowCount() * setSize;
        return input.prepareToEvaluate(calls.stream()
                        .flatMap(call -> call.arguments().stream())
                        .toList())
                .addNode(new ProjectSet(input.node(), calls), columns, rowCount, rowCount * GENERATED_ROW_WORK);
    }

    private double estimateSetSize(Call call) {
        if (!call.arguments().stream().allMatch(Predicates::isInvariant)) {
            return DEFAULT_SET_SIZE;
        }
        List<@Nullable Object> arguments = new ArrayList<>();
        call.arguments().forEach(argument -> arguments.add(context.pinValue(argument)));
        if (call.getName().equals("generate_series")
                && arguments.get(0) instanceof Number start
                && arguments.get(1) instanceof Number stop
                && (arguments.size() == 2 ? Long.valueOf(1) : arguments.get(2)) instanceof Number step
                && toDecimal(step).signum() != 0) {
            BigDecimal stepCount =
                    toDecimal(stop).subtract(toDecimal(start)).divide(toDecimal(step), MathContext.DECIMAL64);
            return Cardinality.clampRowCount(stepCount.doubleValue() + 1);
        }
        return Iterators.advance(
                Evaluator.generateRows(call, arguments, context.getEvaluationContext()), MAX_COUNTED_SET_SIZE);
    }

    /** A numeric may be beyond the range of a double. */
    private static BigDecimal toDecimal(Number value) {
        return value instanceof BigDecimal decimal ? decimal : BigDecimal.valueOf(value.longValue());
    }

    private Subplan createLeaf(PlanNode node, double rowCount) {
        return new Subplan(context, node, context.createColumns(node, rowCount), Locality.REPLICATED, rowCount, 0);
    }

    /** Tables with the same shard count share a scheme, unless co-location is not assumed: then each scan has its own. */
    private Locality deriveLocality(BoundScan scan, List<ColumnReference> columns) {
        TableDefinition table = scan.template().table();
        if (assumesColocation && table.getShardCount() == 1) {
            return table.isReplicated() ? Locality.REPLICATED : Locality.SINGLE;
        }
        List<Integer> columnIds =
                scan.template().columns().stream().map(ScanColumn::id).toList();
        List<ColumnReference> keys =
                table.distribution() instanceof Distribution.Hashed hashed && columnIds.containsAll(hashed.columnIds())
                        ? hashed.columnIds().stream()
                                .map(columnId -> columns.get(columnIds.indexOf(columnId)))
                                .toList()
                        : List.of();
        int scheme =
                assumesColocation ? table.getShardCount() : -1 - scan.template().scanId();
        long shardCount = scan.shards().stream()
                .filter(shard -> context.getShardRowCount(table, shard) > 0)
                .count();
        Locality locality =
                Locality.createPartitioned(scheme, keys, Math.clamp(shardCount, 1, context.getWorkerCount()));
        if (keys.isEmpty() || !scan.maySelectHotKey()) {
            return locality;
        }
        Distribution layout = table.distribution();
        int spreadIndex = columnIds.indexOf(layout.spread().columnId());
        return locality.withSpreading(new Spreading(
                locality.keys(),
                spreadIndex < 0 ? Set.of() : Set.of(columns.get(spreadIndex)),
                layout.getHotKeys(),
                layout.shardCount()));
    }
}
