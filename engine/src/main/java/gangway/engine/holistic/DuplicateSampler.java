package gangway.engine.holistic;

import gangway.columnar.Batch;

/**
 * Decides which rows are worth looking up in a set. After a sample with few duplicates, several times as many rows skip
 * the set. The set keeps growing with each sample, so a long input with a large domain is still reduced in the end.
 */
final class DuplicateSampler {
    private static final int SAMPLE_ROW_COUNT = 4 * Batch.MAX_ROW_COUNT;
    private static final int SKIPPED_ROW_COUNT = 24 * SAMPLE_ROW_COUNT;
    /** A lookup costs about a quarter of what a later step spends on the row. */
    static final double MAX_NEW_FRACTION = 0.75;

    private int sampledRowCount;
    private long newEntryCount;
    private int remainingSkipCount;

    /** Returns whether the next {@code rowCount} rows should skip the set. */
    boolean skipRows(int rowCount) {
        boolean isSkipping = remainingSkipCount > 0;
        remainingSkipCount = Math.max(0, remainingSkipCount - rowCount);
        return isSkipping;
    }

    void recordLookups(int rowCount, long addedEntryCount) {
        sampledRowCount += rowCount;
        newEntryCount += addedEntryCount;
        if (sampledRowCount >= SAMPLE_ROW_COUNT) {
            remainingSkipCount = newEntryCount > MAX_NEW_FRACTION * sampledRowCount ? SKIPPED_ROW_COUNT : 0;
            sampledRowCount = 0;
            newEntryCount = 0;
        }
    }
}
