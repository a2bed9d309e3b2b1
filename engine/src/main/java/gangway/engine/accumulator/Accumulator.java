package gangway.engine.accumulator;

import gangway.columnar.Batch;
import gangway.columnar.Vector;

/** Computes one aggregate function for groups numbered from 0. Not thread-safe. */
public interface Accumulator extends GroupedRowConsumer {
    /** Adds empty groups until there are {@code groupCount}. */
    void growGroups(int groupCount);

    /** Returns the results of up to {@link Batch#MAX_ROW_COUNT} groups, valid until the next call on this accumulator. */
    Vector getResults(int startGroup, int count);

    /** Removes all groups. */
    void clear();

    long getRetainedBytes();
}
