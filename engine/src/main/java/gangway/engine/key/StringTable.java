package gangway.engine.key;

import gangway.columnar.ByteWords;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.TextVector;
import gangway.columnar.VectorBuilder;
import gangway.engine.vector.Prefetcher;
import java.util.Arrays;

/** Numbers distinct strings from 0. Several threads may find strings while none inserts. */
final class StringTable {
    /** More rows would evict each other's pages from the TLB. */
    private static final int PREFETCHED_ROW_COUNT = 64;

    private static final int MAX_SPARSE_SLOT_COUNT = 1 << 14;

    private final VectorBuilder builder = new VectorBuilder(DataType.TEXT);
    private TextVector strings;
    private long[] slots;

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
        for (int index = 0; index < count; index++) {
            hashes[index] = (int) ByteWords.hashRange(
                    source.bytes(), source.offsets()[rowIndexes[index]], source.getLength(rowIndexes[index]));
        }
        for (int start = 0; start < count; start += PREFETCHED_ROW_COUNT) {
            int end = Math.min(count, start + PREFETCHED_ROW_COUNT);
            if (Prefetcher.exceedsCache(getRetainedBytes())) {
                prefetchStrings(hashes, start, end, ids);
            }
            for (int index = start; index < end; index++) {
                ids[index] = insertsAbsent
                        ? insertString(source, rowIndexes[index], hashes[index])
                        : HashSlots.getId(slots[findSlot(source, rowIndexes[index], hashes[index])]);
            }
        }
    }

    /** A lookup is three dependent loads. Each has its own loop without a branch here, so that the rows' misses overlap. */
    private void prefetchStrings(int[] hashes, int start, int end, long[] scratch) {
        int shift = HashSlots.getShift(slots);
        int[] offsets = strings.offsets();
        byte[] bytes = strings.bytes();
        for (int index = start; index < end; index++) {
            scratch[index] = slots[hashes[index] >>> shift];
        }
        for (int index = start; index < end; index++) {
            // Most strings that are not in their first slot are in the next.
            int difference = HashSlots.getHash(scratch[index]) ^ hashes[index];
            long slot = slots[((hashes[index] >>> shift) + ((difference | -difference) >>> 31)) & (slots.length - 1)];
            difference = HashSlots.getHash(slot) ^ hashes[index];
            int id = HashSlots.getId(slot);
            scratch[index] = offsets[id & ~((difference | -difference | id) >> 31)];
        }
        for (int index = start; index < end; index++) {
            scratch[index] = ByteWords.readWord(bytes, (int) scratch[index]);
        }
    }

    private int insertString(TextVector source, int rowIndex, int hash) {
        int slotIndex = findSlot(source, rowIndex, hash);
        if (slots[slotIndex] != HashSlots.EMPTY) {
            return HashSlots.getId(slots[slotIndex]);
        }
        int id = getSize();
        builder.appendText(source.bytes(), source.offsets()[rowIndex], source.getLength(rowIndex));
        if (id + 1 >= strings.offsets().length || strings.offsets()[id + 1] > strings.bytes().length) {
            strings = (TextVector) builder.build(); // The builder has replaced an array.
        }
        slots[slotIndex] = HashSlots.createSlot(hash, id);
        // A small table is kept sparse, because each collision is a mispredicted branch.
        if (getSize() * (slots.length < MAX_SPARSE_SLOT_COUNT ? 8 : 2) > slots.length) {
            slots = HashSlots.resizeSlots(slots, slots.length * 2);
        }
        return id;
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

    private int findSlot(TextVector source, int rowIndex, int hash) {
        int slotIndex = hash >>> HashSlots.getShift(slots);
        while (true) {
            long slot = slots[slotIndex];
            if (slot == HashSlots.EMPTY
                    || (HashSlots.getHash(slot) == hash
                            && strings.isRowEqual(HashSlots.getId(slot), source, rowIndex))) {
                return slotIndex;
            }
            slotIndex = (slotIndex + 1) & (slots.length - 1);
        }
    }
}
