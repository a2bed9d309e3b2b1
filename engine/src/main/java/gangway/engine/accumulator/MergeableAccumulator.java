package gangway.engine.accumulator;

import gangway.columnar.Vector;

/** An accumulator whose groups can be computed in parts. By default the state is the result, which is a valid input. */
public interface MergeableAccumulator extends Accumulator {
    /** Like {@link #addValues}, for rows from {@link #getStates}. */
    default void addStates(int[] groups, Vector[] states, int rowCount) {
        addValues(groups, states, rowCount);
    }

    /** Like {@link #getResults}, for the state columns. */
    default Vector[] getStates(int startGroup, int count) {
        return new Vector[] {getResults(startGroup, count)};
    }
}
