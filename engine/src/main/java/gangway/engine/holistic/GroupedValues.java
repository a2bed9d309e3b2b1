package gangway.engine.holistic;

import gangway.engine.accumulator.GroupedRowConsumer;

/** The distinct values of each group. A value has one or more columns. Not thread-safe. */
sealed interface GroupedValues extends GroupedRowConsumer permits DistinctValues, CountedValues, PartitionedTexts {
    /** Returns the number of distinct pairs of a group and a value. */
    long getEntryCount();

    /** Passes each entry to {@code consumer}, in batches. Unless {@code needsValues}, their columns are unspecified. */
    void readEntries(boolean needsValues, GroupedRowConsumer consumer);

    long getRetainedBytes();
}
