package gangway.engine.join;

import gangway.columnar.Buffers;
import gangway.columnar.Gatherer;

/** Stores keys in the form of {@link KeyWords}, and compares others with them in loops without a branch, whose cache misses overlap. Not thread-safe. */
final class StoredWords {
    private int[] offsets = {};
    private long[] loadedWords = {};

    /** Stores the keys of the first {@code count} {@code rows} with the ids from {@code firstId}. */
    static void appendKeys(long[][] words, int[] rows, int count, long[] storedWords, int firstId) {
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            storeWords(words[wordIndex], rows, count, storedWords, firstId * words.length + wordIndex, words.length);
        }
    }

    /**
     * Sets the sign bit of the flag of each row that has an id and differs from the stored key with that id.
     *
     * @param storedWords the adjacent words of each key, in order of id
     */
    void flagMismatches(long[] storedWords, long[][] words, int[] ids, int rowCount, int[] flags) {
        offsets = Buffers.ensureCapacity(offsets, rowCount);
        loadedWords = Buffers.ensureCapacity(loadedWords, rowCount);
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            locateWords(ids, rowCount, words.length, wordIndex, offsets);
            Gatherer.gatherLongs(storedWords, offsets, 0, rowCount, loadedWords, 0);
            flagDifferences(loadedWords, words[wordIndex], ids, rowCount, flags);
        }
    }

    private static void storeWords(long[] words, int[] rows, int count, long[] storedWords, int offset, int stride) {
        for (int index = 0; index < count; index++) {
            storedWords[offset + index * stride] = words[rows[index]];
        }
    }

    /** Writes the index of a stored word of each id to {@code offsets}. A row without an id gets that of the first key. */
    private static void locateWords(int[] ids, int rowCount, int stride, int wordIndex, int[] offsets) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            offsets[rowIndex] = Math.max(ids[rowIndex], 0) * stride + wordIndex;
        }
    }

    private static void flagDifferences(long[] storedWords, long[] words, int[] ids, int rowCount, int[] flags) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long difference = storedWords[rowIndex] ^ words[rowIndex];
            flags[rowIndex] |= (int) ((difference | -difference) >> 63) & ~ids[rowIndex];
        }
    }
}
