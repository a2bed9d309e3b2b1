package gangway.columnar.simd;

import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The vector shapes of this processor. */
final class Lanes {
    private static final int MIN_BIT_COUNT = 256;
    private static final int NATIVE_BIT_COUNT = VectorShape.preferredShape().vectorBitSize();
    private static final int BIT_COUNT = Math.clamp(NATIVE_BIT_COUNT, MIN_BIT_COUNT, 512);

    static final VectorSpecies<Integer> INTS = VectorShape.forBitSize(BIT_COUNT).withLanes(int.class);
    static final VectorSpecies<Long> LONGS = INTS.withLanes(long.class);

    static final VectorSpecies<Byte> BYTES = INTS.withLanes(byte.class);

    private Lanes() {}

    /** Returns how many of {@code count} elements a vector loop handles: a multiple of the lane count of {@link #INTS}. */
    static int getLoopBound(int count) {
        // Narrower vector units have no compress instruction, and its emulation is far slower than a scalar loop.
        return NATIVE_BIT_COUNT < MIN_BIT_COUNT ? 0 : Math.max(count, 0) & -(BIT_COUNT / Integer.SIZE);
    }

    /** Like {@link #getLoopBound}, for a loop that handles 64 elements at a time. */
    static int getWordLoopBound(int count) {
        return getLoopBound(count) & -Long.SIZE;
    }

    /** Returns the narrowest species that holds {@code byteCount} bytes. */
    static VectorSpecies<Byte> getByteSpecies(int byteCount) {
        return VectorShape.forBitSize(Byte.SIZE * Math.max(byteCount, Long.BYTES))
                .withLanes(byte.class);
    }
}
