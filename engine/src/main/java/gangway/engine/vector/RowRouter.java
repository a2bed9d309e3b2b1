package gangway.engine.vector;

import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.simd.SelectionLoops;
import java.util.Arrays;

/** Groups the rows of a batch by destination. Not thread-safe. */
public final class RowRouter {
    /** Up to this many destinations, one vector loop for each is faster than a counting sort. */
    private static final int MAX_SELECTED_DESTINATION_COUNT = 12;

    private final int[] endOffsets;
    private int[] selection = {};

    public RowRouter(int destinationCount) {
        endOffsets = new int[destinationCount];
    }

    /** Returns the row indexes ordered by destination, and in their original order within each destination. */
    public int[] groupRows(int[] destinations, int rowCount) {
        if (endOffsets.length > MAX_SELECTED_DESTINATION_COUNT || rowCount > Batch.MAX_ROW_COUNT) {
            return sortByCounting(destinations, rowCount);
        }
        selection = Buffers.ensureCapacity(selection, 2 * rowCount);
        for (int destination = 0; destination < endOffsets.length; destination++) {
            endOffsets[destination] = SelectionLoops.selectBetween(
                    destinations,
                    Selections.getIdentity(),
                    rowCount,
                    destination,
                    destination,
                    selection,
                    getOffset(destination));
        }
        return selection;
    }

    private int[] sortByCounting(int[] destinations, int rowCount) {
        selection = Buffers.ensureCapacity(selection, rowCount);
        int[] rows = selection;
        int[] offsets = endOffsets;
        Arrays.fill(offsets, 0);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            offsets[destinations[rowIndex]]++;
        }
        int startOffset = 0;
        for (int destination = 0; destination < offsets.length; destination++) {
            int count = offsets[destination];
            offsets[destination] = startOffset;
            startOffset += count;
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            rows[offsets[destinations[rowIndex]]++] = rowIndex;
        }
        return rows;
    }

    /** Returns the offset of the rows of {@code destination} in the last result of {@link #groupRows}. */
    public int getOffset(int destination) {
        return destination == 0 ? 0 : endOffsets[destination - 1];
    }

    public int getRowCount(int destination) {
        return endOffsets[destination] - getOffset(destination);
    }
}
