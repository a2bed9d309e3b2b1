package gangway.engine.vector;

import java.util.Arrays;

/** Groups the rows of a batch by destination, with a counting sort. Not thread-safe. */
public final class RowRouter {
    private final int[] endOffsets;
    private int[] selection = {};

    public RowRouter(int destinationCount) {
        endOffsets = new int[destinationCount];
    }

    /** Returns the row indexes ordered by destination, and in their original order within each destination. */
    public int[] groupRows(int[] destinations, int rowCount) {
        selection = Scratch.ensureLength(selection, rowCount);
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
