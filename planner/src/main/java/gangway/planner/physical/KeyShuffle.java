package gangway.planner.physical;

import com.google.common.collect.ImmutableList;
import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.node.JoinKey;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode.Project;
import gangway.plan.node.PlanNode.TableScan;
import gangway.plan.node.ScanColumn;
import gangway.planner.cost.ColumnEstimate;
import gangway.planner.cost.Costs;
import gangway.planner.template.BoundScan;
import gangway.planner.template.ScanTemplate;
import gangway.sql.algebra.Predicates;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A semi or anti join that moves only the keys of a wide scan. A first scan sends each row's keys and shard to the join. Those that pass return
 * to their shard, where they select the rows of a second scan. See journal/shuffled-bytes.md.
 *
 * @param rows the second scan
 * @param keyColumns the columns of {@code rows} in the join's condition
 */
record KeyShuffle(Subplan rows, BoundScan scan, List<ColumnReference> keyColumns, ColumnReference shardColumn) {
    /** The keys may have at most this part of a row's bytes. */
    private static final double MAX_KEY_FRACTION = 0.4;

    /** The cost assumes that this part of the keys returns at least, because a join's selectivity is hard to estimate. */
    private static final double MIN_RETURNED_FRACTION = 0.4;

    private static final int SHARD_BYTES = 2;

    /** Returns null unless {@code probe} is the scan of a sharded table, and much wider than the columns of {@code condition}. */
    static @Nullable KeyShuffle findShuffle(JoinTree probe, JoinCondition condition) {
        if ((condition.type() != JoinType.SEMI && condition.type() != JoinType.ANTI)
                || condition.keys().isEmpty()
                || !(probe.operator() instanceof JoinTree.Input(Subplan rows))
                || !(rows.node() instanceof Project(TableScan node, List<Expression> outputs))
                || !outputs.stream().allMatch(ColumnReference.class::isInstance)
                || rows.locality().taskCount() == 1
                // On one worker, the second scan and join would only double the work.
                || Costs.isLikelyConsolidated(
                        rows.rowCount() * rows.getRowBytes(), rows.context().getWorkerCount())
                || condition.getExpressions().stream().anyMatch(FunctionRegistry::isVolatile)) {
            return null;
        }
        PlanContext context = rows.context();
        BoundScan scan = context.getScan(node.scanId());
        List<ColumnReference> keyColumns = Predicates.findColumns(condition.getExpressions()).stream()
                .filter(rows.columns()::contains)
                .toList();
        // Rows with equal keys must have the same result.
        if (keyColumns.isEmpty()
                || !keyColumns.stream().allMatch(column -> column.type().areEqualValuesIdentical())
                || scan.template().readsRowId()
                || context.estimateRowBytes(keyColumns) + SHARD_BYTES > MAX_KEY_FRACTION * rows.getRowBytes()) {
            return null;
        }
        ColumnEstimate shards = ColumnEstimate.fromDistinctCount(scan.shards().cardinality(), DataType.BIGINT);
        return new KeyShuffle(
                rows, scan, keyColumns, context.createColumn(DataType.BIGINT, shards.withByteCount(SHARD_BYTES)));
    }

    List<ColumnReference> listSentColumns() {
        return ImmutableList.<ColumnReference>builder()
                .addAll(keyColumns)
                .add(shardColumn)
                .build();
    }

    double getSentBytes() {
        return rows.context().estimateRowBytes(listSentColumns());
    }

    /** Returns the cost of everything but the join of the keys, which emits {@code rowCount} rows with {@code joinLocality}. */
    double estimateCost(Locality joinLocality, double rowCount) {
        int taskCount = rows.locality().taskCount();
        double returnedCount = Math.max(rowCount, MIN_RETURNED_FRACTION * rows.rowCount());
        return Costs.estimateExtraStages(2, taskCount)
                + Costs.weighWork(estimateScanWork() + estimateLookupWork(returnedCount), 1.0 / taskCount)
                + Costs.estimateExchange(
                        rows.context().estimateRemoteTransfer(returnedCount, getSentBytes()),
                        joinLocality.taskCount(),
                        taskCount,
                        0);
    }

    /** The key columns have the ids of those of {@link #rows}, so the join's condition applies unchanged. */
    Subplan planKeyScan() {
        ScanTemplate template = scan.template();
        List<ScanColumn> columns = new ArrayList<>(template.columns());
        columns.add(ScanColumn.of(ColumnDefinition.ROW_ID.getFirst()));
        int scanId = rows.context()
                .addScan(template.table(), columns, template.predicate())
                .template()
                .scanId();
        List<Expression> outputs = new ArrayList<>();
        rows.getPositions(keyColumns)
                .forEach(position ->
                        outputs.add(((Project) rows.node()).expressions().get(position)));
        outputs.add(new ColumnReference(columns.size() - 1, DataType.BIGINT));
        return new Subplan(
                rows.context(),
                new Project(new TableScan(scanId, template.table().id(), columns, List.of()), outputs),
                listSentColumns(),
                rows.locality(),
                rows.rowCount(),
                estimateScanWork());
    }

    /** Returns the rows that have one of {@code passedKeys}, which has the sent columns. */
    Subplan selectRows(Subplan passedKeys) {
        Subplan returned =
                passedKeys.routeToShards(shardColumn, rows.locality()).addProjection(keyColumns);
        // An anti join passes NULL keys.
        List<JoinKey> keys = IntStream.range(0, keyColumns.size())
                .mapToObj(index -> new JoinKey(rows.getPosition(keyColumns.get(index)), index, /* nullsEqual= */ true))
                .toList();
        return rows.addFilteringJoin(
                JoinType.SEMI,
                returned,
                keys,
                null,
                returned.rowCount(),
                returned.work() + estimateLookupWork(returned.rowCount()));
    }

    private double estimateScanWork() {
        return scan.work() * getSentBytes() / rows.getRowBytes();
    }

    private double estimateLookupWork(double returnedCount) {
        int taskCount = rows.locality().taskCount();
        return taskCount
                * Costs.estimateHashJoin(rows.rowCount() / taskCount, returnedCount / taskCount, getSentBytes());
    }
}
