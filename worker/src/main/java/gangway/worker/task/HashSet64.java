package gangway.worker.task;

/** A set of 64-bit hashes with open addressing. Not thread-safe. */
final class HashSet64 {
    static final int BYTES_PER_HASH = 4 * Long.BYTES;

    private long[] slots;
    private int size;
    private boolean hasZero;

    HashSet64(int expectedCount) {
        slots = new long[Integer.highestOneBit(Math.max(expectedCount, 1)) * 4];
    }

    /** Returns false if the set has {@code hash} already. */
    boolean addHash(long hash) {
        if (containsHash(hash)) {
            return false;
        }
        hasZero |= hash == 0;
        slots[findSlot(hash)] = hash;
        if (++size > slots.length / 2) {
            long[] oldSlots = slots;
            slots = new long[2 * oldSlots.length];
            for (long oldHash : oldSlots) {
                slots[findSlot(oldHash)] = oldHash;
            }
        }
        return true;
    }

    boolean containsHash(long hash) {
        return hash == 0 ? hasZero : slots[findSlot(hash)] == hash;
    }

    private int findSlot(long hash) {
        int slot = (int) hash & (slots.length - 1);
        while (slots[slot] != 0 && slots[slot] != hash) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
