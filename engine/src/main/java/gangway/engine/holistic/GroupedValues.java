package gangway.engine.holistic;

import gangway.engine.accumulator.GroupedRowConsumer;

/** The distinct values of each group. A value has one or more columns. Not thread-safe. */
sealed interface GroupedValues extends GroupedRowConsumer
        permits DistinctValues,
                ValueBitmap,
                PartitionedCodes,
                PartitionedTexts,
                UniqueTexts,
                CountedValues,
                ValuesByGroup {
    /** Returns the number of values in a table that each row must look up. */
    default int getNumberedValueCount() {
        return 0;
    }
    /** Returns the number of distinct pairs of a group and a value. It is exact only for counted values. */
    long getEntryCount();

    /** Passes each entry to {@code consumer}, in batches. Unless {@code needsValues}, their columns are unspecified. The
     * set must not be used again. */
    void readEntries(boolean needsValues, GroupedRowConsumer consumer);

    /** Like {@link #readEntries}, for a consumer that needs the values and accepts duplicates. */
    default void readRows(GroupedRowConsumer consumer) {
        readEntries(true, consumer);
    }

    long getRetainedBytes();

    /** Returns the additional memory that growing or rebuilding the set may take. */
    default long getSpareBytes() {
        return getRetainedBytes();
    }
}
