package gangway.storage;

import gangway.columnar.Buffers;
import gangway.columnar.PackedIntegers;
import gangway.columnar.RowSelection;
import gangway.columnar.simd.FlagLoops;
import gangway.columnar.simd.WidthLoops;
import org.jspecify.annotations.Nullable;

/** Decodes the selected rows of integer blocks. Each result is valid until the next call. Not thread-safe. */
final class IntegerBlockReader {
    private @Nullable IntegerBlock loadedBlock;
    private byte[] packed = {};
    private int[] distances = {};
    private long[] values = {};
    private boolean[] nulls = {};

    /** Returns the distances, or for a wide block their lower 32 bits. The caller may overwrite them. */
    int[] readDistances(SegmentFile file, IntegerBlock block, RowSelection selection) {
        if (selection.isSparse()) {
            loadBlock(file, block);
            distances = Buffers.ensureCapacity(distances, selection.getCount());
            PackedIntegers.gatherDistances(packed, block.width(), selection.getRows(), selection.getCount(), distances);
        } else {
            int[] blockDistances = readBlockDistances(file, block, selection.getBatchRowCount());
            if (!selection.isWholeBatch()) {
                selection.gatherInts(blockDistances, blockDistances);
            }
        }
        return distances;
    }

    /** Like {@link #readDistances}, for all {@code rowCount} rows of the block. */
    int[] readBlockDistances(SegmentFile file, IntegerBlock block, int rowCount) {
        loadBlock(file, block);
        distances = Buffers.ensureCapacity(distances, rowCount);
        PackedIntegers.unpackDistances(packed, 0, block.width(), rowCount, distances);
        return distances;
    }

    /** Returns the values, with the block's marker for NULL. */
    long[] readValues(SegmentFile file, IntegerBlock block, RowSelection selection) {
        int count = selection.getCount();
        if (block.isWide() || (selection.isWholeBatch() && block.step() == 1)) {
            long[] blockValues = readBlockValues(file, block, selection.getBatchRowCount());
            if (!selection.isWholeBatch()) {
                selection.gatherLongs(blockValues, blockValues);
            }
        } else {
            values = Buffers.ensureCapacity(values, count);
            scaleDistances(readDistances(file, block, selection), count, block.minimum(), block.step(), values);
        }
        return values;
    }

    /** Like {@link #readValues}, for all {@code rowCount} rows of the block. */
    long[] readBlockValues(SegmentFile file, IntegerBlock block, int rowCount) {
        loadBlock(file, block);
        values = Buffers.ensureCapacity(values, rowCount);
        PackedIntegers.unpackValues(packed, 0, block.width(), block.minimum(), rowCount, values);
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

    @SuppressWarnings("ReferenceEquality") // Equal records may describe blocks of different files.
    private void loadBlock(SegmentFile file, IntegerBlock block) {
        if (block != loadedBlock) {
            packed = file.readExtent(block.extent(), packed);
            loadedBlock = block;
        }
    }

    private static void scaleDistances(int[] distances, int count, long minimum, long step, long[] values) {
        for (int index = WidthLoops.scaleInts(distances, count, minimum, step, values); index < count; index++) {
            values[index] = minimum + step * distances[index];
        }
    }
}
