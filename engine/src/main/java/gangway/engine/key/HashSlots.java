package gangway.engine.key;

/**
 * The slots of a linear-probing hash table whose length is a power of two.
 *
 * <p>A slot holds a 32-bit hash in its upper half and {@code id + 1} in its lower half. The upper bits of the hash give
 * the first slot to probe, so a resize reads and writes in address order and touches no key.
 */
final class HashSlots {
    static final long EMPTY = 0;

    private HashSlots() {}

    static long createSlot(int hash, int id) {
        return ((long) hash << Integer.SIZE) | (id + 1);
    }

    static int getHash(long slot) {
        return (int) (slot >>> Integer.SIZE);
    }

    /** Returns the id in {@code slot}, or -1 if it is empty. */
    static int getId(long slot) {
        return (int) slot - 1;
    }

    /** Returns the unsigned right shift that turns a hash into an index of {@code slots}. */
    static int getShift(long[] slots) {
        return Integer.numberOfLeadingZeros(slots.length - 1);
    }

    /** Returns the index of the first slot that has {@code hash} or is empty. One branch covers both cases. */
    static int findHash(long[] slots, int hash, int shift) {
        int slotIndex = hash >>> shift;
        while (hasOtherHash(slots[slotIndex], hash)) {
            slotIndex = (slotIndex + 1) & (slots.length - 1);
        }
        return slotIndex;
    }

    /** Returns the id of {@code hash}, which becomes {@code newId} if it has none. */
    static int insertHash(long[] slots, int hash, int shift, int newId) {
        int slotIndex = findHash(slots, hash, shift);
        int id = Math.min(getId(slots[slotIndex]) & Integer.MAX_VALUE, newId);
        slots[slotIndex] = createSlot(hash, id);
        return id;
    }

    private static boolean hasOtherHash(long slot, int hash) {
        return (long) (getHash(slot) ^ hash) * (int) slot != 0;
    }

    static void insertSlot(long[] slots, long slot) {
        int slotIndex = getHash(slot) >>> getShift(slots);
        while (slots[slotIndex] != EMPTY) {
            slotIndex = (slotIndex + 1) & (slots.length - 1);
        }
        slots[slotIndex] = slot;
    }

    /** Moves the contents of {@code slots}, which it overwrites, to a new table. */
    static long[] resizeSlots(long[] slots, int slotCount) {
        // Compacting first avoids an unpredictable branch per slot.
        int usedCount = 0;
        for (long slot : slots) {
            slots[usedCount] = slot;
            usedCount += ~getId(slot) >>> 31;
        }
        long[] resized = new long[slotCount];
        for (int index = 0; index < usedCount; index++) {
            insertSlot(resized, slots[index]);
        }
        return resized;
    }
}
