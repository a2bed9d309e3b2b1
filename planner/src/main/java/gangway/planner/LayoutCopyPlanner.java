package gangway.planner;

import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.plan.DistributedPlan;
import gangway.plan.Partitioning;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.TableWrite;
import gangway.plan.node.ScanColumn;
import gangway.plan.node.ShardRule;
import gangway.planner.cost.Costs;
import gangway.planner.template.BoundPlan;
import gangway.planner.template.BoundScan;
import gangway.planner.template.ScanTemplate;
import gangway.planner.template.StageTemplate;
import gangway.planner.template.WriteTemplate;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Plans a pass of a layout change: it scans shards of the old layout, and sends each row to its shard of the new one. */
public final class LayoutCopyPlanner {
    private LayoutCopyPlanner() {}

    /**
     * Returns the plan that inserts the scanned rows of {@code source} into {@code destination}, or deletes their copies there. The
     * shard of a copy depends only on the stored row, so both kinds of plan agree on it.
     */
    public static DistributedPlan planCopy(
            TableDefinition source,
            BitSet shards,
            long rowCount,
            TableDefinition destination,
            boolean isDeletion,
            ExecutionTarget target) {
        List<Integer> shardColumnIds = destination.distribution().listShardColumnIds();
        List<ColumnDefinition> columns = source.columns().stream()
                .filter(column -> !isDeletion || shardColumnIds.contains(column.id()))
                .toList();
        List<ScanColumn> scanned = Stream.concat(columns.stream(), ColumnDefinition.ROW_LOCATION.stream())
                .map(ScanColumn::of)
                .toList();
        int idColumn = columns.size();
        ShardRule rule = shardColumnIds.isEmpty()
                ? new ShardRule.ByKey(List.of(idColumn, idColumn + 1), destination.getShardCount())
                : ShardRule.ByKey.fromTable(destination.applyLayout(columns, List.of()));
        PlanNode rows = new PlanNode.AssignShard(new PlanNode.TableScan(0, source.id(), scanned, List.of()), rule);
        List<DataType> types = rows.getOutputTypes();
        List<Expression> outputs = IntStream.concat(
                        IntStream.range(0, isDeletion ? 0 : idColumn),
                        IntStream.of(idColumn + 2, idColumn, idColumn + 1))
                .<Expression>mapToObj(index -> new Expression.ColumnReference(index, types.get(index)))
                .toList();

        double rowBytes = (double) Long.BYTES * scanned.size();
        double work = Costs.estimateScan((double) rowCount, (double) rowCount, rowBytes, 0);
        ScanTemplate template = new ScanTemplate(0, source, scanned, new Expression.Constant(true, DataType.BOOLEAN));
        WriteTemplate write = new WriteTemplate(
                destination,
                isDeletion ? TableWrite.Operation.DELETE : TableWrite.Operation.INSERT,
                /* keepsShards= */ false);
        BoundPlan plan = new BoundPlan(
                List.of(new StageTemplate(
                        new PlanNode.Project(rows, outputs),
                        new Partitioning.Result(),
                        /* hasFreeWidth= */ false,
                        work,
                        (double) rowCount,
                        rowBytes)),
                List.of(new BoundScan(
                        template, List.of(), List.of(), shards, (double) rowCount, (double) rowCount, work)),
                write);
        return target.createScheduler().scheduleAssignedRows(plan, write);
    }
}
