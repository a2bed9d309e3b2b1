package gangway.engine.key;

import gangway.columnar.Buffers;
import gangway.columnar.Codes;
import gangway.columnar.simd.LookupLoops;
import gangway.columnar.simd.ReductionLoops;
import gangway.engine.vector.Selections;
import java.util.Arrays;

/** Uses a packed key of few bits as an array index. */
final class ArrayKeyIndex extends PackedKeyIndex {
    /** {@code id + 1} by packed key; 0 if the key is absent. */
    private final int[] slots;

    ArrayKeyIndex(int bitCount, long[][] keyWords, int keyCount) {
        super(keyWords, keyCount);
        slots = new int[1 << bitCount];
        long[] keys = keyWords[0];
        for (int id = 0; id < keyCount; id++) {
            slots[(int) keys[id]] = id + 1;
        }
    }

    @Override
    void insertKeys(Workspace workspace, int rowCount, int[] ids) {
        long[] keys = workspace.words[0];
        // The lookups are independent of each other, so their cache misses overlap; those of insertions would not.
        if (gatherIds(slots, keys, rowCount, ids) >= 0) {
            return;
        }
        workspace.selection = Buffers.ensureCapacity(workspace.selection, rowCount);
        int absentCount = Selections.selectNegative(ids, rowCount, workspace.selection);
        ensureKeyCapacity(Math.min(keyCount + absentCount, slots.length + 1));
        keyCount = insertRows(slots, keys, workspace.selection, absentCount, ids, keyWords[0], keyCount);
    }

    @Override
    void findKeys(Workspace workspace, int rowCount, int[] ids) {
        gatherIds(slots, workspace.words[0], rowCount, ids);
    }

    @Override
    void clear() {
        Arrays.fill(slots, 0);
        keyCount = 0;
    }

    @Override
    long getSlotBytes() {
        return (long) Integer.BYTES * slots.length;
    }

    /** Returns a negative number if any key is absent. */
    private static int gatherIds(int[] slots, long[] keys, int rowCount, int[] ids) {
        if (slots.length <= LookupLoops.MAX_REGISTER_TABLE_LENGTH) {
            Codes.narrowCodes(keys, rowCount, ids);
            LookupLoops.replaceIndexes(ids, rowCount, slots, -1);
            return ReductionLoops.findBounds(ids, rowCount).minimum();
        }
        int allBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            // The mask changes no key; it lets the JIT remove the bounds check.
            int id = slots[(int) keys[rowIndex] & (slots.length - 1)] - 1;
            ids[rowIndex] = id;
            allBits |= id;
        }
        return allBits;
    }

    /** Returns the new key count. The stores are unconditional because new keys arrive unpredictably. */
    private static int insertRows(
            int[] slots, long[] keys, int[] selection, int count, int[] ids, long[] storedKeys, int keyCount) {
        for (int index = 0; index < count; index++) {
            int rowIndex = selection[index];
            int key = (int) keys[rowIndex];
            int slot = slots[key];
            int absentMask = (slot - 1) >> 31;
            storedKeys[keyCount] = key;
            keyCount -= absentMask;
            slot |= keyCount & absentMask;
            slots[key] = slot;
            ids[rowIndex] = slot - 1;
        }
        return keyCount;
    }
}
