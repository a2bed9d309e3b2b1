package gangway.engine.window;

import gangway.columnar.Buffers;
import gangway.columnar.Gatherer;
import gangway.columnar.Vector;
import gangway.engine.accumulator.Accumulator;
import gangway.engine.accumulator.Accumulators;
import gangway.engine.accumulator.ArgumentBinding;
import gangway.engine.accumulator.MergeableAccumulator;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.pipeline.Driver;
import gangway.plan.node.AggregateCall;
import org.jspecify.annotations.Nullable;

/**
 * Computes an aggregate over each row's frame. Each distinct frame of a batch is one group of the accumulator. A
 * function without a mergeable state, whose result is as large as its frame, reads the frame's rows directly.
 */
final class AggregateEvaluator implements WindowEvaluator {
    private final RowCursor row;
    private final Frame frame;
    private final Accumulator accumulator;
    private final MemoryReservation memory;
    private final @Nullable SegmentTree tree;
    private final RangeFeeder rowFeeder;
    private final Gatherer gatherer;
    private int[] groups = {};

    AggregateEvaluator(AggregateCall call, WindowRows rows, Frame frame, Driver driver) {
        row = new RowCursor(rows);
        this.frame = frame;
        accumulator = Accumulators.create(call);
        memory = driver.resources().createReservation();
        tree = accumulator instanceof MergeableAccumulator mergeable
                ? new SegmentTree(call, mergeable, rows.pages(), driver)
                : null;
        ArgumentBinding binding = new ArgumentBinding(call, rows.pages().getTypes());
        rowFeeder = new RangeFeeder(rows.pages(), (rowGroups, batch) -> {
            binding.addRows(accumulator, rowGroups, batch);
            memory.resize(accumulator.getRetainedBytes());
            driver.checkpoint();
        });
        gatherer = new Gatherer(call.resultType());
    }

    @Override
    public Vector evaluateRows(int count) {
        groups = Buffers.ensureCapacity(groups, count);
        accumulator.clear();
        accumulator.growGroups(count);
        int groupCount = 0;
        for (int index = 0; index < count; index++) {
            row.advanceRow();
            if (frame.moveToRow(row) || index == 0) {
                addFrame(groupCount++);
            }
            groups[index] = groupCount - 1;
        }
        if (tree == null) {
            rowFeeder.flushRows();
        } else {
            tree.flushRanges();
        }
        return gatherer.gather(accumulator.getResults(0, groupCount), groups, count);
    }

    @Override
    public void release() {
        memory.release();
        if (tree != null) {
            tree.release();
        }
    }

    private void addFrame(int group) {
        for (int rangeIndex = 0; rangeIndex < Frame.RANGE_COUNT; rangeIndex++) {
            if (tree == null) {
                rowFeeder.addRange(group, frame.getStart(rangeIndex), frame.getEnd(rangeIndex));
            } else {
                tree.addRange(group, rangeIndex, frame.getStart(rangeIndex), frame.getEnd(rangeIndex));
            }
        }
    }
}
