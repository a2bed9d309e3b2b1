package gangway.engine.sort;

import gangway.columnar.Buffers;
import gangway.columnar.simd.SortLoops;
import java.util.Arrays;

/**
 * Stably sorts many adjacent short runs of keys at once, each key with a row index. An insertion sort would mispredict a
 * branch for almost every key. Not thread-safe.
 */
final class ShortRunSorter {
    static final int MAX_RUN_LENGTH = SortLoops.MAX_RUN_LENGTH;

    /** A block of about this many keys stays in the L1 cache. */
    static final int BLOCK_LENGTH = 512;

    private static final long NO_RUN = -1;

    private long[] keys = {};
    private long[] runIds = {};
    private long[] moves = {};
    private int[] rows = {};
    private int count;

    /** Copies a block of whole runs. The runs must be defined next. */
    void loadBlock(long[] sourceKeys, int[] sourceRows, int start, int end) {
        count = end - start;
        keys = Buffers.ensureCapacity(keys, count + 2 * MAX_RUN_LENGTH);
        runIds = Buffers.ensureCapacity(runIds, count + 2 * MAX_RUN_LENGTH);
        moves = Buffers.ensureCapacity(moves, count);
        rows = Buffers.ensureCapacity(rows, count);
        System.arraycopy(sourceKeys, start, keys, MAX_RUN_LENGTH, count);
        System.arraycopy(sourceRows, start, rows, 0, count);
        Arrays.fill(runIds, 0, MAX_RUN_LENGTH, NO_RUN);
        Arrays.fill(runIds, MAX_RUN_LENGTH + count, 2 * MAX_RUN_LENGTH + count, NO_RUN);
    }

    /** Defines a run as the keys with the same {@code (key - minimum) >>> shift}, which must not be negative. */
    void defineRunsByDigit(long minimum, int shift) {
        long[] ids = runIds;
        long[] source = keys;
        for (int index = MAX_RUN_LENGTH, end = MAX_RUN_LENGTH + count; index < end; index++) {
            ids[index] = (source[index] - minimum) >>> shift;
        }
    }

    /** Defines the runs as those of {@code runs} from the position {@code start}. */
    void defineRuns(TiedRuns runs, int start) {
        runs.numberRuns(start, count, runIds, MAX_RUN_LENGTH);
    }

    /** Writes the block to the target arrays from {@code start}, with each run sorted. */
    void storeSorted(long[] targetKeys, int[] targetRows, int start) {
        SortLoops.rankInRuns(keys, runIds, count, moves);
        for (int index = 0; index < count; index++) {
            int target = start + index + (int) moves[index];
            targetKeys[target] = keys[MAX_RUN_LENGTH + index];
            targetRows[target] = rows[index];
        }
    }
}
