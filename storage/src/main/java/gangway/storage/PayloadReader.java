package gangway.storage;

import gangway.columnar.Buffers;
import gangway.columnar.RowSelection;
import gangway.columnar.TextVector;
import gangway.columnar.simd.CopyLoops;

/** Reads the selected variable-length values of a range. Each result is valid until the next call. Not thread-safe. */
final class PayloadReader {
    private final IntegerBlockReader lengths;
    private final ExtentReader payload = new ExtentReader();

    /** Of each row of the range, relative to its first row. */
    private int[] offsets = {};

    private byte[] selectedBytes = {};
    private int[] selectedOffsets = {};

    PayloadReader(IntegerBlockReader lengths) {
        this.lengths = lengths;
    }

    /** Returns a vector whose values are contiguous from offset 0. */
    TextVector readValues(RowRange range, Chunk chunk, IntegerBlock block, RowSelection selection) {
        Extent extent = chunk.payloads().get(range.blockIndex()).extent();
        int start = findStartOffset(range, block);
        offsets = Buffers.ensureCapacity(offsets, range.rowCount() + 1);
        boolean[] nulls = null;
        if (block.minimum() == block.maximum() && !block.hasNulls()) {
            fillMultiples((int) block.minimum(), range.rowCount() + 1, offsets);
        } else {
            int[] distances = lengths.readAllDistances(range, block);
            nulls = lengths.findNullDistances(block, range.rowCount());
            convertToLengths(distances, range.rowCount(), block);
            accumulateLengths(distances, range.rowCount(), offsets);
        }
        int byteCount = offsets[range.rowCount()];
        if (selection.isWholeBatch()) {
            payload.loadRangeAtZero(range.rowGroup(), extent, start, start + byteCount);
            return new TextVector(payload.getBytes(), offsets, nulls);
        }
        int count = selection.getCount();
        selectedOffsets = Buffers.ensureCapacity(selectedOffsets, count + 1);
        if (payload.prefersSingleReads(range.rowGroup(), extent, count, byteCount)) {
            readSingleValues(range.rowGroup(), extent, start, selection);
        } else {
            payload.loadRangeAtZero(range.rowGroup(), extent, start, start + byteCount);
            int maxSelectedBytes = (int) Math.min(byteCount, count * Math.max(block.maximum(), 0));
            selectedBytes = Buffers.ensureCapacity(selectedBytes, maxSelectedBytes + CopyLoops.PADDING_BYTES);
            CopyLoops.gatherRanges(
                    payload.getBytes(),
                    offsets,
                    selection.getRows(),
                    count,
                    (int) block.maximum(),
                    selectedBytes,
                    selectedOffsets);
        }
        if (nulls != null) {
            selection.gatherFlags(nulls, nulls);
        }
        return new TextVector(selectedBytes, selectedOffsets, nulls);
    }

    private void readSingleValues(RowGroup rowGroup, Extent extent, int start, RowSelection selection) {
        int[] rows = selection.getRows();
        for (int index = 0; index < selection.getCount(); index++) {
            selectedOffsets[index + 1] = selectedOffsets[index] + offsets[rows[index] + 1] - offsets[rows[index]];
        }
        selectedBytes = Buffers.ensureCapacity(selectedBytes, selectedOffsets[selection.getCount()]);
        for (int index = 0; index < selection.getCount(); index++) {
            int valueStart = start + offsets[rows[index]];
            int length = selectedOffsets[index + 1] - selectedOffsets[index];
            if (length > 0) {
                int offset = payload.loadRange(rowGroup, extent, valueStart, valueStart + length);
                System.arraycopy(payload.getBytes(), offset, selectedBytes, selectedOffsets[index], length);
            }
        }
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

    private static void accumulateLengths(int[] lengths, int count, int[] offsets) {
        int offset = 0;
        for (int index = 0; index < count; index++) {
            offset += lengths[index];
            offsets[index + 1] = offset;
        }
    }

    private static void fillMultiples(int length, int count, int[] offsets) {
        for (int index = 0; index < count; index++) {
            offsets[index] = index * length;
        }
    }
}
