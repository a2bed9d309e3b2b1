package gangway.columnar.simd;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Tests a window of {@link #WINDOW_LENGTH} bytes at once, which covers most strings. Bit i of a result stands for the byte at
 * {@code offset + i}. The window may extend beyond the array, and the bits there are unspecified.
 */
public final class ByteMasks {
    private static final VectorSpecies<Byte> SPECIES =
            ByteVector.SPECIES_PREFERRED.length() > Long.SIZE ? ByteVector.SPECIES_512 : ByteVector.SPECIES_PREFERRED;
    public static final int WINDOW_LENGTH = SPECIES.length();

    private ByteMasks() {}

    /** Returns the bits of the first {@code length} bytes of a window. {@code length} is positive. */
    public static long getPrefixMask(int length) {
        return -1L >>> (Long.SIZE - Math.min(length, WINDOW_LENGTH));
    }

    public static long findEqual(byte[] bytes, int offset, byte value) {
        return offset <= bytes.length - WINDOW_LENGTH
                ? ByteVector.fromArray(SPECIES, bytes, offset).eq(value).toLong()
                : findInTail(bytes, offset, value, value);
    }

    /** Finds the bytes whose signed value is less than {@code bound}. */
    public static long findLess(byte[] bytes, int offset, byte bound) {
        return offset <= bytes.length - WINDOW_LENGTH
                ? ByteVector.fromArray(SPECIES, bytes, offset).lt(bound).toLong()
                : findInTail(bytes, offset, Byte.MIN_VALUE, bound - 1);
    }

    private static long findInTail(byte[] bytes, int offset, int min, int max) {
        long mask = 0;
        for (int index = bytes.length - 1; index >= offset; index--) {
            mask = (mask << 1) | (~((bytes[index] - min) | (max - bytes[index])) >>> 31);
        }
        return mask;
    }
}
