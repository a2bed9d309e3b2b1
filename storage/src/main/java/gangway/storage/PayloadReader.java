package gangway.storage;

import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.RowSelection;
import gangway.columnar.TextVector;
import gangway.columnar.VectorBuilder;

/** Reads the selected variable-length values of a range. Each result is valid until the next call. Not thread-safe. */
final class PayloadReader {
    /** A read of one value takes about as long as a sequential read of this many bytes. */
    private static final int SINGLE_READ_COST_BYTES = 3 * Extent.PAGE_BYTES;

    private final IntegerBlockReader lengths;
    private final ExtentReader payload = new ExtentReader();
    private final VectorBuilder selectedValues = new VectorBuilder(DataType.TEXT);

    /** Of each row of the range, relative to its first row. */
    private int[] offsets = {};

    PayloadReader(IntegerBlockReader lengths) {
        this.lengths = lengths;
    }

    /** Returns a vector whose values are contiguous from offset 0. */
    TextVector readValues(RowRange range, Chunk chunk, RowSelection selection) {
        IntegerBlock block = chunk.blocks().get(range.blockIndex());
        Extent extent = chunk.payloads().get(range.blockIndex()).extent();
        int start = findStartOffset(range, block);
        offsets = Buffers.ensureCapacity(offsets, range.rowCount() + 1);
        int[] distances = lengths.readAllDistances(range, block);
        boolean[] nulls = lengths.findNullDistances(block, range.rowCount());
        convertToLengths(distances, range.rowCount(), block);
        int byteCount = accumulateLengths(distances, range.rowCount(), offsets);

        selectedValues.clear();
        int[] rows = selection.getRows();
        if ((long) selection.getCount() * SINGLE_READ_COST_BYTES < byteCount) {
            for (int index = 0; index < selection.getCount(); index++) {
                int row = rows[index];
                if (nulls != null && nulls[row]) {
                    selectedValues.appendNull();
                } else {
                    int offset =
                            payload.loadRange(range.rowGroup(), extent, start + offsets[row], start + offsets[row + 1]);
                    selectedValues.appendText(payload.getBytes(), offset, offsets[row + 1] - offsets[row]);
                }
            }
            return (TextVector) selectedValues.build();
        }
        payload.loadRangeAtZero(range.rowGroup(), extent, start, start + byteCount);
        TextVector values = new TextVector(payload.getBytes(), offsets, nulls);
        if (selection.isWholeBatch()) {
            return values;
        }
        selectedValues.appendSelected(values, rows, 0, selection.getCount());
        return (TextVector) selectedValues.build();
    }

    private int findStartOffset(RowRange range, IntegerBlock block) {
        if (range.startRow() == 0) {
            return 0;
        }
        int[] distances = lengths.readAllDistances(
                new RowRange(range.rowGroup(), range.blockIndex(), 0, range.getEndRow()), block);
        convertToLengths(distances, range.startRow(), block);
        int offset = 0;
        for (int index = 0; index < range.startRow(); index++) {
            offset += distances[index];
        }
        return offset;
    }

    /** NULL has the greatest distance and gets length 0, without a branch so that the loop is vectorized. */
    private static void convertToLengths(int[] distances, int count, IntegerBlock block) {
        int minimum = (int) block.minimum();
        int step = (int) block.step();
        int nullDistance = block.getDistance(block.nullMarker());
        for (int index = 0; index < count; index++) {
            distances[index] = (minimum + step * distances[index]) & ((distances[index] - nullDistance) >> 31);
        }
    }

    private static int accumulateLengths(int[] lengths, int count, int[] offsets) {
        int offset = 0;
        for (int index = 0; index < count; index++) {
            offset += lengths[index];
            offsets[index + 1] = offset;
        }
        return offset;
    }
}
