package gangway.engine.accumulator;

import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.vector.Selections;

/** Counts the rows, or with an argument its non-null values. */
final class CountAccumulator implements MergeableAccumulator {
    private final LongStates states = new LongStates(0);

    @Override
    public void growGroups(int groupCount) {
        states.growGroups(groupCount);
    }

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        long[] counts = states.getValues();
        boolean[] nulls = arguments.length == 0 ? null : arguments[0].nulls();
        if (states.getGroupCount() == 1) {
            counts[0] += rowCount - (nulls == null ? 0 : countNulls(nulls, rowCount));
        } else if (nulls == null) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                counts[groups[rowIndex]]++;
            }
        } else {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                counts[groups[rowIndex]] -= Selections.getValueMask(nulls[rowIndex]);
            }
        }
    }

    @Override
    public void addStates(int[] groups, Vector[] partialStates, int rowCount) {
        states.addValues(groups, ((LongVector) partialStates[0]).values(), rowCount);
    }

    @Override
    public Vector getResults(int startGroup, int count) {
        return new LongVector(states.copyRange(startGroup, count), null);
    }

    @Override
    public void clear() {
        states.clear();
    }

    @Override
    public long getRetainedBytes() {
        return states.getRetainedBytes();
    }

    private static int countNulls(boolean[] nulls, int rowCount) {
        int nullCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            nullCount += nulls[rowIndex] ? 1 : 0;
        }
        return nullCount;
    }
}
