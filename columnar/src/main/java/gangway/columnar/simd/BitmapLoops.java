package gangway.columnar.simd;

import static gangway.columnar.simd.Lanes.INTS;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** Filters and compacts rows through a bitmap, in which bit {@code i % 64} of word {@code i / 64} stands for row i. */
public final class BitmapLoops {
    private BitmapLoops() {}

    /** Sets the bits of the values between two inclusive bounds, where {@code lower <= upper}. */
    public static void markBetween(int[] values, int count, int lower, int upper, long[] bitmap) {
        int bound = Lanes.getLoopBound(count);
        for (int index = 0; index < bound; index += INTS.length()) {
            bitmap[index >>> 6] |= IntVector.fromArray(INTS, values, index)
                            .sub(lower)
                            .compare(VectorOperators.ULE, upper - lower)
                            .toLong()
                    << index;
        }
        for (int index = bound; index < count; index++) {
            bitmap[index >>> 6] |= (values[index] >= lower && values[index] <= upper ? 1L : 0L) << index;
        }
    }

    /** Copies the values whose bit is set to the start of {@code target}, which holds {@code count} and may be {@code values}. */
    public static void compactValues(int[] values, int count, long[] bitmap, int[] target) {
        int bound = Lanes.getLoopBound(count);
        int targetCount = 0;
        for (int index = 0; index < bound; index += INTS.length()) {
            VectorMask<Integer> mask = VectorMask.fromLong(INTS, bitmap[index >>> 6] >>> index);
            IntVector.fromArray(INTS, values, index).compress(mask).intoArray(target, targetCount);
            targetCount += mask.trueCount();
        }
        for (int index = bound; index < count; index++) {
            target[targetCount] = values[index];
            targetCount += (int) (bitmap[index >>> 6] >>> index) & 1;
        }
    }
}
