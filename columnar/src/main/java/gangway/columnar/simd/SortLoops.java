package gangway.columnar.simd;

import static gangway.columnar.simd.Lanes.LONGS;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** The parts of a sort that compare neighbors, without a branch on the result. */
public final class SortLoops {
    /** The longest run that {@link #rankInRuns} accepts. */
    public static final int MAX_RUN_LENGTH = 32;

    private SortLoops() {}

    /**
     * Computes how far each key moves in a stable sort of its run, by counting the neighbors that it must pass. A run is
     * a sequence of equal {@code runIds}. The inputs start at index {@link #MAX_RUN_LENGTH}, and have that many
     * elements of other runs on both sides. {@code moves} starts at index 0.
     */
    public static void rankInRuns(long[] keys, long[] runIds, int count, long[] moves) {
        int bound = Lanes.getLoopBound(count);
        for (int index = MAX_RUN_LENGTH; index < bound + MAX_RUN_LENGTH; index += LONGS.length()) {
            LongVector ownKeys = LongVector.fromArray(LONGS, keys, index);
            LongVector ownIds = LongVector.fromArray(LONGS, runIds, index);
            LongVector zeros = LongVector.zero(LONGS);
            LongVector sums = zeros;

            for (int distance = 1; distance < MAX_RUN_LENGTH; distance++) {
                VectorMask<Long> hasLeft = ownIds.eq(LongVector.fromArray(LONGS, runIds, index - distance));
                VectorMask<Long> hasRight = ownIds.eq(LongVector.fromArray(LONGS, runIds, index + distance));
                if (!hasLeft.or(hasRight).anyTrue()) {
                    break;
                }
                VectorMask<Long> passesLeft = ownKeys.lt(LongVector.fromArray(LONGS, keys, index - distance))
                        .and(hasLeft);
                VectorMask<Long> passesRight = LongVector.fromArray(LONGS, keys, index + distance)
                        .lt(ownKeys)
                        .and(hasRight);
                sums = zeros.blend(1, passesRight)
                        .sub(zeros.blend(1, passesLeft))
                        .add(sums);
            }
            zeros.add(sums).intoArray(moves, index - MAX_RUN_LENGTH);
        }
        for (int index = bound + MAX_RUN_LENGTH; index < count + MAX_RUN_LENGTH; index++) {
            int move = 0;
            for (int other = index - 1; runIds[other] == runIds[index]; other--) {
                move -= keys[other] > keys[index] ? 1 : 0;
            }
            for (int other = index + 1; runIds[other] == runIds[index]; other++) {
                move += keys[other] < keys[index] ? 1 : 0;
            }
            moves[index - MAX_RUN_LENGTH] = move;
        }
    }

    /** Sets the bit of each index after {@code start} and below {@code end} whose key differs from the one before. */
    public static void markChanges(long[] keys, int start, int end, long[] bitmap) {
        int bound = start + 1 + Lanes.getLoopBound(end - start - 1);
        for (int index = start + 1; index < bound; index += LONGS.length()) {
            long bits = LongVector.fromArray(LONGS, keys, index)
                    .compare(VectorOperators.NE, LongVector.fromArray(LONGS, keys, index - 1))
                    .toLong();
            bitmap[index >>> 6] |= bits << index;
            bitmap[(index + LONGS.length() - 1) >>> 6] |= bits >>> 1 >>> ~index;
        }
        for (int index = bound; index < end; index++) {
            long difference = keys[index] ^ keys[index - 1];
            bitmap[index >>> 6] |= (difference | -difference) >>> 63 << index;
        }
    }
}
