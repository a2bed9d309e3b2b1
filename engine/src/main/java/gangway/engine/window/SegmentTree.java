package gangway.engine.window;

import gangway.columnar.Batch;
import gangway.engine.accumulator.ArgumentBinding;
import gangway.engine.accumulator.MergeableAccumulator;
import gangway.engine.pipeline.Driver;
import gangway.plan.node.AggregateCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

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

    SegmentTree(AggregateCall call, MergeableAccumulator accumulator, PagedRows rows, Driver driver) {
        this.accumulator = accumulator;
        ArgumentBinding binding = new ArgumentBinding(call, rows.getTypes());
        PagedRows states =
                addLevel(call, rows, 1, (groups, page) -> binding.addRows(accumulator, groups, page), driver);
        while (states.getRowCount() >= FAN_OUT) {
            states = addLevel(call, states, FAN_OUT, this::addStates, driver);
        }
    }

    /** Queues one of the ranges of a {@link Frame} for {@code group}. */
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

    private PagedRows addLevel(
            AggregateCall call, PagedRows children, int fanOut, BiConsumer<int[], Batch> addChildren, Driver driver) {
        PagedRows states = new PagedRows(call.getStateTypes(), driver.resources());
        int[] parents = new int[Math.min(children.getRowCount(), PagedRows.PAGE_ROW_COUNT)];
        Arrays.setAll(parents, index -> index / fanOut);
        for (int position = 0; position < children.getRowCount(); ) {
            Batch page = children.getPage(position);
            int parentCount = Math.ceilDiv(page.rowCount(), fanOut);
            accumulator.clear();
            accumulator.growGroups(parentCount);
            addChildren.accept(parents, page);
            states.appendBatch(new Batch(parentCount, accumulator.getStates(0, parentCount)));
            position += page.rowCount();
            driver.checkpoint();
        }
        states.finishAppending();
        levels.add(new Level(states, createFeeders(states), createFeeders(states)));
        return states;
    }

    private RangeFeeder[] createFeeders(PagedRows states) {
        RangeFeeder[] feeders = new RangeFeeder[Frame.RANGE_COUNT];
        Arrays.setAll(feeders, _ -> new RangeFeeder(states, this::addStates));
        return feeders;
    }

    private void addStates(int[] groups, Batch states) {
        accumulator.addStates(groups, states.columns(), states.rowCount());
    }
}
