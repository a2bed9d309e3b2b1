package gangway.engine.window;

import gangway.columnar.Buffers;
import java.util.BitSet;

/** Gives each row of a batch the bounds of its partition, or of its group of peers. Batches must advance. Not thread-safe. */
final class RowRanges {
    private final BitSet rangeStarts;
    private final long[] words;
    private int[] starts = {};
    private int[] ends = {};
    private boolean hasStarts;
    private boolean hasEnds;
    private int position;
    private int count;
    /** The bounds of the range of the first row of a recent batch, so that a long range is searched only once. */
    private int lastStart;

    private int lastEnd;

    /** {@code rangeStarts} has the position of each range's first row, and the row count. */
    RowRanges(BitSet rangeStarts) {
        this.rangeStarts = rangeStarts;
        words = rangeStarts.toLongArray();
    }

    void moveToBatch(int newPosition, int newCount) {
        position = newPosition;
        count = newCount;
        hasStarts = false;
        hasEnds = false;
    }

    int[] getStarts() {
        if (!hasStarts) {
            hasStarts = true;
            starts = Buffers.ensureCapacity(starts, count);
            moveToRange(position);
            for (int index = 0, start = lastStart; index < count; index++) {
                start = Math.max(start, (position + index) & -getBit(position + index));
                starts[index] = start;
            }
        }
        return starts;
    }

    /** Returns the position after each row's range. */
    int[] getEnds() {
        if (!hasEnds) {
            hasEnds = true;
            ends = Buffers.ensureCapacity(ends, count);
            moveToRange(position);
            int end = lastEnd >= position + count ? lastEnd : rangeStarts.nextSetBit(position + count);
            for (int index = count - 1; index >= 0; index--) {
                ends[index] = end;
                end = Math.min(end, (position + index) | ((getBit(position + index) - 1) >>> 1));
            }
        }
        return ends;
    }

    private void moveToRange(int rowPosition) {
        if (rowPosition >= lastEnd) {
            lastStart = rangeStarts.previousSetBit(rowPosition);
            lastEnd = rangeStarts.nextSetBit(rowPosition + 1);
        }
    }

    private int getBit(int rowPosition) {
        return (int) (words[rowPosition >>> 6] >>> rowPosition) & 1;
    }
}
