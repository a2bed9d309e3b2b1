package gangway.engine.sort;

import gangway.columnar.simd.SortLoops;
import java.util.BitSet;

/** Divides the positions of a sort into runs of rows that tie in the keys so far. Not thread-safe. */
final class TiedRuns {
    /** Has the bit of each run's first position, and of the position count. The last word is always 0. */
    private final long[] words;

    private final int count;

    /** Creates one run of {@code count} positions. */
    TiedRuns(int count) {
        this.count = count;
        words = new long[(count + 1) / Long.SIZE + 2];
        startRun(0);
        startRun(count);
    }

    void startRun(int position) {
        words[position >>> 6] |= 1L << position;
    }

    /** Starts a run wherever {@code images} changes between {@code start} and {@code end}. */
    void splitRuns(long[] images, int start, int end) {
        SortLoops.markChanges(images, start, end, words);
    }

    /** Returns the start of the run that contains {@code position}. */
    int findStart(int position) {
        int wordIndex = position >>> 6;
        long word = words[wordIndex] & (-1L >>> ~position);
        while (word == 0) {
            word = words[--wordIndex];
        }
        return wordIndex * Long.SIZE + Long.SIZE - 1 - Long.numberOfLeadingZeros(word);
    }

    /** Returns the first run start from {@code position} on, or the position count. */
    int findNextStart(int position) {
        return findBit(position, 0);
    }

    /** Returns the start of the first run of several rows from the run start {@code position} on, or the position count. */
    int findTie(int position) {
        return findBit(position + 1, -1) - 1;
    }

    /**
     * Returns the end of a block of short runs that begins at the run start {@code position}. The block is empty if that
     * run is long, and also ends before a word of positions without ties.
     */
    int findShortRunsEnd(int position) {
        int end = position;
        while (end < count && end - position < ShortRunSorter.BLOCK_LENGTH) {
            int next = end + 1;
            long starts = (words[next >>> 6] >>> next) | (words[(next >>> 6) + 1] << 1 << ~next);
            long longRuns = ~starts;
            for (int shift = 1; shift < ShortRunSorter.MAX_RUN_LENGTH; shift *= 2) {
                longRuns &= longRuns >>> shift;
            }
            if (longRuns != 0) {
                return end + Long.numberOfTrailingZeros(longRuns);
            }
            if (starts == -1) {
                break;
            }
            end += Long.SIZE - Long.numberOfLeadingZeros(starts);
        }
        return end;
    }

    /** Writes a positive number for the run of each of {@code length} positions from {@code start}. */
    void numberRuns(int start, int length, long[] numbers, int offset) {
        long number = 0;
        for (int index = 0; index < length; index++) {
            number += (words[(start + index) >>> 6] >>> (start + index)) & 1;
            numbers[offset + index] = number;
        }
    }

    BitSet getStarts() {
        return BitSet.valueOf(words);
    }

    private int findBit(int position, long inversion) {
        int wordIndex = position >>> 6;
        long word = (words[wordIndex] ^ inversion) & (-1L << position);
        while (word == 0) {
            word = words[++wordIndex] ^ inversion;
        }
        return wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
    }
}
