package gangway.engine.sort;

import com.google.common.math.IntMath;
import gangway.columnar.Buffers;
import java.math.RoundingMode;
import java.util.Arrays;

/**
 * Sorts non-negative longs. Not thread-safe.
 *
 * <p>It sorts by a prefix of the differing bits, least significant digit first, which has no branch on the data. The prefix
 * is a few bits longer than the logarithm of the length, so few words tie in it unless they are skewed.
 */
public final class WordSorter {
    private static final int MAX_INSERTION_SORT_LENGTH = 24;
    private static final int MAX_DIGIT_BIT_COUNT = 11;
    private static final int EXTRA_PREFIX_BIT_COUNT = 4;

    private long[] scattered = {};
    private int[] offsets = {};

    /** Sorts a range in which the words that differ only in their lowest {@code ignoredBitCount} bits are already ascending. */
    public void sortWords(long[] words, int start, int end, int ignoredBitCount) {
        if (end - start <= MAX_INSERTION_SORT_LENGTH) {
            sortByInsertion(words, start, end);
            return;
        }
        long differingBits = findDifferingBits(words, start, end) & (-1L << ignoredBitCount);
        if (differingBits == 0) {
            return;
        }
        int endBit = Long.SIZE - Long.numberOfLeadingZeros(differingBits);
        int bitCount = endBit - Long.numberOfTrailingZeros(differingBits);
        int lengthBitCount = IntMath.log2(end - start, RoundingMode.CEILING);
        int maxDigitBitCount = Math.min(MAX_DIGIT_BIT_COUNT, lengthBitCount);
        int passCount = Math.ceilDiv(Math.min(bitCount, lengthBitCount + EXTRA_PREFIX_BIT_COUNT), maxDigitBitCount);
        int digitBitCount = Math.min(maxDigitBitCount, Math.ceilDiv(bitCount, passCount));
        int shift = endBit - Math.min(bitCount, passCount * digitBitCount);
        scattered = Buffers.ensureCapacity(scattered, end);
        for (int pass = 0; pass < passCount; pass++) {
            boolean isEven = pass % 2 == 0;
            scatterByDigit(
                    isEven ? words : scattered,
                    isEven ? scattered : words,
                    start,
                    end,
                    shift + pass * digitBitCount,
                    digitBitCount);
        }
        if (passCount % 2 == 1) {
            System.arraycopy(scattered, start, words, start, end - start);
        }
        if (shift > endBit - bitCount) {
            sortTies(words, start, end, shift, ignoredBitCount);
        }
    }

    private void sortTies(long[] words, int start, int end, int shift, int ignoredBitCount) {
        for (int index = start + 1; index < end; index++) {
            long prefix = words[index - 1] >>> shift;
            if (words[index] >>> shift == prefix) {
                int runStart = index - 1;
                do {
                    index++;
                } while (index < end && words[index] >>> shift == prefix);
                sortWords(words, runStart, index, ignoredBitCount);
            }
        }
    }

    private void scatterByDigit(long[] source, long[] target, int start, int end, int shift, int bitCount) {
        int mask = (1 << bitCount) - 1;
        offsets = Buffers.ensureCapacity(offsets, mask + 1);
        int[] positions = offsets;
        Arrays.fill(positions, 0, mask + 1, 0);
        for (int index = start; index < end; index++) {
            positions[(int) (source[index] >>> shift) & mask]++;
        }
        for (int digit = 0, offset = start; digit <= mask; digit++) {
            int count = positions[digit];
            positions[digit] = offset;
            offset += count;
        }
        for (int index = start; index < end; index++) {
            long word = source[index];
            target[positions[(int) (word >>> shift) & mask]++] = word;
        }
    }

    private static long findDifferingBits(long[] words, int start, int end) {
        long first = words[start];
        long differingBits = 0;
        for (int index = start; index < end; index++) {
            differingBits |= words[index] ^ first;
        }
        return differingBits;
    }

    /** Each word passes all earlier ones, which costs less than the mispredicted branch that would stop it. */
    private static void sortByInsertion(long[] words, int start, int end) {
        for (int index = start + 1; index < end; index++) {
            long word = words[index];
            long upper = Long.MAX_VALUE;
            for (int target = index; target > start; target--) {
                long lower = words[target - 1];
                words[target] = Math.max(lower, Math.min(word, upper));
                upper = lower;
            }
            words[start] = Math.min(word, upper);
        }
    }
}
