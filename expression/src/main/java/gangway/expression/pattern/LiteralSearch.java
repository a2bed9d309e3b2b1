package gangway.expression.pattern;

import gangway.columnar.Buffers;
import gangway.columnar.simd.TextLoops;
import java.util.Arrays;

/**
 * Finds the rows of a batch that contain a literal. It marks the positions at which the literal does not begin in one bitmap for all
 * rows, and counts those of each row, so that no branch depends on where the matches are. Not thread-safe.
 */
final class LiteralSearch {
    private static final int BYTES_PER_PASS = 4;
    private static final int MAX_PASS_COUNT = 4;

    /** Another pass over all rows costs about as much as matching one row in this many. */
    private static final int ROWS_PER_CANDIDATE = 12;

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
        candidateCounts = Buffers.ensureCapacity(candidateCounts, wordCount);
        Arrays.fill(mismatches, 0, wordCount, 0);
        int passCount = Math.ceilDiv(literal.length, BYTES_PER_PASS);
        int passIndex = 0;
        do {
            TextLoops.markMismatches(
                    bytes,
                    start,
                    byteCount - literal.length + 1,
                    literal,
                    chooseIndexes(passIndex++, passCount),
                    mismatches);
        } while (countCandidates(wordCount) > rowCount / ROWS_PER_CANDIDATE
                && passIndex < Math.min(passCount, MAX_PASS_COUNT));
        markRows(offsets, rowCount, results);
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

    private int countCandidates(int wordCount) {
        int count = 0;
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            candidateCounts[wordIndex] = count;
            count += Long.bitCount(~mismatches[wordIndex]);
        }
        return count;
    }

    private void markRows(int[] offsets, int rowCount, long[] results) {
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
