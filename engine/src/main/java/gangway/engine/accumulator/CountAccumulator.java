package gangway.engine.accumulator;

import gangway.columnar.ConstantVectors;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;

/** Counts rows. Its caller removes those with a NULL argument. */
final class CountAccumulator implements MergeableAccumulator {
    private final LongStates states = new LongStates(0);

    @Override
    public void growGroups(int groupCount) {
        states.growGroups(groupCount);
    }

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        if (states.getGroupCount() == 1) {
            states.getValues()[0] += rowCount;
        } else {
            states.addValues(groups, ConstantVectors.ONES.values(), rowCount);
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
}
