package gangway.engine.accumulator;

import gangway.columnar.IntervalVector;
import gangway.columnar.Vector;
import java.util.Arrays;

/** Computes min or max of intervals. Of equal extremes, such as one month and 30 days, the last is kept. */
final class IntervalExtremumAccumulator implements MergeableAccumulator {
    private final int sign;
    private IntervalVector states = IntervalVector.EMPTY;
    private boolean[] hasValue = {};

    IntervalExtremumAccumulator(boolean isMaximum) {
        sign = isMaximum ? 1 : -1;
    }

    @Override
    public void growGroups(int groupCount) {
        if (groupCount > hasValue.length) {
            hasValue = Arrays.copyOf(hasValue, LongStates.computeCapacity(hasValue.length, groupCount));
            states = states.copyOfRange(0, hasValue.length);
        }
    }

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        IntervalVector values = (IntervalVector) arguments[0];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int group = groups[rowIndex];
            if (!values.isNull(rowIndex)
                    && (!hasValue[group] || sign * values.compareRows(rowIndex, states, group) >= 0)) {
                hasValue[group] = true;
                states.months()[group] = values.months()[rowIndex];
                states.days()[group] = values.days()[rowIndex];
                states.micros()[group] = values.micros()[rowIndex];
            }
        }
    }

    @Override
    public Vector getResults(int startGroup, int count) {
        boolean[] nulls = new boolean[count];
        for (int index = 0; index < count; index++) {
            nulls[index] = !hasValue[startGroup + index];
        }
        return states.copyOfRange(startGroup, startGroup + count).withNulls(nulls);
    }

    @Override
    public void clear() {
        Arrays.fill(hasValue, false);
    }

    @Override
    public long getRetainedBytes() {
        return (2L * Long.BYTES + 1) * hasValue.length;
    }
}
