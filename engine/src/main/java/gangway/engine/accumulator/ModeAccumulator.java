package gangway.engine.accumulator;

import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import org.jspecify.annotations.Nullable;

/** Computes {@code mode} from sorted, non-null values and their row counts: the first of the longest runs. */
final class ModeAccumulator extends ObjectStateAccumulator<ModeAccumulator.State> {
    static final class State {
        @Nullable
        Object runValue;

        long runLength;

        @Nullable
        Object result;

        long longestRunLength;
    }

    ModeAccumulator(DataType resultType) {
        super(resultType);
    }

    @Override
    State addRow(@Nullable State previous, Vector[] arguments, int rowIndex) {
        State state = previous == null ? new State() : previous;
        Object value = Values.getValue(resultType, arguments[0], rowIndex);
        if (Values.compareValues(state.runValue, value) != 0) {
            state.runValue = value;
            state.runLength = 0;
        }
        state.runLength += ((LongVector) arguments[1]).values()[rowIndex];
        if (state.runLength > state.longestRunLength) {
            state.longestRunLength = state.runLength;
            state.result = state.runValue;
        }
        return state;
    }

    @Override
    void appendResult(State state, VectorBuilder results) {
        results.appendValue(state.result);
    }
}
