package gangway.expression.pattern;

import gangway.columnar.Buffers;
import gangway.columnar.simd.TextLoops;
import java.util.Arrays;

/**
 * Finds the rows of a batch that contain a literal. It marks the positions at which the literal does not begin in one bitmap for all
 * rows. If few remain it locates their rows, and otherwise it counts those of each row without a branch. Not thread-safe.
 */
final class LiteralSearch {
    private static final int BYTES_PER_PASS = 4;
    private static final int MAX_PASS_COUNT = 4;

    /** Matching one row costs about as much as another pass over this many words of the bitmap. */
    private static final int WORDS_PER_VERIFIED_ROW = 16;

    /** Finding the row of one candidate costs about as much as counting the candidates of this many rows. */
    private static final int ROWS_PER_LOCATED_CANDIDATE = 5;

    private final byte[] literal;
    private long[] mismatches = {};

    /** For each word of {@link #mismatches}, the number of clear bits before it. */
    private int[] candidateCounts = {};

    LiteralSearch(byte[] literal) {
        this.literal = literal;
    }

    /** Writes 0 for rows that lack the literal and 1 for the others, and returns whether all of those are known to contain it. */
    boolean markCandidates(byte[] bytes, int[] offsets, int rowCount, long[] results) {
        int start = offsets[0];
        int byteCount = offsets[rowCount] - start;
        int wordCount = byteCount / Long.SIZE + 1;
        mismatches = Buffers.ensureCapacity(mismatches, wordCount);

        Arrays.fill(mismatches, 0, wordCount, 0);
        int passCount = Math.ceilDiv(literal.length, BYTES_PER_PASS);
        int passIndex = 0;
        long candidateCount;
        do {
            TextLoops.markMismatches(
                    bytes,
                    start,
                    byteCount - literal.length + 1,
                    literal,
                    chooseIndexes(passIndex++, passCount),
                    mismatches);
            candidateCount = countClearBits(mismatches, wordCount);
        } while (candidateCount > wordCount / WORDS_PER_VERIFIED_ROW + Long.SIZE
                && passIndex < Math.min(passCount, MAX_PASS_COUNT));
        if (candidateCount < rowCount / ROWS_PER_LOCATED_CANDIDATE) {
            locateCandidates(offsets, rowCount, wordCount, results);
        } else {
            countRowCandidates(offsets, rowCount, wordCount, results);
        }
        return passIndex == passCount;
    }

    /** Distant bytes are less correlated than adjacent ones, so they leave fewer candidates. */
    private int[] chooseIndexes(int passIndex, int passCount) {
        int[] indexes = new int[BYTES_PER_PASS];
        for (int index = 0; index < indexes.length; index++) {
            indexes[index] = Math.min(passIndex + index * passCount, literal.length - 1);
        }
        return indexes;
    }

    private static long countClearBits(long[] words, int wordCount) {
        long count = 0;
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            count += Long.bitCount(~words[wordIndex]);
        }
        return count;
    }

    private void locateCandidates(int[] offsets, int rowCount, int wordCount, long[] results) {
        Arrays.fill(results, 0, rowCount, 0);
        int lastPosition = offsets[rowCount] - literal.length;
        int rowIndex = 0;
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            for (long word = ~mismatches[wordIndex]; word != 0; word &= word - 1) {
                int position = offsets[0] + wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
                if (position > lastPosition) {
                    return;
                }
                while (offsets[rowIndex + 1] <= position) {
                    rowIndex++;
                }
                results[rowIndex] |= position + literal.length <= offsets[rowIndex + 1] ? 1 : 0;
            }
        }
    }

    private void countRowCandidates(int[] offsets, int rowCount, int wordCount, long[] results) {
        candidateCounts = Buffers.ensureCapacity(candidateCounts, wordCount);
        for (int wordIndex = 0, count = 0; wordIndex < wordCount; wordIndex++) {
            candidateCounts[wordIndex] = count;
            count += Long.bitCount(~mismatches[wordIndex]);
        }
        int start = offsets[0];
        int endShift = start + literal.length - 1;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int endPosition = Math.max(offsets[rowIndex + 1] - endShift, 0);
            long count = countCandidatesBefore(endPosition) - (long) countCandidatesBefore(offsets[rowIndex] - start);
            results[rowIndex] = -count >>> 63;
        }
    }

    private int countCandidatesBefore(int position) {
        return candidateCounts[position >>> 6] + Long.bitCount(~(mismatches[position >>> 6] | (-1L << position)));
    }
}
