package gangway.engine.key;

import gangway.columnar.Batch;
import gangway.columnar.RowSelection;
import gangway.columnar.simd.SelectionLoops;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells which of many hashes occur only once, so that their keys are unique without being compared or stored in a table. It takes
 * two bytes for each hash, and reports about 6% of the unique ones as repeated. One thread adds; afterwards any may test.
 */
public final class RepeatFilter {
    public static final int BYTES_PER_HASH = 2;

    /** More hashes of 32 bits would often be equal by chance. */
    public static final int MAX_HASH_COUNT = 1 << 24;

    /** A hash has two bits in the lower half of one word. The upper half has the bits that were set twice. */
    private final long[] words;

    public RepeatFilter(long hashCount) {
        words = new long[Math.toIntExact(hashCount * BYTES_PER_HASH / Long.BYTES + 1)];
    }

    public void addHashes(int[] hashes, int count, Workspace workspace) {
        workspace.locateBits(hashes, count, words.length);
        addBits(words, workspace.wordIndexes, workspace.masks, count);
    }

    /** Returns an element for each of {@code hashes}, which is 0 if it may be repeated. The array belongs to {@code workspace}. */
    public int[] testHashes(int[] hashes, int count, Workspace workspace) {
        workspace.locateBits(hashes, count, words.length);
        removeRepeatedBits(words, workspace.wordIndexes, workspace.masks, count);
        return workspace.masks;
    }

    /** Selects the rows that may be repeated, by the {@code results} of {@link #testHashes}. Returns {@code selection}. */
    public static RowSelection selectRepeated(int[] results, int count, RowSelection selection) {
        selection.selectAll(count).markBetween(results, 0, 0);
        selection.retainMarked();
        return selection;
    }

    /** Selects the rows that {@link #selectRepeated} does not. */
    public static RowSelection selectUnique(int[] results, int count, RowSelection selection) {
        selection.selectAll(count).markBetween(results, Integer.MIN_VALUE, -1);
        selection.markBetween(results, 1, Integer.MAX_VALUE);
        selection.retainMarked();
        return selection;
    }

    /** The buffers of one thread. */
    public static final class Workspace {
        private final int[] wordIndexes = new int[Batch.MAX_ROW_COUNT];
        private final int[] masks = new int[Batch.MAX_ROW_COUNT];

        private void locateBits(int[] hashes, int count, long wordCount) {
            for (int index = 0; index < count; index++) {
                wordIndexes[index] = (int) (((hashes[index] & 0xFFFFFFFFL) * wordCount) >>> Integer.SIZE);
            }
            for (int index = 0; index < count; index++) {
                masks[index] = (1 << hashes[index]) | (1 << (hashes[index] >>> 5));
            }
        }
    }

    /** Estimates from a fixed part of the hash values how many rows repeat an earlier one. Not thread-safe. */
    public static final class Sampler {
        private static final int SAMPLED_BIT_COUNT = 9;
        private static final int MIN_SAMPLE_COUNT = 32;

        /** If keys occur at random, 39% of the rows are then unique. */
        private static final double MAX_REPEAT_FRACTION = 0.35;

        private final Set<Integer> sampledHashes = new HashSet<>();
        private final int[] selected = new int[Batch.MAX_ROW_COUNT];
        private long hashCount;
        private int sampleCount;

        /** Returns whether a filter of all hashes so far would still save more than it costs. */
        public boolean recordHashes(int[] hashes, int count) {
            int selectedCount =
                    SelectionLoops.selectBetween(hashes, hashes, count, 0, -1 >>> SAMPLED_BIT_COUNT, selected, 0);
            for (int index = 0; index < selectedCount; index++) {
                sampledHashes.add(selected[index]);
            }
            sampleCount += selectedCount;
            hashCount += count;
            return hashCount <= MAX_HASH_COUNT
                    && (sampleCount < MIN_SAMPLE_COUNT || getRepeatFraction() <= MAX_REPEAT_FRACTION);
        }

        public long estimateDistinctCount() {
            return (long) sampledHashes.size() << SAMPLED_BIT_COUNT;
        }

        public double getRepeatFraction() {
            return (double) (sampleCount - sampledHashes.size()) / Math.max(1, sampleCount);
        }
    }

    private static void addBits(long[] words, int[] wordIndexes, int[] masks, int count) {
        for (int index = 0; index < count; index++) {
            long word = words[wordIndexes[index]];
            long mask = masks[index] & 0xFFFFFFFFL;
            words[wordIndexes[index]] = word | mask | ((word & mask) << Integer.SIZE);
        }
    }

    private static void removeRepeatedBits(long[] words, int[] wordIndexes, int[] masks, int count) {
        for (int index = 0; index < count; index++) {
            masks[index] &= ~(int) (words[wordIndexes[index]] >>> Integer.SIZE);
        }
    }
}
