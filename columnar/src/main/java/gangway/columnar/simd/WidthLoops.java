package gangway.columnar.simd;

import static gangway.columnar.simd.Lanes.INTS;
import static gangway.columnar.simd.Lanes.LONGS;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Converts between arrays of numbers and unsigned little-endian integers of 1, 2 or 4 bytes. Each method converts a
 * prefix of the {@code count} elements and returns its length; the caller's scalar loop converts the rest.
 */
public final class WidthLoops {
    private static final VectorSpecies<Byte> WHOLE = Lanes.getByteSpecies(INTS.vectorByteSize());
    private static final VectorSpecies<Byte> HALF = Lanes.getByteSpecies(INTS.vectorByteSize() / 2);
    private static final VectorSpecies<Byte> QUARTER = Lanes.getByteSpecies(INTS.vectorByteSize() / 4);
    private static final VectorSpecies<Byte> EIGHTH = Lanes.getByteSpecies(INTS.vectorByteSize() / 8);
    private static final VectorSpecies<Short> QUARTER_SHORTS = QUARTER.withLanes(short.class);
    private static final VectorSpecies<Integer> HALF_INTS = HALF.withLanes(int.class);
    /** The bytes that an access with {@link #EIGHTH} touches beyond its elements. */
    private static final int EIGHTH_OVERRUN = EIGHTH.length() - LONGS.length();

    private WidthLoops() {}

    public static int widenBytes(byte[] source, int offset, int count, int[] target) {
        int bound = Lanes.getLoopBound(count);
        for (int index = 0; index < bound; index += INTS.length()) {
            IntVector converted = (IntVector) ByteVector.fromArray(QUARTER, source, offset + index)
                    .convertShape(VectorOperators.ZERO_EXTEND_B2I, INTS, 0);
            converted.intoArray(target, index);
        }
        return bound;
    }

    public static int widenBytes(byte[] source, int offset, int count, long base, long[] target) {
        int bound = Lanes.getLoopBound(count - EIGHTH_OVERRUN);
        for (int index = 0; index < bound; index += LONGS.length()) {
            LongVector converted = (LongVector) ByteVector.fromArray(EIGHTH, source, offset + index)
                    .convertShape(VectorOperators.ZERO_EXTEND_B2L, LONGS, 0);
            converted.add(base).intoArray(target, index);
        }
        return bound;
    }

    public static int narrowToBytes(long[] source, int count, long base, byte[] target, int offset) {
        int bound = Lanes.getLoopBound(count - EIGHTH_OVERRUN);
        for (int index = 0; index < bound; index += LONGS.length()) {
            ByteVector converted = (ByteVector)
                    LongVector.fromArray(LONGS, source, index).sub(base).convertShape(VectorOperators.L2B, EIGHTH, 0);
            converted.intoArray(target, offset + index);
        }
        return bound;
    }

    public static int widenShorts(byte[] source, int offset, int count, int[] target) {
        int bound = Lanes.getLoopBound(count);
        for (int index = 0; index < bound; index += INTS.length()) {
            IntVector converted = (IntVector) ByteVector.fromArray(HALF, source, offset + index * 2)
                    .reinterpretAsShorts()
                    .convertShape(VectorOperators.ZERO_EXTEND_S2I, INTS, 0);
            converted.intoArray(target, index);
        }
        return bound;
    }

    public static int widenShorts(byte[] source, int offset, int count, long base, long[] target) {
        int bound = Lanes.getLoopBound(count);
        for (int index = 0; index < bound; index += LONGS.length()) {
            LongVector converted = (LongVector) ByteVector.fromArray(QUARTER, source, offset + index * 2)
                    .reinterpretAsShorts()
                    .convertShape(VectorOperators.ZERO_EXTEND_S2L, LONGS, 0);
            converted.add(base).intoArray(target, index);
        }
        return bound;
    }

    public static int narrowToShorts(long[] source, int count, long base, byte[] target, int offset) {
        int bound = Lanes.getLoopBound(count);
        for (int index = 0; index < bound; index += LONGS.length()) {
            LongVector.fromArray(LONGS, source, index)
                    .sub(base)
                    .convertShape(VectorOperators.L2S, QUARTER_SHORTS, 0)
                    .reinterpretAsBytes()
                    .intoArray(target, offset + index * 2);
        }
        return bound;
    }

    public static int widenInts(byte[] source, int offset, int count, int[] target) {
        int bound = Lanes.getLoopBound(count);
        for (int index = 0; index < bound; index += INTS.length()) {
            ByteVector.fromArray(WHOLE, source, offset + index * 4)
                    .reinterpretAsInts()
                    .intoArray(target, index);
        }
        return bound;
    }

    public static int widenInts(byte[] source, int offset, int count, long base, long[] target) {
        int bound = Lanes.getLoopBound(count);
        for (int index = 0; index < bound; index += LONGS.length()) {
            LongVector converted = (LongVector) ByteVector.fromArray(HALF, source, offset + index * 4)
                    .reinterpretAsInts()
                    .convertShape(VectorOperators.ZERO_EXTEND_I2L, LONGS, 0);
            converted.add(base).intoArray(target, index);
        }
        return bound;
    }

    /** Writes {@code base + step * source[index]} to {@code target}. */
    public static int scaleInts(int[] source, int count, long base, long step, long[] target) {
        int bound = Lanes.getLoopBound(count);
        for (int index = 0; index < bound; index += LONGS.length()) {
            LongVector converted = (LongVector)
                    IntVector.fromArray(HALF_INTS, source, index).convertShape(VectorOperators.I2L, LONGS, 0);
            converted.mul(step).add(base).intoArray(target, index);
        }
        return bound;
    }

    public static int narrowToInts(long[] source, int count, long base, byte[] target, int offset) {
        int bound = Lanes.getLoopBound(count);
        for (int index = 0; index < bound; index += LONGS.length()) {
            LongVector.fromArray(LONGS, source, index)
                    .sub(base)
                    .convertShape(VectorOperators.L2I, HALF_INTS, 0)
                    .reinterpretAsBytes()
                    .intoArray(target, offset + index * 4);
        }
        return bound;
    }
}
