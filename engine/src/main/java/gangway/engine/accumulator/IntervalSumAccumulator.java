package gangway.engine.accumulator;

import gangway.columnar.IntervalVector;
import gangway.columnar.Vector;
import gangway.expression.value.Intervals;
import gangway.expression.value.ValueErrors;

/** Sums intervals by field. The inherited state holds the microseconds. */
final class IntervalSumAccumulator extends PrimitiveAccumulator {
    private final LongStates months = new LongStates(0);
    private final LongStates days = new LongStates(0);
    private IntervalVector results = IntervalVector.EMPTY;

    IntervalSumAccumulator() {
        super(0);
    }

    @Override
    public void growGroups(int groupCount) {
        super.growGroups(groupCount);
        months.growGroups(groupCount);
        days.growGroups(groupCount);
    }

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        IntervalVector values = (IntervalVector) arguments[0];
        presence.markGroups(groups, values.nulls(), rowCount);
        long[] micros = states.getValues();
        try {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (!values.isNull(rowIndex)) {
                    int group = groups[rowIndex];
                    months.getValues()[group] += values.months()[rowIndex];
                    days.getValues()[group] += values.days()[rowIndex];
                    micros[group] = Math.addExact(micros[group], values.micros()[rowIndex]);
                }
            }
        } catch (ArithmeticException _) {
            throw ValueErrors.createDateTimeOverflow("interval");
        }
    }

    @Override
    public Vector getResults(int startGroup, int count) {
        results = results.ensureCapacity(count);
        for (int index = 0; index < count; index++) {
            int group = startGroup + index;
            results.setInterval(
                    index,
                    Intervals.create(months.getValues()[group], days.getValues()[group], states.getValues()[group]));
        }
        return results.withNulls(presence.getNulls(startGroup, count));
    }

    @Override
    public void clear() {
        super.clear();
        months.clear();
        days.clear();
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + months.getRetainedBytes() + days.getRetainedBytes();
    }
}
