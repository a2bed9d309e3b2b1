package gangway.engine.key;

import com.google.common.math.IntMath;
import gangway.columnar.Buffers;
import gangway.columnar.ByteWords;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.TextVector;
import gangway.columnar.VectorBuilder;
import gangway.engine.vector.Prefetcher;
import java.util.Arrays;

/**
 * Numbers distinct strings from 0. Several threads may find strings while none inserts.
 *
 * <p>A batch is first looked up by its hashes alone, and compared afterwards, so that each loop is short and its cache
 * misses overlap. The rare row whose hash belongs to another string is then looked up again.
 */
final class StringTable {
    private static final int MAX_SPARSE_SLOT_COUNT = 1 << 15;

    private final VectorBuilder builder = new VectorBuilder(DataType.TEXT);
    private TextVector strings;
    private long[] slots;
    private int[] newRows = {};

    StringTable() {
        this(0, 0, new long[16]);
    }

    /** Creates an empty table with room for {@code stringCount} strings of {@code byteCount} bytes in total. */
    private StringTable(int stringCount, int byteCount, long[] slots) {
        builder.reserveRows(stringCount);
        builder.reserveBytes(byteCount);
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
     * @param hashes scratch space for {@code count} elements
     */
    void findStrings(TextVector source, int[] rowIndexes, int count, boolean insertsAbsent, int[] hashes, long[] ids) {
        hashStrings(source.bytes(), source.offsets(), rowIndexes, count, hashes);
        if (insertsAbsent) {
            reserveSlots(getSize() + count);
        }
        if (Prefetcher.exceedsCache((long) Long.BYTES * slots.length)) {
            loadSlots(slots, hashes, count, ids);
        }
        if (insertsAbsent) {
            newRows = Buffers.ensureCapacity(newRows, count);
            appendStrings(source, newRows, 0, insertHashes(slots, hashes, rowIndexes, count, getSize(), ids, newRows));
        } else {
            findHashes(slots, hashes, count, ids);
        }
        for (int index = findMismatch(source, rowIndexes, 0, count, ids);
                index < count;
                index = findMismatch(source, rowIndexes, index + 1, count, ids)) {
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

    private void reserveSlots(int stringCount) {
        // A small table is kept sparse, because each collision is a mispredicted branch.
        int slotCount = Math.max(2 * stringCount, (int) Math.min(MAX_SPARSE_SLOT_COUNT, 8L * getSize()));
        if (slotCount > slots.length) {
            slots = HashSlots.resizeSlots(slots, IntMath.ceilingPowerOfTwo(slotCount));
        }
    }

    private void appendStrings(TextVector source, int[] rowIndexes, int offset, int count) {
        builder.appendSelected(source.withNulls(null), rowIndexes, offset, count);
        strings = (TextVector) builder.build();
    }

    /** Returns the first index from {@code start} whose id is that of another string, or {@code end}. */
    private int findMismatch(TextVector source, int[] rowIndexes, int start, int end, long[] ids) {
        TextVector stored = strings;
        int index = start;
        while (index < end && (ids[index] < 0 || stored.isRowEqual((int) ids[index], source, rowIndexes[index]))) {
            index++;
        }
        return index;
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

    private static void hashStrings(byte[] bytes, int[] offsets, int[] rowIndexes, int count, int[] hashes) {
        for (int index = 0; index < count; index++) {
            int start = offsets[rowIndexes[index]];
            hashes[index] = (int) ByteWords.hashRange(bytes, start, offsets[rowIndexes[index] + 1] - start);
        }
    }

    private static void loadSlots(long[] slots, int[] hashes, int count, long[] scratch) {
        int shift = HashSlots.getShift(slots);
        for (int index = 0; index < count; index++) {
            scratch[index] = slots[hashes[index] >>> shift];
        }
    }

    /** Gives each new hash an id from {@code firstId} on, lists its row in {@code newRows}, and returns their count. */
    private static int insertHashes(
            long[] slots, int[] hashes, int[] rowIndexes, int count, int firstId, long[] ids, int[] newRows) {
        int shift = HashSlots.getShift(slots);
        int newCount = 0;
        for (int index = 0; index < count; index++) {
            int slotIndex = HashSlots.findHash(slots, hashes[index], shift);
            int storedId = HashSlots.getId(slots[slotIndex]);
            int id = storedId + ((firstId + newCount + 1) & (storedId >> 31));
            slots[slotIndex] = HashSlots.createSlot(hashes[index], id);
            ids[index] = id;
            newRows[newCount] = rowIndexes[index];
            newCount += storedId >>> 31;
        }
        return newCount;
    }

    private static void findHashes(long[] slots, int[] hashes, int count, long[] ids) {
        int shift = HashSlots.getShift(slots);
        for (int index = 0; index < count; index++) {
            ids[index] = HashSlots.getId(slots[HashSlots.findHash(slots, hashes[index], shift)]);
        }
    }
}
