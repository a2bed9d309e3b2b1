package gangway.storage;

import gangway.columnar.Buffers;
import gangway.columnar.Codes;
import gangway.columnar.RowSelection;
import gangway.columnar.simd.FlagLoops;
import gangway.columnar.simd.WidthLoops;
import org.jspecify.annotations.Nullable;

/** Decodes the selected rows of ranges of integer blocks. Each result is valid until the next call. Not thread-safe. */
final class IntegerBlockReader {
    private final ExtentReader packed = new ExtentReader();
    private int[] distances = {};
    private long[] values = {};
    private boolean[] nulls = {};

    /** Returns the distances, or for a wide block their lower 32 bits. The caller may overwrite them. */
    int[] readDistances(RowRange range, IntegerBlock block, RowSelection selection) {
        if (selection.isSparse()) {
            distances = Buffers.ensureCapacity(distances, selection.getCount());
            Codes.narrowCodes(readSparseValues(range, block, selection, 0, 1), selection.getCount(), distances);
        } else {
            int[] rangeDistances = readAllDistances(range, block);
            if (!selection.isWholeBatch()) {
                selection.gatherInts(rangeDistances, rangeDistances);
            }
        }
        return distances;
    }

    /** Like {@link #readDistances}, for all rows of the range. */
    int[] readAllDistances(RowRange range, IntegerBlock block) {
        distances = Buffers.ensureCapacity(distances, range.rowCount());
        if (block.isWide()) {
            values = Buffers.ensureCapacity(values, range.rowCount());
            loadRange(range, block).unpackLongs(range.rowCount(), 0, values);
            Codes.narrowCodes(values, range.rowCount(), distances);
        } else {
            loadRange(range, block).unpackInts(range.rowCount(), distances);
        }
        return distances;
    }

    /** Returns the values, with the block's marker for NULL. */
    long[] readValues(RowRange range, IntegerBlock block, RowSelection selection) {
        int count = selection.getCount();
        if (selection.isSparse()) {
            return readSparseValues(range, block, selection, block.minimum(), block.step());
        }
        if (block.isWide() || (selection.isWholeBatch() && block.step() == 1)) {
            long[] rangeValues = readAllValues(range, block);
            if (!selection.isWholeBatch()) {
                selection.gatherLongs(rangeValues, rangeValues);
            }
        } else {
            values = Buffers.ensureCapacity(values, count);
            scaleDistances(readDistances(range, block, selection), count, block.minimum(), block.step(), values);
        }
        return values;
    }

    /** Like {@link #readValues}, for all rows of the range, in a block whose step is 1. */
    long[] readAllValues(RowRange range, IntegerBlock block) {
        values = Buffers.ensureCapacity(values, range.rowCount());
        loadRange(range, block).unpackLongs(range.rowCount(), block.minimum(), values);
        return values;
    }

    /** Returns the NULL flags of the {@code count} rows that {@link #readValues} returned last. */
    boolean @Nullable [] findNullValues(IntegerBlock block, int count) {
        if (!block.hasNulls()) {
            return null;
        }
        nulls = Buffers.ensureCapacity(nulls, count);
        FlagLoops.flagEqual(values, count, block.nullMarker(), nulls);
        return nulls;
    }

    /** Returns the NULL flags of the {@code count} rows that {@link #readDistances} returned last. */
    boolean @Nullable [] findNullDistances(IntegerBlock block, int count) {
        if (!block.hasNulls()) {
            return null;
        }
        nulls = Buffers.ensureCapacity(nulls, count);
        FlagLoops.flagEqual(distances, count, block.getDistance(block.nullMarker()), nulls);
        return nulls;
    }

    /** Returns {@code base + step * distance} for each selected row. */
    private long[] readSparseValues(RowRange range, IntegerBlock block, RowSelection selection, long base, long step) {
        int count = selection.getCount();
        int[] rows = selection.getRows();
        values = Buffers.ensureCapacity(values, count);
        if (!packed.prefersSingleReads(
                range.rowGroup(), block.extent(), count, range.rowCount() * block.bitWidth() / Byte.SIZE)) {
            loadRange(range, block).gatherLongs(rows, count, base, step, values);
            return values;
        }
        for (int index = 0; index < count; index++) {
            RowRange row = new RowRange(range.rowGroup(), range.blockIndex(), range.startRow() + rows[index], 1);
            values[index] = base + step * loadRange(row, block).readField(0);
        }
        return values;
    }

    private BitStream loadRange(RowRange range, IntegerBlock block) {
        int startBit = range.startRow() * block.bitWidth();
        int endByte = Math.ceilDiv(range.getEndRow() * block.bitWidth(), Byte.SIZE);
        int offset = startBit == 0 && endByte == block.extent().length()
                ? packed.loadBlock(range.rowGroup().getFile(), block.extent())
                : packed.loadRange(range.rowGroup(), block.extent(), startBit / Byte.SIZE, endByte);
        return new BitStream(packed.getBytes(), offset * Byte.SIZE + startBit % Byte.SIZE, block.bitWidth());
    }

    private static void scaleDistances(int[] distances, int count, long minimum, long step, long[] values) {
        for (int index = WidthLoops.scaleInts(distances, count, minimum, step, values); index < count; index++) {
            values[index] = minimum + step * distances[index];
        }
    }
}
