package gangway.storage;

import gangway.columnar.RowIdSet;

/** Rejects most ids that are not in a small {@link RowIdSet}, for a tenth of the cost of a lookup. */
final class RowIdFilter {
    private static final int MAX_ID_COUNT = 1 << 16;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final long[] words;

    RowIdFilter(RowIdSet ids) {
        long[] idCount = {0};
        ids.forEachWrite((_, rowIndexes) -> idCount[0] += rowIndexes.getLongCardinality());
        if (idCount[0] > MAX_ID_COUNT) {
            words = new long[] {-1};
            return;
        }
        // At least one word for each id.
        words = new long[Integer.highestOneBit((int) idCount[0] + 1) * 2];
        ids.forEachWrite((writeId, rowIndexes) -> rowIndexes.forEach((int rowIndex) -> {
            int bit = hashId(writeId, rowIndex);
            words[(bit >>> 6) & (words.length - 1)] |= 1L << bit;
        }));
    }

    boolean mayContain(long writeId, long rowIndex) {
        int bit = hashId(writeId, rowIndex);
        return (words[(bit >>> 6) & (words.length - 1)] & (1L << bit)) != 0;
    }

    private static int hashId(long writeId, long rowIndex) {
        return (int) (((writeId * MULTIPLIER + rowIndex) * MULTIPLIER) >>> 40);
    }
}
