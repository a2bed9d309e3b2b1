package gangway.engine.key;

import gangway.columnar.Buffers;
import gangway.columnar.Codes;
import gangway.columnar.DataType;
import gangway.columnar.DictionaryVector;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.vector.BatchGatherer;
import java.util.Arrays;
import java.util.List;

/**
 * Finds runs of equal keys in a batch, as the stored order gives them for a table's distribution key, so that only the first
 * row of each run is looked up. It tries less often while it finds none. Not thread-safe.
 */
final class KeyRuns {
    private static final int MIN_ROW_COUNT = 128;
    private static final int MIN_ROWS_PER_RUN = 3;
    private static final int MAX_SKIPPED_BATCH_COUNT = 256;

    private final BatchGatherer gatherer;
    /** Not zero for each row that differs from its predecessor. */
    private long[] differences = {};

    private long[] codes = {};
    private int[] firstRows = {};
    private int[] runByRow = {};
    private int[] runIds = {};
    private int skippedBatchCount;
    private int remainingSkipCount;

    KeyRuns(List<DataType> types) {
        gatherer = new BatchGatherer(types);
    }

    /** Has the effect of calling {@code numbering} with the other arguments. */
    void findKeys(Vector[] keys, int rowCount, int[] ids, KeyFinder numbering) {
        if (rowCount >= MIN_ROW_COUNT && --remainingSkipCount < 0) {
            int runCount = findRuns(keys, rowCount);
            skippedBatchCount = runCount * MIN_ROWS_PER_RUN <= rowCount
                    ? 0
                    : Math.min(MAX_SKIPPED_BATCH_COUNT, 2 * skippedBatchCount + 1);
            remainingSkipCount = skippedBatchCount;
            if (skippedBatchCount == 0) {
                runIds = Buffers.ensureCapacity(runIds, runCount);
                numbering.findKeys(
                        gatherer.gatherRows(keys, firstRows, runCount).columns(), runCount, runIds);
                Gatherer.gatherInts(runIds, runByRow, 0, rowCount, ids, 0);
                return;
            }
        }
        numbering.findKeys(keys, rowCount, ids);
    }

    /** Returns the number of runs. It may divide one, since equal values can have different codes. */
    private int findRuns(Vector[] keys, int rowCount) {
        differences = Buffers.ensureCapacity(differences, rowCount);
        Arrays.fill(differences, 0, rowCount, 0);
        differences[0] = 1;
        for (Vector key : keys) {
            if (key.nulls() == null && key instanceof LongVector integers) {
                addDifferences(integers.values(), rowCount, differences);
            } else if (key.nulls() == null && key instanceof DictionaryVector encoded) {
                codes = Buffers.ensureCapacity(codes, rowCount);
                Codes.widenCodes(encoded.codes(), 0, rowCount, codes);
                addDifferences(codes, rowCount, differences);
            } else {
                return rowCount;
            }
        }
        firstRows = Buffers.ensureCapacity(firstRows, rowCount);
        runByRow = Buffers.ensureCapacity(runByRow, rowCount);
        int runCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            firstRows[runCount] = rowIndex;
            runCount += (int) ((differences[rowIndex] | -differences[rowIndex]) >>> 63);
            runByRow[rowIndex] = runCount - 1;
        }
        return runCount;
    }

    private static void addDifferences(long[] values, int rowCount, long[] differences) {
        for (int rowIndex = 1; rowIndex < rowCount; rowIndex++) {
            differences[rowIndex] |= values[rowIndex] ^ values[rowIndex - 1];
        }
    }
}
