package gangway.engine.vector;

import gangway.columnar.Batch;
import gangway.columnar.simd.SelectionLoops;
import java.util.stream.IntStream;

/** Builds selections without a branch on the data.  A result is the number of selected rows. */
public final class Selections {
    private static final int[] IDENTITY =
            IntStream.range(0, Batch.MAX_ROW_COUNT).toArray();

    private Selections() {}

    /** Returns the shared, read-only selection of every row of a batch. */
    public static int[] getIdentity() {
        return IDENTITY;
    }

    /** Writes consecutive integers from {@code firstValue} to a range of {@code values} that ends within one batch. */
    public static void fillAscending(int[] values, int startIndex, int count, int firstValue) {
        for (int index = startIndex; index < startIndex + count; index++) {
            values[index] = IDENTITY[index] + (firstValue - startIndex);
        }
    }

    /** Returns 0 if {@code isNull}, otherwise a mask of all bits. The JIT compiles this form without a branch. */
    public static long getValueMask(boolean isNull) {
        return (isNull ? 1 : 0) - 1L;
    }

    public static int selectNonNegative(int[] values, int rowCount, int[] selection) {
        return SelectionLoops.selectBetween(values, IDENTITY, rowCount, 0, Integer.MAX_VALUE, selection, 0);
    }

    /** Selects the first row of each of {@code idCount} ids from {@code firstId}, which first occur in ascending order. */
    public static void selectFirstRows(int[] ids, int firstId, int idCount, int[] selection) {
        for (int rowIndex = 0, count = 0; count < idCount; rowIndex++) {
            selection[count] = rowIndex;
            count += (firstId + count - 1 - ids[rowIndex]) >>> 31;
        }
    }

    public static int selectNegative(int[] values, int rowCount, int[] selection) {
        return SelectionLoops.selectBetween(values, IDENTITY, rowCount, Integer.MIN_VALUE, -1, selection, 0);
    }
}
