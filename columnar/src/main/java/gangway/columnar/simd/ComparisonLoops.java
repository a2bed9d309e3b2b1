package gangway.columnar.simd;

import static gangway.columnar.simd.Lanes.BYTES;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;

/** Compares short byte ranges without a branch on their length. */
public final class ComparisonLoops {
    private ComparisonLoops() {}

    public static boolean areRangesEqual(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
        return fitsOneVector(left, leftOffset, right, rightOffset, length)
                ? findMismatch(left, leftOffset, right, rightOffset) >= length
                : Arrays.equals(left, leftOffset, leftOffset + length, right, rightOffset, rightOffset + length);
    }

    /** Compares like {@link Arrays#compareUnsigned(byte[], byte[])}. */
    public static int compareRanges(
            byte[] left, int leftOffset, int leftLength, byte[] right, int rightOffset, int rightLength) {
        int length = Math.min(leftLength, rightLength);
        int mismatch = fitsOneVector(left, leftOffset, right, rightOffset, 0)
                ? Math.min(length, findMismatch(left, leftOffset, right, rightOffset))
                : Long.SIZE;
        if (mismatch >= BYTES.length()) {
            return Arrays.compareUnsigned(
                    left, leftOffset, leftOffset + leftLength, right, rightOffset, rightOffset + rightLength);
        }
        return mismatch == length
                ? leftLength - rightLength
                : Byte.compareUnsigned(left[leftOffset + mismatch], right[rightOffset + mismatch]);
    }

    private static boolean fitsOneVector(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
        return length < Lanes.getLoopBound(BYTES.length())
                && leftOffset <= left.length - BYTES.length()
                && rightOffset <= right.length - BYTES.length();
    }

    private static int findMismatch(byte[] left, int leftOffset, byte[] right, int rightOffset) {
        return Long.numberOfTrailingZeros(ByteVector.fromArray(BYTES, left, leftOffset)
                .compare(VectorOperators.NE, ByteVector.fromArray(BYTES, right, rightOffset))
                .toLong());
    }
}
