package gangway.columnar.simd;

import static gangway.columnar.simd.Lanes.INTS;
import static gangway.columnar.simd.Lanes.LONGS;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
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

    /** Sets the bits of the values between two inclusive bounds, where {@code lower <= upper}. */
    public static void markBetween(long[] values, int count, long lower, long upper, long[] bitmap) {
        int bound = Lanes.getLoopBound(count);
        for (int index = 0; index < bound; index += INTS.length()) {
            long lowBits = LongVector.fromArray(LONGS, values, index)
                    .sub(lower)
                    .compare(VectorOperators.ULE, upper - lower)
                    .toLong();
            long highBits = LongVector.fromArray(LONGS, values, index + LONGS.length())
                    .sub(lower)
                    .compare(VectorOperators.ULE, upper - lower)
                    .toLong();
            bitmap[index >>> 6] |= (lowBits | (highBits << LONGS.length())) << index;
        }
        for (int index = bound; index < count; index++) {
            bitmap[index >>> 6] |= (values[index] >= lower && values[index] <= upper ? 1L : 0L) << index;
        }
    }

    /** Sets the bits of the flags that equal {@code expected}. */
    public static void markFlags(boolean[] flags, int count, boolean expected, long[] bitmap) {
        int bound = Lanes.getWordLoopBound(count);
        long inversion = expected ? 0 : -1;
        for (int index = 0; index < bound; index += Long.SIZE) {
            bitmap[index >>> 6] |= FlagLoops.loadWord(flags, index) ^ inversion;
        }
        for (int index = bound; index < count; index++) {
            bitmap[index >>> 6] |= (((flags[index] ? 1 : 0) ^ inversion) & 1) << index;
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

    public static void compactValues(long[] values, int count, long[] bitmap, long[] target) {
        int bound = Lanes.getLoopBound(count);
        int targetCount = 0;
        for (int index = 0; index < bound; index += LONGS.length()) {
            long bits = (bitmap[index >>> 6] >>> index) & ((1L << LONGS.length()) - 1);
            LongVector.fromArray(LONGS, values, index)
                    .compress(VectorMask.fromLong(LONGS, bits))
                    .intoArray(target, targetCount);
            targetCount += Long.bitCount(bits);
        }
        for (int index = bound; index < count; index++) {
            target[targetCount] = values[index];
            targetCount += (int) (bitmap[index >>> 6] >>> index) & 1;
        }
    }

    /** Like {@link #compactValues}, for flags. */
    public static void compactFlags(boolean[] flags, int count, long[] bitmap, boolean[] target) {
        int bound = Lanes.getWordLoopBound(count);
        int targetCount = 0;
        for (int index = 0; index < bound; index += Long.SIZE) {
            long bits = bitmap[index >>> 6];
            FlagLoops.storeWord(Long.compress(FlagLoops.loadWord(flags, index), bits), target, targetCount);
            targetCount += Long.bitCount(bits);
        }
        for (int index = bound; index < count; index++) {
            target[targetCount] = flags[index];
            targetCount += (int) (bitmap[index >>> 6] >>> index) & 1;
        }
    }
}
