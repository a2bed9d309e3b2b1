package gangway.engine.key;

import com.google.common.math.IntMath;
import gangway.columnar.Buffers;
import gangway.columnar.Codes;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.TextVector;
import gangway.columnar.VectorBuilder;
import gangway.columnar.simd.ComparisonLoops;
import gangway.engine.vector.Prefetcher;
import gangway.engine.vector.Selections;
import java.util.Arrays;

/**
 * Numbers distinct strings from 0. Several threads may find strings while none inserts.
 *
 * <p>A batch is first looked up by its hashes alone, and compared afterwards, so that each loop is short and its cache
 * misses overlap. A long string, or one whose hash belongs to another, is then looked up again.
 */
final class StringTable {
    private static final int MAX_SPARSE_SLOT_COUNT = 1 << 14;

    private static final int MIN_ROWS_PER_NEW_STRING = 4;

    private final VectorBuilder builder = new VectorBuilder(DataType.TEXT);
    private TextVector strings;
    private long[] slots;
    private int[] newRows = {};

    /** Whether few strings of the last inserted batch were new. */
    private boolean areMostKnown;

    StringTable() {
        this(0, 0, new long[16]);
    }

    /** Creates an empty table with room for {@code stringCount} strings of {@code byteCount} bytes in total. */
    private StringTable(int stringCount, int byteCount, long[] slots) {
        builder.reserveRows(stringCount);
        builder.reserveBytes(byteCount + ComparisonLoops.PREFIX_BYTES);
        strings = (TextVector) builder.build();
        this.slots = slots;
    }

    /** Returns an empty table with room for a few more strings than this one, which must not be used again. */
    StringTable createSuccessor() {
        int byteCount = strings.offsets()[getSize()];
        Arrays.fill(slots, HashSlots.EMPTY);
        return new StringTable(getSize() + getSize() / 8, byteCount + byteCount / 8, slots);
    }

    /**
     * Writes the id of the string at each of the first {@code count} {@code rowIndexes} to {@code ids}.
     *
     * @param insertsAbsent whether an absent string gets a new id instead of -1
     * @param hashes the hash of each string
     * @param matches scratch space for {@code count} elements, as is {@code scratch}
     */
    void findStrings(
            TextVector source,
            int[] rowIndexes,
            int count,
            boolean insertsAbsent,
            int[] hashes,
            int[] matches,
            long[] ids,
            int[] scratch) {
        if (insertsAbsent) {
            reserveSlots(getSize() + count);
        }
        int matchCount;
        if (insertsAbsent) {
            matchCount = insertStrings(source, rowIndexes, count, hashes, matches, ids);
        } else {
            prefetchSlots(hashes, count, ids);
            matchCount = findHashes(slots, hashes, count, ids, matches);
        }
        if (Prefetcher.exceedsCache(strings.offsets()[getSize()])) {
            loadStrings(strings, ids, matches, matchCount, scratch);
        }
        int undecidedCount = ComparisonLoops.removeEqualRows(
                source.bytes(),
                source.offsets(),
                rowIndexes,
                strings.bytes(),
                strings.offsets(),
                ids,
                matches,
                matchCount);
        for (int position = 0; position < undecidedCount; position++) {
            int index = matches[position];
            int slotIndex = findSlot(source, rowIndexes[index], hashes[index]);
            if (insertsAbsent && slots[slotIndex] == HashSlots.EMPTY) {
                slots[slotIndex] = HashSlots.createSlot(hashes[index], getSize());
                appendStrings(source, rowIndexes, index, 1);
            }
            ids[index] = HashSlots.getId(slots[slotIndex]);
        }
    }

    int getSize() {
        return builder.getRowCount();
    }

    /** Returns the strings so far. Later insertions do not change them. */
    Dictionary createDictionary() {
        return new Dictionary(strings, getSize());
    }

    long getRetainedBytes() {
        return builder.getRetainedBytes() + (long) Long.BYTES * slots.length;
    }

    long getGrowthBytes() {
        return builder.getGrowthBytes();
    }

    /** Numbers the strings by their hashes alone. Returns the count of the indexes that are yet to be compared, which go to {@code matches}. */
    private int insertStrings(TextVector source, int[] rowIndexes, int count, int[] hashes, int[] matches, long[] ids) {
        newRows = Buffers.ensureCapacity(newRows, count);
        int newCount;
        int matchCount = count;
        if (areMostKnown) {
            probeTwoSlots(slots, hashes, count, newRows);
            Codes.widenCodes(newRows, 0, count, ids);
            newCount = insertSelectedHashes(
                    hashes, rowIndexes, matches, Selections.selectNegative(newRows, count, matches), ids);
            Selections.fillAscending(matches, 0, count, 0);
        } else {
            prefetchSlots(hashes, count, ids);
            matchCount = insertHashes(hashes, rowIndexes, count, ids, matches);
            newCount = count - matchCount;
        }
        appendStrings(source, newRows, 0, newCount);
        areMostKnown = newCount < count / MIN_ROWS_PER_NEW_STRING;
        return matchCount;
    }

    private void prefetchSlots(int[] hashes, int count, long[] scratch) {
        if (Prefetcher.exceedsCache((long) Long.BYTES * slots.length)) {
            loadSlots(slots, hashes, count, scratch);
        }
    }

    /** Writes the id of each hash that is in one of its first two slots, and otherwise -1, without a branch. */
    private static void probeTwoSlots(long[] slots, int[] hashes, int count, int[] ids) {
        int shift = HashSlots.getShift(slots);
        int mask = slots.length - 1;
        for (int index = 0; index < count; index++) {
            int hash = hashes[index];
            long first = slots[(hash >>> shift) & mask] ^ ((long) hash << Integer.SIZE);
            long second = slots[((hash >>> shift) + 1) & mask] ^ ((long) hash << Integer.SIZE);
            // Only a slot with this hash, or an empty one if the hash is 0, now has an upper half of 0.
            int firstMask = (int) (((first >>> Integer.SIZE) - 1) >> 63);
            int secondMask = (int) (((second >>> Integer.SIZE) - 1) >> 63);
            ids[index] = (((int) first & firstMask) | ((int) second & secondMask & ~firstMask)) - 1;
        }
    }

    /** Like {@link #insertHashes}, for the first {@code count} of {@code indexes}. Returns the count of the new hashes. */
    private int insertSelectedHashes(int[] hashes, int[] rowIndexes, int[] indexes, int count, long[] ids) {
        int shift = HashSlots.getShift(slots);
        int firstId = getSize();
        int newCount = 0;
        for (int position = 0; position < count; position++) {
            int index = indexes[position];
            int id = HashSlots.insertHash(slots, hashes[index], shift, firstId + newCount);
            ids[index] = id;
            newRows[newCount] = rowIndexes[index];
            newCount = Math.max(newCount, id + 1 - firstId);
        }
        return newCount;
    }

    private void reserveSlots(int stringCount) {
        // A small table is kept sparse, because each collision is a mispredicted branch.
        int slotCount = Math.max(2 * stringCount, (int) Math.min(MAX_SPARSE_SLOT_COUNT, 8L * getSize()));
        if (slotCount > slots.length) {
            slots = HashSlots.resizeSlots(
                    slots,
                    Math.max(IntMath.ceilingPowerOfTwo(slotCount), Math.min(4 * slots.length, MAX_SPARSE_SLOT_COUNT)));
        }
    }

    private void appendStrings(TextVector source, int[] rowIndexes, int offset, int count) {
        builder.appendSelected(source.withNulls(null), rowIndexes, offset, count);
        // The vector comparison leaves the strings near the end of the array undecided, which in a small table are all
        // of them.
        builder.reserveBytes(
                Math.addExact(((TextVector) builder.build()).offsets()[getSize()], ComparisonLoops.PREFIX_BYTES));
        strings = (TextVector) builder.build();
    }

    private int findSlot(TextVector source, int rowIndex, int hash) {
        int slotIndex = hash >>> HashSlots.getShift(slots);
        while (slots[slotIndex] != HashSlots.EMPTY
                && !(HashSlots.getHash(slots[slotIndex]) == hash
                        && strings.isRowEqual(HashSlots.getId(slots[slotIndex]), source, rowIndex))) {
            slotIndex = (slotIndex + 1) & (slots.length - 1);
        }
        return slotIndex;
    }

    private static void loadSlots(long[] slots, int[] hashes, int count, long[] scratch) {
        int shift = HashSlots.getShift(slots);
        for (int index = 0; index < count; index++) {
            scratch[index] = slots[hashes[index] >>> shift];
        }
    }

    /** Reads the strings that are to be compared, in two short loops whose cache misses overlap. Those of the comparison do not. */
    private static void loadStrings(TextVector strings, long[] ids, int[] matches, int count, int[] scratch) {
        int[] offsets = strings.offsets();
        for (int position = 0; position < count; position++) {
            scratch[position] = offsets[(int) ids[matches[position]]];
        }
        byte[] bytes = strings.bytes();
        for (int position = 0; position < count; position++) {
            int start = scratch[position];
            scratch[position] = bytes[start] + bytes[start + ComparisonLoops.PREFIX_BYTES - 1];
        }
    }

    /** Numbers the new hashes and lists their rows in {@link #newRows}. Returns the count of the other indexes, which go to {@code matches}. */
    private int insertHashes(int[] hashes, int[] rowIndexes, int count, long[] ids, int[] matches) {
        long[] table = slots;
        int[] rows = newRows;
        int shift = HashSlots.getShift(table);
        int firstId = getSize();
        int newCount = 0;
        for (int index = 0; index < count; index++) {
            int id = HashSlots.insertHash(table, hashes[index], shift, firstId + newCount);
            ids[index] = id;
            rows[newCount] = rowIndexes[index];
            matches[index - newCount] = index;
            newCount = Math.max(newCount, id + 1 - firstId);
        }
        return count - newCount;
    }

    /** Returns the count of the indexes whose hash has an id, which go to {@code matches}. */
    private static int findHashes(long[] slots, int[] hashes, int count, long[] ids, int[] matches) {
        int shift = HashSlots.getShift(slots);
        int matchCount = 0;
        for (int index = 0; index < count; index++) {
            int id = HashSlots.getId(slots[HashSlots.findHash(slots, hashes[index], shift)]);
            ids[index] = id;
            matches[matchCount] = index;
            matchCount += ~id >>> 31;
        }
        return matchCount;
    }
}
