package gangway.columnar.simd;

import static gangway.columnar.simd.Lanes.INTS;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/** Reductions of ints, which the JIT compiler leaves scalar, unlike those of longs. */
public final class ReductionLoops {
    /** Inclusive bounds. Those of no values are {@code Integer.MAX_VALUE} and {@code Integer.MIN_VALUE}. */
    public record Bounds(int minimum, int maximum) {}

    private ReductionLoops() {}

    public static Bounds findBounds(int[] values, int count) {
        int bound = Lanes.getLoopBound(count);
        int minimum = Integer.MAX_VALUE;
        int maximum = Integer.MIN_VALUE;
        if (bound > 0) {
            IntVector first = IntVector.fromArray(INTS, values, 0);
            IntVector minima = first;
            IntVector maxima = first;
            for (int index = 0; index < bound; index += INTS.length()) {
                IntVector next = IntVector.fromArray(INTS, values, index);
                minima = next.min(minima);
                maxima = next.max(maxima);
            }
            minimum = first.min(minima).reduceLanes(VectorOperators.MIN);
            maximum = first.max(maxima).reduceLanes(VectorOperators.MAX);
        }
        for (int index = bound; index < count; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        return new Bounds(minimum, maximum);
    }
}
