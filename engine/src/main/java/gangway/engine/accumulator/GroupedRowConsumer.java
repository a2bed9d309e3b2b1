package gangway.engine.accumulator;

import gangway.columnar.Vector;

/** Receives rows that belong to groups numbered from 0. */
@FunctionalInterface
public interface GroupedRowConsumer {
    /** Adds each of the first {@code rowCount} rows of {@code arguments} to the group at its index in {@code groups}. */
    void addValues(int[] groups, Vector[] arguments, int rowCount);
}
