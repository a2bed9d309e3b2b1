package gangway.engine.holistic;

import gangway.columnar.Batch;

/**
 * Decides which rows are worth looking up in a set. After a sample with few duplicates, several times as many rows skip
 * the set. The set keeps growing with each sample, so a long input with a large domain is still reduced in the end.
 */
final class DuplicateSampler {
    private static final int SAMPLE_ROW_COUNT = 2 * Batch.MAX_ROW_COUNT;
    private static final int SKIPPED_ROW_COUNT = 24 * SAMPLE_ROW_COUNT;
    /** A lookup costs about a quarter of what a later step spends on the row. */
    static final double MAX_NEW_FRACTION = 0.75;

    private static final double MIN_STEADY_GROWTH_RATIO = 0.92;
    private static final double MIN_UNIQUE_FRACTION = 0.97;

    private int sampledRowCount;

    private int newValueCount;
    private long newEntryCount;
    private int remainingSkipCount;

    /** Returns whether the next {@code rowCount} rows should skip the set. */
    boolean skipRows(int rowCount) {
        boolean isSkipping = remainingSkipCount > 0;
        remainingSkipCount = Math.max(0, remainingSkipCount - rowCount);
        return isSkipping;
    }

    /** Returns whether {@code valueCount} values in {@code rowCount} rows imply far more than fit in the CPU cache. */
    static boolean areNearlyUnique(int valueCount, long rowCount) {
        return rowCount >= SAMPLE_ROW_COUNT && valueCount > MIN_UNIQUE_FRACTION * (double) rowCount;
    }

    /**
     * Counts lookups in a set that has outgrown the CPU cache, and returns whether it had better be emptied. That is so if
     * new values arrive as often as they did at first, because then only adjacent rows repeat.
     *
     * @param valuesPerRow the set's values for each of its lookups so far
     */
    boolean recordLookups(int rowCount, long addedEntryCount, int addedValueCount, double valuesPerRow) {
        sampledRowCount += rowCount;
        newEntryCount += addedEntryCount;
        newValueCount += addedValueCount;
        if (sampledRowCount < SAMPLE_ROW_COUNT) {
            return false;
        }
        remainingSkipCount = newEntryCount > MAX_NEW_FRACTION * sampledRowCount ? SKIPPED_ROW_COUNT : 0;
        boolean isGrowthSteady = newValueCount
                > Math.max(1 - MAX_NEW_FRACTION, MIN_STEADY_GROWTH_RATIO * valuesPerRow) * sampledRowCount;
        sampledRowCount = 0;
        newEntryCount = 0;
        newValueCount = 0;
        return isGrowthSteady && remainingSkipCount == 0;
    }
}
