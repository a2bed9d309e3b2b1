package gangway.columnar;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Longs;
import java.io.DataInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Row ids of one shard. A row id is the write that added the row and the row's index in that write's segment. It never
 * changes, and is never used again. Immutable; sets share the bitmaps that they have in common.
 */
public final class RowIdSet {
    public static final RowIdSet EMPTY = new RowIdSet(new long[0], new RoaringBitmap[0]);

    private static final RoaringBitmap NO_ROWS = new RoaringBitmap();

    /** In ascending order. */
    private final long[] writeIds;

    private final RoaringBitmap[] rowIndexes;

    private RowIdSet(long[] writeIds, RoaringBitmap[] rowIndexes) {
        this.writeIds = writeIds;
        this.rowIndexes = rowIndexes;
    }

    /** Takes ownership of the bitmaps. */
    public static RowIdSet fromBitmaps(Map<Long, RoaringBitmap> rowIndexesByWriteId) {
        SortedMap<Long, RoaringBitmap> sorted = new TreeMap<>(rowIndexesByWriteId);
        return new RowIdSet(Longs.toArray(sorted.keySet()), sorted.values().toArray(RoaringBitmap[]::new));
    }

    public static RowIdSet decodeBytes(byte[] bytes) {
        DataInput input = ByteStreams.newDataInput(bytes);
        try {
            long[] writeIds = new long[input.readInt()];
            RoaringBitmap[] rowIndexes = new RoaringBitmap[writeIds.length];
            for (int index = 0; index < writeIds.length; index++) {
                writeIds[index] = input.readLong();
                rowIndexes[index] = new RoaringBitmap();
                rowIndexes[index].deserialize(input);
            }
            return new RowIdSet(writeIds, rowIndexes);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public byte[] encodeBytes() {
        ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES
                + Long.BYTES * writeIds.length
                + Arrays.stream(rowIndexes)
                        .mapToInt(RoaringBitmap::serializedSizeInBytes)
                        .sum());
        buffer.putInt(writeIds.length);
        for (int index = 0; index < writeIds.length; index++) {
            rowIndexes[index].serialize(buffer.putLong(writeIds[index]));
        }
        return buffer.array();
    }

    public boolean isEmpty() {
        return writeIds.length == 0;
    }

    /** Returns the indexes of the rows of one write, which the caller must not modify, or null if there are none. */
    public @Nullable RoaringBitmap findRowIndexes(long writeId) {
        int index = Arrays.binarySearch(writeIds, writeId);
        return index < 0 ? null : rowIndexes[index];
    }

    /** Returns whether the set has an id within both inclusive ranges. */
    public boolean hasIdWithin(long minWriteId, long maxWriteId, long minRowIndex, long maxRowIndex) {
        int searchResult = Arrays.binarySearch(writeIds, minWriteId);
        for (int index = searchResult < 0 ? -searchResult - 1 : searchResult;
                index < writeIds.length && writeIds[index] <= maxWriteId;
                index++) {
            if (rowIndexes[index].intersects(minRowIndex, maxRowIndex + 1)) {
                return true;
            }
        }
        return false;
    }

    public boolean intersects(RowIdSet other) {
        for (int index = 0; index < writeIds.length; index++) {
            RoaringBitmap otherIndexes = other.findRowIndexes(writeIds[index]);
            if (otherIndexes != null && RoaringBitmap.intersects(rowIndexes[index], otherIndexes)) {
                return true;
            }
        }
        return false;
    }

    public void forEachWrite(BiConsumer<Long, RoaringBitmap> action) {
        for (int index = 0; index < writeIds.length; index++) {
            action.accept(writeIds[index], rowIndexes[index]);
        }
    }

    public RowIdSet removeWrites(Set<Long> removedWriteIds) {
        Map<Long, RoaringBitmap> remaining = new HashMap<>();
        forEachWrite(remaining::put);
        remaining.keySet().removeAll(removedWriteIds);
        return fromBitmaps(remaining);
    }

    /** Returns the ids of the writes within both inclusive bounds. */
    public RowIdSet selectWrites(long minWriteId, long maxWriteId) {
        int startResult = Arrays.binarySearch(writeIds, minWriteId);
        int endResult = Arrays.binarySearch(writeIds, maxWriteId);
        int start = startResult < 0 ? -startResult - 1 : startResult;
        int end = endResult < 0 ? -endResult - 1 : endResult + 1;
        return new RowIdSet(Arrays.copyOfRange(writeIds, start, end), Arrays.copyOfRange(rowIndexes, start, end));
    }

    public RowIdSet computeUnion(RowIdSet other) {
        return combineWith(other, (left, right) -> RoaringBitmap.or(left, right));
    }

    /** Returns the ids that are in exactly one of the two sets. */
    @SuppressWarnings("ReferenceEquality")
    public RowIdSet computeSymmetricDifference(RowIdSet other) {
        return combineWith(other, (left, right) -> left == right ? NO_ROWS : RoaringBitmap.xor(left, right));
    }

    /** Returns the superset that has every aligned range of {@code rangeSize} indexes in which this set has one. */
    public RowIdSet roundToRanges(int rangeSize) {
        RoaringBitmap[] rounded = new RoaringBitmap[writeIds.length];
        for (int index = 0; index < rounded.length; index++) {
            rounded[index] = new RoaringBitmap();
            for (long rowIndex = rowIndexes[index].nextValue(0); rowIndex >= 0; ) {
                long endIndex = (rowIndex / rangeSize + 1) * rangeSize;
                rounded[index].add(endIndex - rangeSize, endIndex);
                rowIndex = endIndex > Integer.MAX_VALUE ? -1 : rowIndexes[index].nextValue((int) endIndex);
            }
            rounded[index].runOptimize();
        }
        return new RowIdSet(writeIds, rounded);
    }

    /** Keeps the writes of only one set, and applies {@code operator} to those of both. */
    private RowIdSet combineWith(RowIdSet other, BinaryOperator<RoaringBitmap> operator) {
        if (isEmpty() || other.isEmpty()) {
            return isEmpty() ? other : this;
        }
        long[] combinedIds = new long[writeIds.length + other.writeIds.length];
        RoaringBitmap[] combinedIndexes = new RoaringBitmap[combinedIds.length];
        int count = 0;
        for (int index = 0, otherIndex = 0; index < writeIds.length || otherIndex < other.writeIds.length; ) {
            long writeId = index < writeIds.length ? writeIds[index] : Long.MAX_VALUE;
            long otherWriteId = otherIndex < other.writeIds.length ? other.writeIds[otherIndex] : Long.MAX_VALUE;
            combinedIds[count] = Math.min(writeId, otherWriteId);
            if (writeId == otherWriteId) {
                combinedIndexes[count] = operator.apply(rowIndexes[index++], other.rowIndexes[otherIndex++]);
            } else {
                combinedIndexes[count] = writeId < otherWriteId ? rowIndexes[index++] : other.rowIndexes[otherIndex++];
            }
            count += combinedIndexes[count].isEmpty() ? 0 : 1;
        }
        return new RowIdSet(Arrays.copyOf(combinedIds, count), Arrays.copyOf(combinedIndexes, count));
    }
}
