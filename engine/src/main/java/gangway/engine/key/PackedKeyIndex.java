package gangway.engine.key;

import java.util.Arrays;

/**
 * Numbers packed keys from 0 in order of first insertion. Keys are passed and stored as
 * {@code words[wordIndex][rowIndex]}. Several threads may find keys while none inserts.
 */
abstract sealed class PackedKeyIndex permits ArrayKeyIndex, HashKeyIndex {
    /** The per-batch arrays of one thread. */
    static final class Workspace {
        long[][] words = {};
        long[] values = {};
        int[] hashes = {};
        int[] selection = {};
    }

    final long[][] keyWords;
    int keyCount;

    /** Takes ownership of {@code keyWords}, which holds {@code keyCount} distinct keys. */
    PackedKeyIndex(long[][] keyWords, int keyCount) {
        this.keyWords = keyWords;
        this.keyCount = keyCount;
    }

    /** Writes the id of each key in {@code workspace.words} to {@code ids}, and numbers the new keys. */
    abstract void insertKeys(Workspace workspace, int rowCount, int[] ids);

    /** Writes the id of each key in {@code workspace.words} to {@code ids}, or -1 if it is absent. */
    abstract void findKeys(Workspace workspace, int rowCount, int[] ids);

    /** Removes all keys and keeps the arrays. No thread may have called {@link #findKeys}. */
    abstract void clear();

    abstract long getSlotBytes();

    final long getRetainedBytes() {
        return getSlotBytes() + (long) Long.BYTES * keyWords.length * keyWords[0].length;
    }

    final void ensureKeyCapacity(int capacity) {
        if (capacity > keyWords[0].length) {
            int length = Math.max(capacity, keyWords[0].length * 2);
            for (int wordIndex = 0; wordIndex < keyWords.length; wordIndex++) {
                keyWords[wordIndex] = Arrays.copyOf(keyWords[wordIndex], length);
            }
        }
    }
}
