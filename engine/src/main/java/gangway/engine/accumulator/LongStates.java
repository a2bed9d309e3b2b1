package gangway.engine.accumulator;

import com.google.common.math.LongMath;
import gangway.columnar.Buffers;
import java.util.Arrays;

/** One long for each group. */
final class LongStates {
    private static final int STRIPE_COUNT = 4;
    private static final int MAX_STRIPED_GROUP_COUNT = 128;
    private static final int MIN_ROWS_PER_STRIPED_GROUP = 8;

    private final long initialValue;
    private long[] values = {};
    private long[] slice = {};

    /** All zero between calls. */
    private long[] stripes = {};

    private int groupCount;

    LongStates(long initialValue) {
        this.initialValue = initialValue;
    }

    /** Returns the length to which an array of {@code length} elements grows in order to hold {@code groupCount}. */
    static int computeCapacity(int length, int groupCount) {
        return Math.max(groupCount, 2 * length);
    }

    /** Returns a magnitude that none of the first {@code rowCount} {@code values} exceeds, unless it is {@code Long.MAX_VALUE}. */
    static long computeMagnitudeBound(long[] values, int rowCount) {
        long allBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            allBits |= values[rowIndex] ^ (values[rowIndex] >> 63);
        }
        return LongMath.saturatedAdd(allBits, 1);
    }

    /** Returns the array of states, which {@link #growGroups} may replace. */
    long[] getValues() {
        return values;
    }

    int getGroupCount() {
        return groupCount;
    }

    void growGroups(int newGroupCount) {
        int length = values.length;
        if (newGroupCount > length) {
            values = Arrays.copyOf(values, computeCapacity(length, newGroupCount));
            if (initialValue != 0) {
                Arrays.fill(values, length, values.length, initialValue);
            }
        }
        groupCount = newGroupCount;
    }

    /** Adds each addend to the state of its group, without an overflow check. */
    void addValues(int[] groups, long[] addends, int rowCount) {
        if (groupCount <= Math.min(MAX_STRIPED_GROUP_COUNT, rowCount / MIN_ROWS_PER_STRIPED_GROUP)) {
            addInStripes(groups, addends, rowCount);
        } else {
            addInterleaved(values, groups, addends, rowCount);
        }
    }

    /** An addition waits for the previous one to the same element, so adjacent rows add to different copies of a group's sum. */
    private void addInStripes(int[] groups, long[] addends, int rowCount) {
        stripes = Buffers.ensureCapacity(stripes, STRIPE_COUNT * groupCount);
        long[] partialSums = stripes;
        int rowIndex = 0;
        for (; rowIndex <= rowCount - STRIPE_COUNT; rowIndex += STRIPE_COUNT) {
            partialSums[STRIPE_COUNT * groups[rowIndex]] += addends[rowIndex];
            partialSums[STRIPE_COUNT * groups[rowIndex + 1] + 1] += addends[rowIndex + 1];
            partialSums[STRIPE_COUNT * groups[rowIndex + 2] + 2] += addends[rowIndex + 2];
            partialSums[STRIPE_COUNT * groups[rowIndex + 3] + 3] += addends[rowIndex + 3];
        }
        for (; rowIndex < rowCount; rowIndex++) {
            values[groups[rowIndex]] += addends[rowIndex];
        }
        for (int group = 0; group < groupCount; group++) {
            int first = STRIPE_COUNT * group;
            values[group] +=
                    partialSums[first] + partialSums[first + 1] + partialSums[first + 2] + partialSums[first + 3];
        }
        Arrays.fill(partialSums, 0, STRIPE_COUNT * groupCount, 0);
    }

    /** Takes the rows from both halves of the batch in turn, so that the additions of two runs of a group overlap. */
    private static void addInterleaved(long[] sums, int[] groups, long[] addends, int rowCount) {
        int half = rowCount / 2;
        for (int rowIndex = 0; rowIndex < half; rowIndex++) {
            sums[groups[rowIndex]] += addends[rowIndex];
            sums[groups[half + rowIndex]] += addends[half + rowIndex];
        }
        if (rowCount % 2 != 0) {
            sums[groups[rowCount - 1]] += addends[rowCount - 1];
        }
    }

    /** Copies the states of {@code count} groups to the start of a reused array. */
    long[] copyRange(int startGroup, int count) {
        slice = Buffers.ensureCapacity(slice, count);
        System.arraycopy(values, startGroup, slice, 0, count);
        return slice;
    }

    void clear() {
        Arrays.fill(values, 0, groupCount, initialValue);
        groupCount = 0;
    }

    long getRetainedBytes() {
        return (long) Long.BYTES * (values.length + (long) stripes.length);
    }
}
