package gangway.engine.window;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.columnar.simd.ReductionLoops;
import gangway.engine.accumulator.Accumulator;
import gangway.engine.accumulator.Accumulators;
import gangway.engine.accumulator.ArgumentBinding;
import gangway.engine.pipeline.Driver;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Columns;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.PlanNode;
import gangway.plan.node.WindowCall;
import java.util.List;

/**
 * Evaluates a window whose frames are all whole partitions. It aggregates by hash, so the rows need no sort and keep their
 * order. Confined to one driver.
 */
final class PartitionTotals {
    private final int[] partitionIds;
    private final Vector[] totals;
    private final BatchGatherer gatherer;
    private int[] selection = {};

    /** Aggregates {@code rows}, which is a batch of any size with the columns of {@code types}. */
    PartitionTotals(PlanNode.Window node, List<DataType> types, Batch rows, Driver driver) {
        partitionIds = WindowRows.numberPartitions(node, types, rows, driver);
        int partitionCount =
                ReductionLoops.findBounds(partitionIds, partitionIds.length).maximum() + 1;
        totals = node.calls().stream()
                .map(call -> aggregateRows(((WindowCall.Aggregated) call).call(), types, rows, partitionCount, driver))
                .toArray(Vector[]::new);
        gatherer = new BatchGatherer(Lists.transform(node.calls(), WindowCall::resultType));
    }

    /** Returns the results of {@code count} rows from {@code startRow}, valid until the next call. */
    Vector[] getResults(int startRow, int count) {
        selection = Ints.ensureCapacity(selection, count, 0);
        System.arraycopy(partitionIds, startRow, selection, 0, count);
        return gatherer.gatherRows(totals, selection, count).columns();
    }

    private Vector aggregateRows(
            AggregateCall call, List<DataType> types, Batch rows, int partitionCount, Driver driver) {
        int argumentCount = call.argumentColumns().size();
        boolean hasFilter = call.filterColumn() != AggregateCall.NO_FILTER;
        int[] columns = Ints.concat(
                Ints.toArray(call.argumentColumns()), hasFilter ? new int[] {call.filterColumn()} : new int[0]);
        List<DataType> inputTypes = Columns.selectTypes(types, columns);
        Vector[] inputs = Columns.selectColumns(rows, columns);
        ArgumentBinding binding = new ArgumentBinding(
                call,
                inputTypes,
                Columns.createRange(0, argumentCount),
                hasFilter ? argumentCount : AggregateCall.NO_FILTER);
        BatchGatherer slicer = new BatchGatherer(inputTypes);
        Accumulator accumulator = Accumulators.create(call);
        accumulator.growGroups(partitionCount);
        int[] groups = new int[Math.min(rows.rowCount(), Batch.MAX_ROW_COUNT)];
        for (int start = 0; start < rows.rowCount(); start += groups.length) {
            int count = Math.min(groups.length, rows.rowCount() - start);
            System.arraycopy(partitionIds, start, groups, 0, count);
            binding.addRows(accumulator, groups, slicer.gatherRange(inputs, start, count));
            driver.checkpoint();
        }
        VectorBuilder results = new VectorBuilder(call.resultType());
        for (int start = 0; start < partitionCount; start += Batch.MAX_ROW_COUNT) {
            int count = Math.min(Batch.MAX_ROW_COUNT, partitionCount - start);
            results.appendRange(accumulator.getResults(start, count), 0, count);
        }
        return results.build();
    }
}
