package gangway.engine.aggregate;

import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.engine.accumulator.Accumulator;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.pipeline.Driver;
import gangway.plan.node.AggregateCall;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a call without a mergeable state in memory, by a method that is cheaper than sorting. If memory is refused,
 * it moves its rows to a {@link SortedInputAccumulator}, which can spill. Confined to one driver.
 */
abstract class BufferingAccumulator implements Accumulator {
    private final MemoryReservation memory;
    private final Supplier<Accumulator> fallbackFactory;
    private @Nullable Accumulator fallback;
    private int groupCount;

    BufferingAccumulator(AggregateCall call, List<DataType> boundTypes, Driver driver) {
        memory = driver.resources().createReservation();
        fallbackFactory = () -> new SortedInputAccumulator(call, boundTypes, driver);
    }

    /** Chooses the accumulator of a call that is not decomposable. {@link Accumulator#clear} releases it. */
    static Accumulator create(AggregateCall call, List<DataType> boundTypes, Driver driver) {
        if (DistinctAccumulator.canCompute(call)) {
            return new DistinctAccumulator(call, boundTypes, driver);
        }
        return PercentileSelector.canCompute(call)
                ? new PercentileSelector(call, boundTypes, driver)
                : new SortedInputAccumulator(call, boundTypes, driver);
    }

    abstract void bufferRows(int[] groups, Vector[] arguments, int rowCount);

    /** Returns the memory to hold the buffered rows, to grow their arrays, and to compute the results. */
    abstract long getBufferBytes();

    /** Adds rows that are equivalent to the buffered ones to {@code target}, and frees the buffer. */
    abstract void moveRows(Accumulator target);

    abstract Vector computeResults(int startGroup, int count);

    final int getGroupCount() {
        return groupCount;
    }

    @Override
    public final void growGroups(int newGroupCount) {
        groupCount = newGroupCount;
        if (fallback != null) {
            fallback.growGroups(groupCount);
        }
    }

    @Override
    public final void addValues(int[] groups, Vector[] arguments, int rowCount) {
        if (fallback != null) {
            fallback.addValues(groups, arguments, rowCount);
            return;
        }
        bufferRows(groups, arguments, rowCount);
        if (!memory.tryResize(getBufferBytes())) {
            fallback = fallbackFactory.get();
            fallback.growGroups(groupCount);
            moveRows(fallback);
            memory.release();
        }
    }

    @Override
    public final Vector getResults(int startGroup, int count) {
        return fallback == null ? computeResults(startGroup, count) : fallback.getResults(startGroup, count);
    }

    @Override
    public final void clear() {
        memory.release();
        if (fallback != null) {
            fallback.clear();
        }
    }

    /** Excludes the buffer, which has its own reservation. */
    @Override
    public final long getRetainedBytes() {
        return fallback == null ? 0 : fallback.getRetainedBytes();
    }
}
