package gangway.engine.window;

import java.util.BitSet;

/** The positions of the rows in which one column is not NULL. The <i>rank</i> of a position is the number of such rows before it. */
final class NonNullRows {
    private final long[] words;

    /** The rank of the first position of each word, and of the end. */
    private final int[] wordRanks;

    NonNullRows(RowPages pages, int columnIndex) {
        BitSet positions = new BitSet();
        for (int start = 0; start < pages.getRowCount(); start = pages.getPageEnd(start)) {
            boolean[] nulls = pages.getColumn(columnIndex, start).nulls();
            int end = pages.getPageEnd(start);
            positions.set(start, end);
            for (int position = start; nulls != null && position < end; position++) {
                if (nulls[position - start]) {
                    positions.clear(position);
                }
            }
        }
        words = positions.toLongArray();
        wordRanks = new int[words.length + 1];
        for (int index = 0; index < words.length; index++) {
            wordRanks[index + 1] = wordRanks[index] + Long.bitCount(words[index]);
        }
    }

    int countRows(int start, int end) {
        return getRank(end) - getRank(start);
    }

    /** Returns the position of the row at the 0-based {@code index} among those from {@code start} to {@code end}, or -1 if there is none. */
    int findRow(int start, int end, long index) {
        if (index < 0 || index >= countRows(start, end)) {
            return -1;
        }
        int rank = getRank(start) + (int) index;
        int low = start / Long.SIZE;
        int high = Math.min((end - 1) / Long.SIZE, words.length - 1);
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (wordRanks[middle] <= rank) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low * Long.SIZE + Long.numberOfTrailingZeros(Long.expand(1L << (rank - wordRanks[low]), words[low]));
    }

    private int getRank(int position) {
        int wordIndex = position / Long.SIZE;
        return wordIndex >= words.length
                ? wordRanks[words.length]
                : wordRanks[wordIndex] + Long.bitCount(words[wordIndex] & ((1L << position) - 1));
    }
}
