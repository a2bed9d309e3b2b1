package gangway.engine.join;

import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.Gatherer;
import gangway.columnar.Vector;
import gangway.engine.key.KeyFinder;
import gangway.engine.key.KeyTable;
import gangway.engine.memory.ArrayPool;
import gangway.engine.memory.PooledArrays;
import gangway.engine.vector.Selections;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Numbers keys in the order of their first rows. Only the buckets are accessed at random: the keys and the payload keep the order
 * of the input, in which a probe side that arrived at the same times reads them almost sequentially.
 *
 * <p>A bucket holds two entries of 31 bits, and its sign tells whether a key has overflowed to the next. An entry is a key's id
 * plus one, below as many bits of its hash as fit. One thread inserts; afterwards each {@link KeyFinder} may run on its own.
 */
final class HashedKeyIndex {
    private static final int ENTRY_BITS = 31;
    private static final int ENTRY_MASK = Integer.MAX_VALUE;

    /** Up to this many buckets stay in the L2 cache, so a small table takes four for each key. */
    static final int MAX_SPARSE_BUCKET_COUNT = 1 << 15;

    private final KeyWords keyWords;
    private final int wordCount;
    private final int idMask;
    private final long[] buckets;

    /** The words of each key, adjacent so that comparing them costs one cache miss. */
    private long[] storedWords;

    private int keyCount;

    private HashedKeyIndex(KeyWords keyWords, int rowCount, PooledArrays arrays) {
        this.keyWords = keyWords;
        wordCount = keyWords.getWordCount();
        idMask = -1 >>> Integer.numberOfLeadingZeros(rowCount);
        buckets = arrays.takeArray(
                ArrayPool.LONGS,
                Math.toIntExact(Math.max(Math.min(MAX_SPARSE_BUCKET_COUNT, 4L * rowCount), 5L * rowCount / 4)));
        Arrays.fill(buckets, 0);
        storedWords = ArrayPool.LONGS.takeArray(Math.multiplyExact(rowCount, wordCount));
    }

    /** Indexes {@code keys}, which have a positive {@code rowCount} in total. */
    static KeyIndex indexKeys(
            KeyWords keyWords, List<Batch> keys, int rowCount, PooledArrays arrays, Runnable checkpoint) {
        HashedKeyIndex index = new HashedKeyIndex(keyWords, rowCount, arrays);
        Finder inserter = index.new Finder(table -> table::insertKeys);
        int[] idByRow = KeyIndex.computeIds(inserter::insertKeys, keys, rowCount, checkpoint);
        if (index.keyCount < rowCount / 2) {
            long[] allWords = index.storedWords;
            index.storedWords = Arrays.copyOf(allWords, index.keyCount * index.wordCount);
            ArrayPool.LONGS.recycleArray(allWords);
        } else {
            arrays.adoptArray(ArrayPool.LONGS, index.storedWords);
        }
        long retainedBytes =
                Long.BYTES * ((long) index.buckets.length + index.storedWords.length) + keyWords.getRetainedBytes();
        return new KeyIndex(() -> index.new Finder(KeyTable::createFinder), index.keyCount, retainedBytes, idByRow);
    }

    private final class Finder implements KeyFinder {
        private final KeyWords.Encoder encoder;
        private final StoredWords comparator = new StoredWords();
        private long[][] words = {};
        private long[] scratch = {};
        private int[] bucketIndexes = {};
        private int[] tags = {};

        /** Negative for each row that its first bucket does not decide. */
        private int[] flags = {};

        private int[] selection = {};

        Finder(Function<KeyTable, KeyFinder> numberings) {
            encoder = keyWords.new Encoder(numberings);
        }

        @Override
        public void findKeys(Vector[] keys, int rowCount, int[] ids) {
            loadBuckets(keys, rowCount);
            splitBuckets(scratch, rowCount, ids, selection, flags);
            matchTags(tags, selection, idMask, rowCount, ids, flags);
            resolveRows(rowCount, ids, /* insertsAbsent= */ false);
        }

        /** A key whose tag is in no entry of its buckets is new, so only the other keys are compared. */
        void insertKeys(Vector[] keys, int rowCount, int[] ids) {
            loadBuckets(keys, rowCount);
            int firstId = keyCount;
            int newKeyCount = insertTags(buckets, idMask, bucketIndexes, tags, rowCount, firstId, ids, selection);
            keyCount += newKeyCount;
            StoredWords.appendKeys(words, selection, newKeyCount, storedWords, firstId);
            if (newKeyCount < rowCount) {
                Arrays.fill(flags, 0, rowCount, 0);
                resolveRows(rowCount, ids, /* insertsAbsent= */ true);
            }
        }

        /** Compares the keys of the rows that have an id, and searches again for those that differ or have a flag. */
        private void resolveRows(int rowCount, int[] ids, boolean insertsAbsent) {
            comparator.flagMismatches(storedWords, words, ids, rowCount, flags);
            int count = Selections.selectNegative(flags, rowCount, selection);
            for (int index = 0; index < count; index++) {
                ids[selection[index]] = searchBuckets(selection[index], insertsAbsent);
            }
        }

        /** Reads the first bucket of each key into {@link #scratch}, in a loop without a branch, whose cache misses overlap. */
        private void loadBuckets(Vector[] keys, int rowCount) {
            scratch = Buffers.ensureCapacity(scratch, rowCount);
            bucketIndexes = Buffers.ensureCapacity(bucketIndexes, rowCount);
            tags = Buffers.ensureCapacity(tags, rowCount);
            flags = Buffers.ensureCapacity(flags, rowCount);
            selection = Buffers.ensureCapacity(selection, rowCount);
            words = encoder.encodeKeys(keys, rowCount);
            Arrays.fill(scratch, 0, rowCount, 0);
            for (long[] word : words) {
                mixWord(word, rowCount, scratch);
            }
            splitHashes(scratch, rowCount, buckets.length, ENTRY_MASK & ~idMask, bucketIndexes, tags);
            Gatherer.gatherLongs(buckets, bucketIndexes, 0, rowCount, scratch, 0);
        }

        /** Returns the id of the key at {@code rowIndex}, or -1. */
        private int searchBuckets(int rowIndex, boolean insertsAbsent) {
            int tag = tags[rowIndex];
            for (int index = bucketIndexes[rowIndex]; ; index = index + 1 == buckets.length ? 0 : index + 1) {
                long bucket = buckets[index];
                // An entry with another tag gives an id above the mask, and an empty one gives that or -1.
                int lowerId = (((int) bucket & ENTRY_MASK) ^ tag) - 1;
                int upperId = (((int) (bucket >>> ENTRY_BITS) & ENTRY_MASK) ^ tag) - 1;
                if (Integer.compareUnsigned(lowerId, idMask) < 0 && isEqual(lowerId, rowIndex)) {
                    return lowerId;
                }
                if (Integer.compareUnsigned(upperId, idMask) < 0 && isEqual(upperId, rowIndex)) {
                    return upperId;
                }
                if (!insertsAbsent) {
                    if (bucket >= 0) {
                        return -1;
                    }
                } else if (bucket >>> ENTRY_BITS == 0) {
                    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                        storedWords[keyCount * wordCount + wordIndex] = words[wordIndex][rowIndex];
                    }
                    buckets[index] = (bucket << ENTRY_BITS) | tag | (keyCount + 1);
                    return keyCount++;
                } else {
                    buckets[index] = bucket | Long.MIN_VALUE;
                }
            }
        }

        private boolean isEqual(int id, int rowIndex) {
            long difference = 0;
            for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                difference |= storedWords[id * wordCount + wordIndex] ^ words[wordIndex][rowIndex];
            }
            return difference == 0;
        }
    }

    private static void mixWord(long[] word, int rowCount, long[] hashes) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long hash = (hashes[rowIndex] + word[rowIndex]) * 0xBF58476D1CE4E5B9L;
            hash = (hash ^ (hash >>> 32)) * 0x94D049BB133111EBL;
            hashes[rowIndex] = hash ^ (hash >>> 32);
        }
    }

    private static void splitHashes(
            long[] hashes, int rowCount, long bucketCount, int tagMask, int[] bucketIndexes, int[] tags) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            bucketIndexes[rowIndex] = (int) (((hashes[rowIndex] >>> 32) * bucketCount) >>> 32);
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            tags[rowIndex] = (int) hashes[rowIndex] & tagMask;
        }
    }

    /** Gives each row the id of the first entry with its tag, or else a new id. Lists the rows of the new ids, and returns their count. */
    private static int insertTags(
            long[] buckets,
            int idMask,
            int[] bucketIndexes,
            int[] tags,
            int rowCount,
            int firstId,
            int[] ids,
            int[] newRows) {
        int newKeyCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int tag = tags[rowIndex];
            int index = bucketIndexes[rowIndex];
            long bucket = buckets[index];
            int id = matchTag((int) bucket & ENTRY_MASK, (int) (bucket >>> ENTRY_BITS) & ENTRY_MASK, tag, idMask);
            while (bucket >>> ENTRY_BITS != 0 && id < 0) {
                buckets[index] = bucket | Long.MIN_VALUE;
                index = index + 1 == buckets.length ? 0 : index + 1;
                bucket = buckets[index];
                id = matchTag((int) bucket & ENTRY_MASK, (int) (bucket >>> ENTRY_BITS) & ENTRY_MASK, tag, idMask);
            }
            // Whether a key repeats is unpredictable, so the rest has no branch.
            int newMask = id >> 31;
            buckets[index] = (bucket << (ENTRY_BITS & newMask)) | ((tag | (firstId + newKeyCount + 1)) & newMask);
            ids[rowIndex] = id & ((firstId + newKeyCount) | ~newMask);
            newRows[newKeyCount] = rowIndex;
            newKeyCount -= newMask;
        }
        return newKeyCount;
    }

    /** Returns the id of an entry that has {@code tag}, or -1. */
    private static int matchTag(int lowerEntry, int upperEntry, int tag, int idMask) {
        int lower = lowerEntry ^ tag;
        int upper = upperEntry ^ tag;
        return Math.max(lower & ~((idMask - lower) >> 31), upper & ~((idMask - upper) >> 31)) - 1;
    }

    /** Replaces each lower entry by the result of {@link #matchTag}. A row with an id loses its flag. */
    private static void matchTags(
            int[] tags, int[] upperEntries, int idMask, int rowCount, int[] lowerEntries, int[] flags) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int id = matchTag(lowerEntries[rowIndex], upperEntries[rowIndex], tags[rowIndex], idMask);
            lowerEntries[rowIndex] = id;
            flags[rowIndex] &= id;
        }
    }

    private static void splitBuckets(
            long[] loaded, int rowCount, int[] lowerEntries, int[] upperEntries, int[] overflowFlags) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long bucket = loaded[rowIndex];
            lowerEntries[rowIndex] = (int) bucket & ENTRY_MASK;
            upperEntries[rowIndex] = (int) (bucket >>> ENTRY_BITS) & ENTRY_MASK;
            overflowFlags[rowIndex] = (int) (bucket >>> 32);
        }
    }
}
