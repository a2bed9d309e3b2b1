package gangway.engine.accumulator;

import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An accumulator with one mutable state object for each group that has received a row. */
abstract class ObjectStateAccumulator<S> implements Accumulator {
    private static final int ESTIMATED_BYTES_PER_GROUP = 64;

    final DataType resultType;
    private final List<@Nullable S> states = new ArrayList<>();

    ObjectStateAccumulator(DataType resultType) {
        this.resultType = resultType;
    }

    /** Returns the state after the row at {@code rowIndex}. {@code state} is null until this method returns one. */
    abstract @Nullable S addRow(@Nullable S state, Vector[] arguments, int rowIndex);

    abstract void appendResult(S state, VectorBuilder results);

    void appendEmptyResult(VectorBuilder results) {
        results.appendNull();
    }

    @Override
    public final void growGroups(int groupCount) {
        while (states.size() < groupCount) {
            states.add(null);
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Storing the same reference again would cost a write barrier.
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            S previous = states.get(groups[rowIndex]);
            S state = addRow(previous, arguments, rowIndex);
            if (state != previous) {
                states.set(groups[rowIndex], state);
            }
        }
    }

    @Override
    public final Vector getResults(int startGroup, int count) {
        VectorBuilder results = new VectorBuilder(resultType);
        for (S state : states.subList(startGroup, startGroup + count)) {
            if (state == null) {
                appendEmptyResult(results);
            } else {
                appendResult(state, results);
            }
        }
        return results.build();
    }

    @Override
    public void clear() {
        states.clear();
    }

    @Override
    public long getRetainedBytes() {
        return (long) ESTIMATED_BYTES_PER_GROUP * states.size();
    }
}
