package gangway.engine.join;

import gangway.columnar.Buffers;
import gangway.columnar.Codes;
import gangway.columnar.DataType;
import gangway.columnar.DictionaryVector;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.key.KeyFinder;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a key of one column once for each run of equal values. Storage sorts rows by their distribution key, so a join on
 * that key sees long runs. Confined to one driver.
 */
final class RunFinder implements KeyFinder {
    private static final int SAMPLE_COUNT = 32;

    /** Shorter runs save less than it costs to find them. */
    private static final int MIN_MEAN_RUN_LENGTH = 3;

    private final KeyFinder finder;
    private final Gatherer gatherer;
    private long[] codes = {};
    private int[] firstRows = {};
    private int[] runIds = {};

    RunFinder(KeyFinder finder, DataType keyType) {
        this.finder = finder;
        gatherer = new Gatherer(keyType);
    }

    @Override
    public void findKeys(Vector[] keys, int rowCount, int[] ids) {
        long[] values = keys[0].nulls() == null && rowCount > 4 * SAMPLE_COUNT ? findCodes(keys[0], rowCount) : null;
        if (values == null || !hasLongRuns(values, rowCount)) {
            finder.findKeys(keys, rowCount, ids);
            return;
        }
        firstRows = Buffers.ensureCapacity(firstRows, rowCount);
        runIds = Buffers.ensureCapacity(runIds, rowCount);
        int runCount = numberRuns(values, rowCount, firstRows, ids);
        finder.findKeys(new Vector[] {gatherer.gather(keys[0], firstRows, runCount)}, runCount, runIds);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            ids[rowIndex] = runIds[ids[rowIndex]];
        }
    }

    /** Returns numbers that are equal only for equal keys, or null if {@code key} has none. */
    private long @Nullable [] findCodes(Vector key, int rowCount) {
        if (key instanceof DictionaryVector encoded) {
            codes = Buffers.ensureCapacity(codes, rowCount);
            Codes.widenCodes(encoded.codes(), 0, rowCount, codes);
            return codes;
        }
        return key instanceof LongVector integers ? integers.values() : null;
    }

    private static boolean hasLongRuns(long[] values, int rowCount) {
        int changeCount = 0;
        for (int sampleIndex = 0; sampleIndex < SAMPLE_COUNT; sampleIndex++) {
            int rowIndex = sampleIndex * (rowCount - 1) / SAMPLE_COUNT;
            changeCount += values[rowIndex] == values[rowIndex + 1] ? 0 : 1;
        }
        return changeCount * MIN_MEAN_RUN_LENGTH <= SAMPLE_COUNT;
    }

    /** Writes the first row of each run and the run of each row, and returns the run count. */
    private static int numberRuns(long[] values, int rowCount, int[] firstRows, int[] runByRow) {
        int run = 0;
        firstRows[0] = 0;
        runByRow[0] = 0;
        for (int rowIndex = 1; rowIndex < rowCount; rowIndex++) {
            long difference = values[rowIndex] ^ values[rowIndex - 1];
            firstRows[run + 1] = rowIndex;
            run += (int) ((difference | -difference) >>> 63);
            runByRow[rowIndex] = run;
        }
        return run + 1;
    }
}
