package gangway.engine.key;

import com.google.common.math.IntMath;
import gangway.columnar.Buffers;
import gangway.columnar.Gatherer;
import gangway.engine.vector.Prefetcher;
import gangway.engine.vector.Selections;
import java.util.Arrays;

/**
 * A hash table of packed keys.
 *
 * <p>A first pass reads the initial slot of every row without a branch, so that its cache misses overlap. Only the rows
 * that it does not resolve take the probing loop. The hash of a key of up to 32 bits is a bijection, so such keys are
 * never compared.
 */
final class HashKeyIndex extends PackedKeyIndex {
    /** Up to this many keys the slots stay in the L2 cache at half the usual load factor. */
    private static final int MAX_SPARSE_KEY_COUNT = 1 << 13;

    /** With more keys, too many batches have a new key with the hash of a stored one. */
    private static final int MAX_OPTIMISTIC_KEY_COUNT = 1 << 19;

    private final boolean isHashUnique;
    private long[] slots;
    private int[] newRows = {};

    /** Whether so many keys of the last batch were new that a first pass would resolve too few. */
    private boolean expectsNewKeys;

    HashKeyIndex(int bitCount, long[][] keyWords, int keyCount, int expectedKeyCount) {
        super(keyWords, keyCount);
        isHashUnique = bitCount <= Integer.SIZE;
        slots = new long[computeSlotCount(Math.max(keyCount, expectedKeyCount))];
        int[] hashes = new int[keyCount];
        hashKeys(keyWords, keyCount, hashes);
        for (int id = 0; id < keyCount; id++) {
            HashSlots.insertSlot(slots, HashSlots.createSlot(hashes[id], id));
        }
    }

    @Override
    void insertKeys(Workspace workspace, int rowCount, int[] ids) {
        hashRows(workspace, rowCount);
        int[] selection = Selections.getIdentity();
        int unresolvedCount = rowCount;
        if (!expectsNewKeys) {
            probeInitialSlots(workspace, rowCount, ids);
            selection = workspace.selection;
            unresolvedCount = Selections.selectNegative(ids, rowCount, selection);
        } else if (Prefetcher.exceedsCache(getSlotBytes())) {
            gatherIds(slots, workspace.hashes, rowCount, ids);
        }
        ensureKeyCapacity(keyCount + unresolvedCount);
        int slotCount = computeSlotCount(keyCount + unresolvedCount);
        if (slotCount > slots.length) {
            slots = HashSlots.resizeSlots(slots, slotCount);
        }
        int previousKeyCount = keyCount;
        if (keyCount > MAX_OPTIMISTIC_KEY_COUNT || !tryInsertByHash(workspace, selection, unresolvedCount, ids)) {
            insertByComparison(workspace, selection, unresolvedCount, ids);
        }
        expectsNewKeys = keyCount - previousKeyCount > rowCount / 4;
    }

    /** Assumes that equal hashes have equal keys. If that turns out to be false, it inserts nothing and returns false. */
    private boolean tryInsertByHash(Workspace workspace, int[] selection, int count, int[] ids) {
        newRows = Buffers.ensureCapacity(newRows, count);
        int newCount = insertHashes(slots, workspace.hashes, selection, count, keyCount, ids, newRows);
        long differences = 0;
        for (int wordIndex = 0; wordIndex < keyWords.length; wordIndex++) {
            Gatherer.gatherLongs(workspace.words[wordIndex], newRows, 0, newCount, keyWords[wordIndex], keyCount);
            differences |= isHashUnique
                    ? 0
                    : combineDifferences(keyWords[wordIndex], workspace.words[wordIndex], selection, count, ids);
        }
        if (differences == 0) {
            keyCount += newCount;
            return true;
        }
        // Removing the latest slot first breaks no probe sequence.
        for (int index = newCount - 1; index >= 0; index--) {
            slots[HashSlots.findHash(slots, workspace.hashes[newRows[index]], HashSlots.getShift(slots))] =
                    HashSlots.EMPTY;
        }
        return false;
    }

    /** Gives each new hash an id from {@code firstId} on, lists its row in {@code newRows}, and returns their count. */
    private static int insertHashes(
            long[] slots, int[] hashes, int[] selection, int count, int firstId, int[] ids, int[] newRows) {
        int shift = HashSlots.getShift(slots);
        int nextId = firstId;
        for (int index = 0; index < count; index++) {
            int rowIndex = selection[index];
            int id = HashSlots.insertHash(slots, hashes[rowIndex], shift, nextId);
            ids[rowIndex] = id;
            newRows[nextId - firstId] = rowIndex;
            nextId = Math.max(nextId, id + 1);
        }
        return nextId - firstId;
    }

    private static long combineDifferences(long[] storedWords, long[] words, int[] selection, int count, int[] ids) {
        long differences = 0;
        for (int index = 0; index < count; index++) {
            differences |= storedWords[ids[selection[index]]] ^ words[selection[index]];
        }
        return differences;
    }

    private void insertByComparison(Workspace workspace, int[] selection, int count, int[] ids) {
        long[][] words = workspace.words;
        int[] hashes = workspace.hashes;
        for (int index = 0; index < count; index++) {
            int rowIndex = selection[index];
            int slotIndex = findSlot(words, rowIndex, hashes[rowIndex]);
            if (slots[slotIndex] == HashSlots.EMPTY) {
                for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
                    keyWords[wordIndex][keyCount] = words[wordIndex][rowIndex];
                }
                slots[slotIndex] = HashSlots.createSlot(hashes[rowIndex], keyCount++);
            }
            ids[rowIndex] = HashSlots.getId(slots[slotIndex]);
        }
    }

    @Override
    void findKeys(Workspace workspace, int rowCount, int[] ids) {
        hashRows(workspace, rowCount);
        probeInitialSlots(workspace, rowCount, ids);
        int[] hashes = workspace.hashes;
        int[] selection = workspace.selection;
        int shift = HashSlots.getShift(slots);
        int collisionCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            selection[collisionCount] = rowIndex;
            collisionCount += (ids[rowIndex] & ~HashSlots.getId(slots[hashes[rowIndex] >>> shift])) >>> 31;
        }
        for (int index = 0; index < collisionCount; index++) {
            int rowIndex = selection[index];
            ids[rowIndex] = HashSlots.getId(slots[findSlot(workspace.words, rowIndex, hashes[rowIndex])]);
        }
    }

    @Override
    void clear() {
        Arrays.fill(slots, HashSlots.EMPTY);
        keyCount = 0;
    }

    @Override
    long getSlotBytes() {
        return (long) Long.BYTES * slots.length;
    }

    private void hashRows(Workspace workspace, int rowCount) {
        workspace.hashes = Buffers.ensureCapacity(workspace.hashes, rowCount);
        workspace.selection = Buffers.ensureCapacity(workspace.selection, rowCount);
        hashKeys(workspace.words, rowCount, workspace.hashes);
    }

    /** Writes the id of each key that is in its initial slot to {@code ids}, and -1 for the other rows. */
    private void probeInitialSlots(Workspace workspace, int rowCount, int[] ids) {
        gatherIds(slots, workspace.hashes, rowCount, ids);
        if (!isHashUnique && keyCount > 0) {
            for (int wordIndex = 0; wordIndex < keyWords.length; wordIndex++) {
                rejectMismatches(keyWords[wordIndex], workspace.words[wordIndex], rowCount, ids);
            }
        }
    }

    private static void gatherIds(long[] slots, int[] hashes, int rowCount, int[] ids) {
        int shift = HashSlots.getShift(slots);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int hash = hashes[rowIndex];
            long slot = slots[hash >>> shift];
            int difference = HashSlots.getHash(slot) ^ hash;
            ids[rowIndex] = HashSlots.getId(slot) | ((difference | -difference) >> 31);
        }
    }

    private static void rejectMismatches(long[] storedWords, long[] words, int rowCount, int[] ids) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int id = ids[rowIndex];
            long difference = storedWords[id & ~(id >> 31)] ^ words[rowIndex];
            ids[rowIndex] = id | (int) ((difference | -difference) >> 63);
        }
    }

    private int findSlot(long[][] words, int rowIndex, int hash) {
        int slotIndex = hash >>> HashSlots.getShift(slots);
        while (true) {
            long slot = slots[slotIndex];
            if (slot == HashSlots.EMPTY
                    || (HashSlots.getHash(slot) == hash
                            && (isHashUnique || isEqual(HashSlots.getId(slot), words, rowIndex)))) {
                return slotIndex;
            }
            slotIndex = (slotIndex + 1) & (slots.length - 1);
        }
    }

    private boolean isEqual(int id, long[][] words, int rowIndex) {
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            if (keyWords[wordIndex][id] != words[wordIndex][rowIndex]) {
                return false;
            }
        }
        return true;
    }

    private void hashKeys(long[][] words, int rowCount, int[] hashes) {
        if (isHashUnique) {
            hashNarrowKeys(words[0], rowCount, hashes);
            return;
        }
        Arrays.fill(hashes, 0, rowCount, 0);
        for (long[] word : words) {
            mixWord(word, rowCount, hashes);
        }
    }

    private static void hashNarrowKeys(long[] keys, int rowCount, int[] hashes) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int hash = (int) keys[rowIndex] * 0x9E3779B1;
            hashes[rowIndex] = (hash ^ (hash >>> 15)) * 0x85EBCA6B;
        }
    }

    private static void mixWord(long[] word, int rowCount, int[] hashes) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long hash = word[rowIndex] * 0xBF58476D1CE4E5B9L + hashes[rowIndex];
            hashes[rowIndex] = (int) (((hash ^ (hash >>> 32)) * 0x94D049BB133111EBL) >>> 32);
        }
    }

    private static int computeSlotCount(int keyCount) {
        return IntMath.ceilingPowerOfTwo(Math.max(4, keyCount) * (keyCount <= MAX_SPARSE_KEY_COUNT ? 4 : 2));
    }
}
