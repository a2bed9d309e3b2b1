package gangway.engine.holistic;

import com.google.common.primitives.Longs;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.Codes;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.columnar.simd.ReductionLoops;
import gangway.engine.accumulator.GroupedRowConsumer;
import gangway.engine.key.KeyTable;
import java.nio.LongBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the values of all groups together, and records the groups in which each occurs. With few groups or few values
 * that is a bitmap, so a row costs at most one lookup, in a table that is no larger than for one group.
 */
final class DistinctValues implements GroupedValues {
    private static final long MIN_BITMAP_BITS = 1 << 21;
    private static final long MAX_BITMAP_BITS = 1L << 31;
    private static final int MAX_BITS_PER_ENTRY = 128;
    private static final int MAX_NUMBERED_GROUP_COUNT = 512;
    private static final int SPARE_GROUP_BIT_COUNT = 3;

    private final KeyTable values;
    /** Whether the values are small integers that number themselves, so that {@link #values} is unused. */
    private boolean areValuesIds;

    private int idCount;
    /** Has the bit {@code valueId << groupBitCount | group} of each entry. */
    private long[] bitmap = {};

    private int groupBitCount;
    /** Replaces the bitmap once that would be too sparse. It holds the same bit indexes. */
    private @Nullable SortedLongSet sparseEntries;

    private long entryCount;
    private int[] valueIds = {};
    private long[] wideIds = {};
    private long[] pairs = {};

    DistinctValues(List<DataType> types) {
        values = new KeyTable(types);
        areValuesIds = types.size() == 1;
    }

    @Override
    public void addValues(int[] groups, Vector[] columns, int rowCount) {
        valueIds = Buffers.ensureCapacity(valueIds, rowCount);
        int newGroupBitCount = Math.max(
                groupBitCount,
                Integer.SIZE
                        - Integer.numberOfLeadingZeros(
                                ReductionLoops.findBounds(groups, rowCount).maximum()));
        if (areValuesIds && !tryUseValuesAsIds(columns[0], rowCount, newGroupBitCount)) {
            areValuesIds = false;
            rebuildEntries(
                    groupBitCount,
                    false,
                    0,
                    (entryGroups, ids, count) -> addValues(entryGroups, widenIds(ids, count), count));
        }
        if (!areValuesIds) {
            values.insertKeys(columns, rowCount, valueIds);
            idCount = values.getKeyCount();
        }
        growEntries(Math.max(groupBitCount, newGroupBitCount));
        addEntries(groups, valueIds, rowCount);
    }

    int getValueCount() {
        return values.getKeyCount();
    }

    @Override
    public long getEntryCount() {
        return entryCount;
    }

    @Override
    public void readEntries(boolean needsValues, GroupedRowConsumer consumer) {
        if (sparseEntries != null) {
            sparseEntries.removeDuplicates();
        }
        decodePairs(needsValues, consumer);
    }

    @Override
    public void readRows(GroupedRowConsumer consumer) {
        decodePairs(true, consumer);
    }

    private void decodePairs(boolean needsValues, GroupedRowConsumer consumer) {
        EntryConsumer decoder = (groups, ids, count) ->
                consumer.addValues(groups, needsValues ? decodeIds(ids, count) : new Vector[0], count);
        readPairs(bitmap, sparseEntries, groupBitCount, entryCount, decoder);
    }

    private static void readPairs(
            long[] bitmap,
            @Nullable SortedLongSet sparseEntries,
            int groupBitCount,
            long entryCount,
            EntryConsumer decoder) {
        if (sparseEntries == null) {
            readBitmap(bitmap, groupBitCount, entryCount, decoder);
            return;
        }
        LongBuffer members = sparseEntries.listMembers();
        int[] groups = new int[Math.min(members.remaining(), Batch.MAX_ROW_COUNT)];
        int[] ids = new int[groups.length];
        while (members.hasRemaining()) {
            int count = Math.min(members.remaining(), groups.length);
            for (int index = 0; index < count; index++) {
                long pair = members.get();
                groups[index] = (int) pair & ((1 << groupBitCount) - 1);
                ids[index] = (int) (pair >>> groupBitCount);
            }
            decoder.acceptEntries(groups, ids, count);
        }
    }

    @Override
    public long getRetainedBytes() {
        return values.getRetainedBytes()
                + (sparseEntries == null ? (long) Long.BYTES * bitmap.length : sparseEntries.getRetainedBytes());
    }

    private interface EntryConsumer {
        void acceptEntries(int[] groups, int[] valueIds, int count);
    }

    private boolean tryUseValuesAsIds(Vector column, int rowCount, int newGroupBitCount) {
        if (!(column instanceof LongVector(long[] integers, boolean[] _))) {
            return false;
        }
        long allBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            allBits |= integers[rowIndex];
        }
        if (allBits < 0 || allBits >= Integer.MAX_VALUE) {
            return false;
        }
        Codes.narrowCodes(integers, rowCount, valueIds);
        idCount = Math.max(idCount, (int) allBits + 1);
        // With this many groups, numbering the values would not make the bitmap dense either.
        return !isTooSparse(newGroupBitCount) || 1L << newGroupBitCount > MAX_NUMBERED_GROUP_COUNT;
    }

    private Vector[] decodeIds(int[] ids, int count) {
        return areValuesIds ? widenIds(ids, count) : values.gatherKeys(ids, count);
    }

    private Vector[] widenIds(int[] ids, int count) {
        wideIds = Buffers.ensureCapacity(wideIds, count);
        Codes.widenCodes(ids, 0, count, wideIds);
        return new Vector[] {new LongVector(wideIds, null)};
    }

    private boolean isTooSparse(int newGroupBitCount) {
        return (long) idCount << newGroupBitCount
                > Math.clamp(MAX_BITS_PER_ENTRY * (entryCount + Batch.MAX_ROW_COUNT), MIN_BITMAP_BITS, MAX_BITMAP_BITS);
    }

    /** Makes room for all values and groups, or gives up the bitmap. */
    private void growEntries(int newGroupBitCount) {
        boolean isSparse = sparseEntries != null || isTooSparse(newGroupBitCount);
        int wordCount = isSparse ? 0 : (int) Math.ceilDiv((long) idCount << newGroupBitCount, Long.SIZE);
        if (isSparse == (sparseEntries != null) && newGroupBitCount <= groupBitCount) {
            bitmap = Longs.ensureCapacity(bitmap, wordCount, bitmap.length);
        } else {
            // Spare bits cost a sparse set no memory, and save it from being rebuilt as groups arrive.
            rebuildEntries(
                    Math.min(Integer.SIZE - 1, newGroupBitCount + (isSparse ? SPARE_GROUP_BIT_COUNT : 0)),
                    isSparse,
                    wordCount,
                    this::addEntries);
        }
    }

    /** Empties the set, gives it a new form, and passes its previous entries to {@code consumer}. */
    private void rebuildEntries(int newGroupBitCount, boolean isSparse, int wordCount, EntryConsumer consumer) {
        long[] previousBitmap = bitmap;
        SortedLongSet previousEntries = sparseEntries;
        int previousBitCount = groupBitCount;
        long previousEntryCount = entryCount;
        bitmap = new long[wordCount];
        sparseEntries = isSparse ? new SortedLongSet() : null;
        groupBitCount = newGroupBitCount;
        entryCount = 0;
        readPairs(previousBitmap, previousEntries, previousBitCount, previousEntryCount, consumer);
    }

    private void addEntries(int[] groups, int[] ids, int count) {
        if (sparseEntries == null) {
            entryCount += setBits(bitmap, groupBitCount, groups, ids, count);
            return;
        }
        pairs = Buffers.ensureCapacity(pairs, count);
        for (int index = 0; index < count; index++) {
            pairs[index] = ((long) ids[index] << groupBitCount) | groups[index];
        }
        sparseEntries.addMembers(pairs, count);
        entryCount = sparseEntries.estimateCount();
    }

    /** Returns the number of bits that were clear. */
    private static int setBits(long[] bitmap, int groupBitCount, int[] groups, int[] ids, int count) {
        int newCount = 0;
        for (int index = 0; index < count; index++) {
            int bitIndex = (ids[index] << groupBitCount) | groups[index];
            long word = bitmap[bitIndex >>> 6];
            newCount += (int) (~word >>> bitIndex) & 1;
            bitmap[bitIndex >>> 6] = word | (1L << bitIndex);
        }
        return newCount;
    }

    private static void readBitmap(long[] bitmap, int groupBitCount, long entryCount, EntryConsumer consumer) {
        int[] groups = new int[(int) Math.min(entryCount, Batch.MAX_ROW_COUNT)];
        int[] ids = new int[groups.length];
        int count = 0;
        for (int wordIndex = 0; wordIndex < bitmap.length; wordIndex++) {
            if (count + Long.bitCount(bitmap[wordIndex]) > groups.length) {
                consumer.acceptEntries(groups, ids, count);
                count = 0;
            }
            for (long word = bitmap[wordIndex]; word != 0; word &= word - 1) {
                int bitIndex = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
                groups[count] = bitIndex & ((1 << groupBitCount) - 1);
                ids[count++] = bitIndex >>> groupBitCount;
            }
        }
        if (count > 0) {
            consumer.acceptEntries(groups, ids, count);
        }
    }
}
