package gangway.engine.window;

import gangway.columnar.Batch;
import gangway.engine.accumulator.MergeableAccumulator;
import gangway.engine.pipeline.Driver;
import gangway.engine.vector.Columns;
import gangway.plan.node.AggregateCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Adds any range of rows to a group of an accumulator in logarithmic time. The lowest level holds the state of each
 * row, and each higher level holds the merged state of {@link #FAN_OUT} nodes of the level below.
 */
final class SegmentTree {
    private static final int FAN_OUT = 4;

    /** The two ends of a range have separate feeders, so that each feeder stays on one page for many frames. */
    private record Level(PagedRows states, RangeFeeder[] startFeeders, RangeFeeder[] endFeeders) {}

    private final List<Level> levels = new ArrayList<>();
    private final MergeableAccumulator accumulator;

    SegmentTree(AggregateCall call, MergeableAccumulator accumulator, RowPages rows, Driver driver) {
        this.accumulator = accumulator;
        PagedRows states =
                addLevel(call, rows.getRowCount(), 1, RangeFeeder.bindArguments(rows, call, accumulator), driver);
        while (states.getRowCount() >= FAN_OUT) {
            states = addLevel(call, states.getRowCount(), FAN_OUT, createFeeder(states), driver);
        }
    }

    /** Queues one of the {@link FrameRanges} for {@code group}. */
    void addRange(int group, int rangeIndex, int rangeStart, int rangeEnd) {
        int start = rangeStart;
        int end = rangeEnd;
        for (int levelIndex = 0; start < end; levelIndex++) {
            Level level = levels.get(levelIndex);
            int parentStart = Math.ceilDiv(start, FAN_OUT);
            int parentEnd = end / FAN_OUT;
            if (parentStart >= parentEnd) {
                level.startFeeders[rangeIndex].addRange(group, start, end);
                return;
            }
            level.startFeeders[rangeIndex].addRange(group, start, parentStart * FAN_OUT);
            level.endFeeders[rangeIndex].addRange(group, parentEnd * FAN_OUT, end);
            start = parentStart;
            end = parentEnd;
        }
    }

    /** Passes all queued ranges to the accumulator. */
    void flushRanges() {
        for (Level level : levels) {
            Arrays.asList(level.startFeeders).forEach(RangeFeeder::flushRows);
        }
        for (Level level : levels.reversed()) {
            Arrays.asList(level.endFeeders).forEach(RangeFeeder::flushRows);
        }
    }

    void release() {
        levels.forEach(level -> level.states.release());
    }

    private PagedRows addLevel(AggregateCall call, int childCount, int fanOut, RangeFeeder children, Driver driver) {
        PagedRows states = new PagedRows(call.getStateTypes(), driver.resources());
        for (int position = 0; position < childCount; ) {
            int parentCount = Math.min(Batch.MAX_ROW_COUNT, Math.ceilDiv(childCount - position, fanOut));
            accumulator.clear();
            accumulator.growGroups(parentCount);
            for (int parent = 0; parent < parentCount; parent++) {
                int end = position + Math.min(fanOut, childCount - position);
                children.addRange(parent, position, end);
                position = end;
            }
            children.flushRows();
            states.appendBatch(new Batch(parentCount, accumulator.getStates(0, parentCount)));
            driver.checkpoint();
        }
        states.finishAppending();
        levels.add(new Level(states, createFeeders(states), createFeeders(states)));
        return states;
    }

    private RangeFeeder[] createFeeders(PagedRows states) {
        RangeFeeder[] feeders = new RangeFeeder[FrameRanges.RANGE_COUNT];
        Arrays.setAll(feeders, _ -> createFeeder(states));
        return feeders;
    }

    private RangeFeeder createFeeder(PagedRows states) {
        return new RangeFeeder(states, Columns.createRange(0, states.getTypes().size()), this::addStates);
    }

    private void addStates(int[] groups, Batch states) {
        accumulator.addStates(groups, states.columns(), states.rowCount());
    }
}
