package gangway.engine.accumulator;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.columnar.DoubleVector;
import gangway.columnar.Interval;
import gangway.columnar.LongVector;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.value.Intervals;
import org.jspecify.annotations.Nullable;

/** Computes {@code percentile_cont} or {@code percentile_disc} from sorted rows of (value, fraction, row count, group size). */
public final class PercentileAccumulator extends ObjectStateAccumulator<PercentileAccumulator.State> {
    static final class State {

        double position;

        long valueCount;

        @Nullable
        Object result;
    }

    private final boolean isContinuous;

    PercentileAccumulator(DataType resultType, boolean isContinuous) {
        super(resultType);
        this.isContinuous = isContinuous;
    }

    @Override
    @Nullable
    State addRow(@Nullable State previous, Vector[] arguments, int rowIndex) {
        if (arguments[1].isNull(rowIndex)) {
            return previous;
        }
        State state = previous == null ? createState(arguments, rowIndex) : previous;
        long firstIndex = state.valueCount;
        state.valueCount += ((LongVector) arguments[2]).values()[rowIndex];
        long endIndex = Math.min(state.valueCount, (long) Math.ceil(state.position) + 1);
        for (long index = Math.max(firstIndex, (long) state.position); index < endIndex; index++) {
            Object value = requireNonNull(Values.getValue(resultType, arguments[0], rowIndex));
            state.result = state.result == null ? value : interpolateValues(state.result, value, state.position % 1);
        }
        return state;
    }

    @Override
    void appendResult(State state, VectorBuilder results) {
        results.appendValue(state.result);
    }

    private State createState(Vector[] arguments, int rowIndex) {
        State state = new State();
        state.position = computePosition(
                ((DoubleVector) arguments[1]).values()[rowIndex],
                ((LongVector) arguments[3]).values()[rowIndex],
                isContinuous);
        return state;
    }

    /** Returns the 0-based, possibly fractional, position of a percentile among {@code groupSize} sorted values. */
    public static double computePosition(double fraction, long groupSize, boolean isContinuous) {
        if (!(fraction >= 0 && fraction <= 1)) {
            throw new SqlException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "percentile value %s is not between 0 and 1".formatted(fraction));
        }
        return isContinuous ? fraction * (groupSize - 1) : Math.max(0, Math.ceil(fraction * groupSize) - 1);
    }

    public static Object interpolateValues(Object lower, Object upper, double proportion) {
        if (lower instanceof Interval interval) {
            return Intervals.add(
                    interval, Intervals.multiply(Intervals.subtract((Interval) upper, interval), proportion));
        }
        return (Double) lower + proportion * ((Double) upper - (Double) lower);
    }
}
