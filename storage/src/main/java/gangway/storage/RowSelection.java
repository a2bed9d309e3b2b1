package gangway.storage;

import gangway.columnar.Buffers;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The rows of the current block that have passed the filters so far, in ascending order.
 *
 * <p>The {@code retain} methods take one element per selected row, not one per row of the block. Their loops store
 * unconditionally and advance by the result, so that they have no branch that depends on the data.
 */
final class RowSelection {
    private static final int[] ALL_ROWS =
            IntStream.range(0, RowGroup.BLOCK_ROW_COUNT).toArray();

    private int[] retainedRows = {};
    private int[] rows = ALL_ROWS;
    private int blockRowCount;
    private int count;

    void selectAll(int rowCount) {
        rows = ALL_ROWS;
        blockRowCount = rowCount;
        count = rowCount;
    }

    int[] getRows() {
        return rows;
    }

    int getCount() {
        return count;
    }

    int getBlockRowCount() {
        return blockRowCount;
    }

    boolean isWholeBlock() {
        return count == blockRowCount;
    }

    /** Retains the rows whose non-negative value lies between two inclusive, non-negative bounds. */
    void retainBetween(int[] values, int lower, int upper) {
        int[] source = rows;
        int[] target = beginRetain();
        int retainedCount = 0;
        for (int index = 0, end = count; index < end; index++) {
            target[retainedCount] = source[index];
            retainedCount += ~((values[index] - lower) | (upper - values[index])) >>> 31;
        }
        count = retainedCount;
    }

    /** Retains the rows whose value, modulo the power-of-two length of {@code flags}, has the flag 1. */
    void retainFlagged(int[] values, byte[] flags) {
        int[] source = rows;
        int[] target = beginRetain();
        int retainedCount = 0;
        for (int index = 0, end = count; index < end; index++) {
            target[retainedCount] = source[index];
            retainedCount += flags[values[index] & (flags.length - 1)];
        }
        count = retainedCount;
    }

    /** Retains the rows whose value lies between two inclusive bounds and differs from {@code excluded}. */
    void retainLongsBetween(long[] values, long lower, long upper, boolean hasExcluded, long excluded) {
        int[] source = rows;
        int[] target = beginRetain();
        int retainedCount = 0;
        for (int index = 0, end = count; index < end; index++) {
            target[retainedCount] = source[index];
            int isInRange = Long.compareUnsigned(values[index] - lower, upper - lower) <= 0 ? 1 : 0;
            retainedCount += hasExcluded && values[index] == excluded ? 0 : isInRange;
        }
        count = retainedCount;
    }

    /** Retains the rows whose index in the selection passes {@code predicate}. */
    void retainIf(IntPredicate predicate) {
        int[] source = rows;
        int[] target = beginRetain();
        int retainedCount = 0;
        for (int index = 0, end = count; index < end; index++) {
            boolean isRetained = predicate.test(index);
            target[retainedCount] = source[index];
            retainedCount += isRetained ? 1 : 0;
        }
        count = retainedCount;
    }

    private int[] beginRetain() {
        retainedRows = Buffers.ensureCapacity(retainedRows, count);
        rows = retainedRows;
        return rows;
    }
}
