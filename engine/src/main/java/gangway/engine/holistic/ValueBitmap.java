package gangway.engine.holistic;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.Codes;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.simd.ReductionLoops;
import gangway.columnar.simd.SelectionLoops;
import gangway.engine.accumulator.GroupedRowConsumer;
import gangway.engine.key.KeyTable;
import gangway.engine.key.TextKeyEncoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the values of all groups together, and records in a bitmap the groups in which each occurs. A row costs at most
 * one lookup, in a table that is no larger than for one group.
 */
final class ValueBitmap implements GroupedValues {
    private static final long MIN_BITMAP_BITS = 1 << 21;
    private static final long MAX_BITMAP_BITS = 1L << 31;
    private static final int MAX_BITS_PER_ENTRY = 128;

    private final KeyTable values;

    /** Whether the values are small integers that number themselves, or strings that {@link #texts} numbers, so that {@link #values} is unused. */
    private boolean areValuesIds;

    /** Unlike {@link #values}, it has no index besides that of the strings. It may number dictionary entries that no row has. */
    private @Nullable TextKeyEncoder texts;

    private int idCount;

    /** Has the bit {@code valueId << groupBitCount | group} of each entry. */
    private long[] bitmap = {};

    private int groupBitCount;
    private long entryCount;
    private int[] valueIds = {};
    private long[] integers = {};

    ValueBitmap(List<DataType> types) {
        values = new KeyTable(types);
        areValuesIds = types.size() == 1;
        texts = areValuesIds && types.getFirst().getRepresentation() == TypeKind.Representation.TEXT
                ? new TextKeyEncoder()
                : null;
    }

    /** Requires that {@link #tryAddValues} would succeed. */
    @Override
    public void addValues(int[] groups, Vector[] columns, int rowCount) {
        checkState(tryAddValues(groups, columns, rowCount), "a bitmap of %s values is too sparse", idCount);
    }

    /** Returns false, and adds no entry, if the bitmap would be too sparse. */
    boolean tryAddValues(int[] groups, Vector[] columns, int rowCount) {
        int maxGroup = ReductionLoops.findBounds(groups, rowCount).maximum();
        int newGroupBitCount = Math.max(groupBitCount, Integer.SIZE - Integer.numberOfLeadingZeros(maxGroup));
        valueIds = Buffers.ensureCapacity(valueIds, rowCount);
        if (areValuesIds && !tryUseValuesAsIds(columns[0], rowCount, newGroupBitCount)) {
            // No more values have entries than there were ids, so their numbers fit in a bitmap of the same size.
            rebuildBitmap(groupBitCount, bitmap.length, (entryGroups, ids, count) -> {
                values.insertKeys(decodeIds(ids, count), count, ids);
                setBits(entryGroups, ids, count);
            });
            areValuesIds = false;
            texts = null;
        }
        if (!areValuesIds) {
            values.insertKeys(columns, rowCount, valueIds);
            idCount = values.getKeyCount();
        }
        if (isTooSparse(idCount, newGroupBitCount)) {
            return false;
        }
        int wordCount = (int) Math.ceilDiv((long) idCount << newGroupBitCount, Long.SIZE);
        if (newGroupBitCount == groupBitCount) {
            bitmap = Longs.ensureCapacity(bitmap, wordCount, bitmap.length);
        } else {
            rebuildBitmap(newGroupBitCount, wordCount, this::setBits);
        }
        addEntries(groups, rowCount);
        return true;
    }

    @Override
    public int getNumberedValueCount() {
        return texts == null ? values.getKeyCount() : idCount;
    }

    @Override
    public long getEntryCount() {
        return entryCount;
    }

    @Override
    public void readEntries(boolean needsValues, GroupedRowConsumer consumer) {
        readBitmap(
                bitmap,
                groupBitCount,
                entryCount,
                (groups, ids, count) ->
                        consumer.addValues(groups, needsValues ? decodeIds(ids, count) : new Vector[0], count));
    }

    @Override
    public long getRetainedBytes() {
        return values.getRetainedBytes()
                + (texts == null ? 0 : texts.getRetainedBytes())
                + (long) Long.BYTES * bitmap.length;
    }

    private interface EntryConsumer {
        void acceptEntries(int[] groups, int[] valueIds, int count);
    }

    private boolean tryUseValuesAsIds(Vector column, int rowCount, int newGroupBitCount) {
        if (texts != null && column.nulls() == null) {
            Codes.narrowCodes(texts.encodeValues(column, rowCount).values(), rowCount, valueIds);
            idCount = texts.getStringCount();
            return true;
        }
        if (!(column instanceof LongVector(long[] newValues, boolean[] _))) {
            return false;
        }
        long allBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            allBits |= newValues[rowIndex];
        }
        if (allBits < 0
                || allBits >= Integer.MAX_VALUE
                || isTooSparse(Math.max(idCount, (int) allBits + 1), newGroupBitCount)) {
            return false;
        }
        Codes.narrowCodes(newValues, rowCount, valueIds);
        idCount = Math.max(idCount, (int) allBits + 1);
        return true;
    }

    private Vector[] decodeIds(int[] ids, int count) {
        if (!areValuesIds) {
            return values.gatherKeys(ids, count);
        }
        integers = Buffers.ensureCapacity(integers, count);
        Codes.widenCodes(ids, 0, count, integers);
        LongVector codes = new LongVector(integers, null);
        return new Vector[] {texts == null ? codes : texts.decodeValues(codes, count)};
    }

    private boolean isTooSparse(int newIdCount, int newGroupBitCount) {
        return (long) newIdCount << newGroupBitCount
                > Math.clamp(MAX_BITS_PER_ENTRY * (entryCount + Batch.MAX_ROW_COUNT), MIN_BITMAP_BITS, MAX_BITMAP_BITS);
    }

    /** Replaces the bitmap by an empty one, and passes its previous entries to {@code consumer}. */
    private void rebuildBitmap(int newGroupBitCount, int wordCount, EntryConsumer consumer) {
        long[] previousBitmap = bitmap;
        int previousBitCount = groupBitCount;
        long previousEntryCount = entryCount;
        bitmap = new long[wordCount];
        groupBitCount = newGroupBitCount;
        entryCount = 0;
        readBitmap(previousBitmap, previousBitCount, previousEntryCount, consumer);
    }

    /** Most rows repeat an entry, and reading its bit does not wait for the previous row as writing it would. */
    private void addEntries(int[] groups, int count) {
        int[] bitIndexes = valueIds;
        int shift = groupBitCount;
        for (int index = 0; index < count; index++) {
            bitIndexes[index] = (bitIndexes[index] << shift) | groups[index];
        }
        long[] words = bitmap;
        for (int index = 0; index < count; index++) {
            int bitIndex = bitIndexes[index];
            bitIndexes[index] = bitIndex | ((int) (words[bitIndex >>> 6] >>> bitIndex) << 31);
        }
        int newCount = 0;
        int absentCount =
                SelectionLoops.selectBetween(bitIndexes, bitIndexes, count, 0, Integer.MAX_VALUE, bitIndexes, 0);
        for (int index = 0; index < absentCount; index++) {
            int bitIndex = bitIndexes[index];
            long word = words[bitIndex >>> 6];
            newCount += (int) (~word >>> bitIndex) & 1;
            words[bitIndex >>> 6] = word | (1L << bitIndex);
        }
        entryCount += newCount;
    }

    private void setBits(int[] groups, int[] ids, int count) {
        long[] words = bitmap;
        int shift = groupBitCount;
        int newCount = 0;
        for (int index = 0; index < count; index++) {
            int bitIndex = (ids[index] << shift) | groups[index];
            long word = words[bitIndex >>> 6];
            newCount += (int) (~word >>> bitIndex) & 1;
            words[bitIndex >>> 6] = word | (1L << bitIndex);
        }
        entryCount += newCount;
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
