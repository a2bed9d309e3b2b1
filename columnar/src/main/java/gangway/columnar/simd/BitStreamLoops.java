package gangway.columnar.simd;

import static gangway.columnar.simd.Lanes.BYTES;
import static gangway.columnar.simd.Lanes.INTS;
import static gangway.columnar.simd.Lanes.LONGS;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Unpacks consecutive little-endian fields of an even number of bits: one permutation moves each field's bytes into its
 * lane, and one shift aligns them. Each method unpacks a prefix of the {@code count} fields and returns its length.
 */
public final class BitStreamLoops {
    /** A source array must extend this far beyond its last field. */
    public static final int PADDING_BYTES = 64;

    // Each table has one vector for each bit width.
    private static final byte[] INT_BYTE_INDEXES = createByteIndexes(Integer.BYTES);
    private static final byte[] LONG_BYTE_INDEXES = createByteIndexes(Long.BYTES);
    private static final int[] INT_SHIFTS = new int[(Integer.SIZE + 1) * INTS.length()];
    private static final long[] LONG_SHIFTS = new long[(Long.SIZE + 1) * LONGS.length()];

    static {
        Arrays.setAll(INT_SHIFTS, index -> index / INTS.length() * (index % INTS.length()) % Byte.SIZE);
        Arrays.setAll(LONG_SHIFTS, index -> index / LONGS.length() * (index % LONGS.length()) % Byte.SIZE);
    }

    private BitStreamLoops() {}

    /** {@code bitWidth} is not 30, whose fields can span five bytes. */
    public static int unpackInts(byte[] source, int offset, int bitWidth, int count, int[] target) {
        int bound = Lanes.getLoopBound(count);
        int mask = (int) ((1L << bitWidth) - 1);
        if (bound == 0) {
            return 0;
        }
        IntVector shifts = IntVector.fromArray(INTS, INT_SHIFTS, bitWidth * INTS.length());
        for (int index = 0; index < bound; index += INTS.length()) {
            ByteVector.fromArray(BYTES, INT_BYTE_INDEXES, bitWidth * BYTES.length())
                    .selectFrom(ByteVector.fromArray(BYTES, source, offset + ((index * bitWidth) >>> 3)))
                    .reinterpretAsInts()
                    .lanewise(VectorOperators.LSHR, shifts)
                    .and(mask)
                    .intoArray(target, index);
        }
        return bound;
    }

    /** Adds {@code base} to each field. {@code bitWidth} is positive and not 62, whose fields can span nine bytes. */
    public static int unpackLongs(byte[] source, int offset, int bitWidth, int count, long base, long[] target) {
        int bound = Lanes.getLoopBound(count);
        long mask = -1L >>> -bitWidth;
        if (bound == 0) {
            return 0;
        }
        LongVector shifts = LongVector.fromArray(LONGS, LONG_SHIFTS, bitWidth * LONGS.length());
        for (int index = 0; index < bound; index += LONGS.length()) {
            ByteVector.fromArray(BYTES, LONG_BYTE_INDEXES, bitWidth * BYTES.length())
                    .selectFrom(ByteVector.fromArray(BYTES, source, offset + ((index * bitWidth) >>> 3)))
                    .reinterpretAsLongs()
                    .lanewise(VectorOperators.LSHR, shifts)
                    .and(mask)
                    .add(base)
                    .intoArray(target, index);
        }
        return bound;
    }

    private static byte[] createByteIndexes(int laneBytes) {
        byte[] indexes = new byte[(laneBytes * Byte.SIZE + 1) * BYTES.length()];
        for (int index = 0; index < indexes.length; index++) {
            int bitWidth = index / BYTES.length();
            int lane = index % BYTES.length() / laneBytes;
            indexes[index] = (byte) (lane * bitWidth / Byte.SIZE + index % laneBytes);
        }
        return indexes;
    }
}
