package gangway.columnar.simd;

import static gangway.columnar.simd.Lanes.BYTES;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Compares the first bytes of many strings, and leaves the undecided rows to the caller. The loops have no branch for rare
 * cases: the first such case would discard the compiled code, without which vector operations are very slow. Each has its own
 * vector comparison, because the JIT compiler might not inline a shared method.
 */
public final class ComparisonLoops {
    /** A row is decided only if its array has this many bytes from the row's start. */
    public static final int PREFIX_BYTES = 64;

    private ComparisonLoops() {}

    /**
     * Removes from the first {@code count} {@code indexes} most of those that select equal rows from {@code leftRows} and
     * {@code rightRows}, and no others. Returns the remaining count.
     */
    public static int removeEqualRows(
            byte[] left,
            int[] leftOffsets,
            int[] leftRows,
            byte[] right,
            int[] rightOffsets,
            long[] rightRows,
            int[] indexes,
            int count) {
        int bound = countVectorRows(Math.min(left.length, right.length), count);
        int keptCount = 0;
        for (int position = 0; position < bound; position++) {
            int index = indexes[position];
            int rightRow = (int) rightRows[index];
            int leftStart = Math.min(leftOffsets[leftRows[index]], left.length - PREFIX_BYTES);
            int rightStart = Math.min(rightOffsets[rightRow], right.length - PREFIX_BYTES);
            int length = leftOffsets[leftRows[index] + 1] - leftOffsets[leftRows[index]];
            long differences = 0;
            for (int part = 0; part < PREFIX_BYTES; part += BYTES.length()) {
                differences |= ByteVector.fromArray(BYTES, left, leftStart + part)
                                .compare(VectorOperators.NE, ByteVector.fromArray(BYTES, right, rightStart + part))
                                .toLong()
                        << part;
            }
            int rangeDifference = (length ^ (rightOffsets[rightRow + 1] - rightStart))
                    | (leftStart ^ leftOffsets[leftRows[index]])
                    | (rightStart ^ rightOffsets[rightRow]);
            indexes[keptCount] = index;
            keptCount += (-rangeDifference | (Long.numberOfTrailingZeros(differences) - length)) >>> 31;
        }
        return keptCount + count - bound;
    }

    /**
     * Writes for each of the first {@code count} {@code rows} a number whose sign is its order relative to {@code limit},
     * or 0 if that is undecided.
     */
    public static void compareRows(byte[] bytes, int[] offsets, int[] rows, int count, byte[] limit, long[] orders) {
        byte[] padded = Arrays.copyOf(limit, PREFIX_BYTES);
        int bound = countVectorRows(bytes.length, count);
        for (int index = 0; index < bound; index++) {
            int start = Math.min(offsets[rows[index]], bytes.length - PREFIX_BYTES);
            int length = Math.min(offsets[rows[index] + 1] - start, limit.length);
            long differences = Long.MIN_VALUE;
            for (int part = 0; part < PREFIX_BYTES; part += BYTES.length()) {
                differences |= ByteVector.fromArray(BYTES, bytes, start + part)
                                .compare(VectorOperators.NE, ByteVector.fromArray(BYTES, padded, part))
                                .toLong()
                        << part;
            }
            int mismatch = Long.numberOfTrailingZeros(differences);
            int decidedMask = ((mismatch - length) & (offsets[rows[index]] - start - 1)) >> 31;
            orders[index] = ((bytes[start + mismatch] & 0xFFL) - (padded[mismatch] & 0xFF)) & decidedMask;
        }
        Arrays.fill(orders, bound, count, 0);
    }

    /**
     * Removes from the first {@code count} {@code indexes} most of those whose left string is not greater than their right one, or
     * not less if {@code sign} is -1, and no others. Returns the remaining count.
     *
     * @param leftRanges by position in {@code indexes}, a string's offset in the upper half and its length in the lower
     */
    public static int retainGreaterRanges(
            byte[] left, long[] leftRanges, byte[] right, long[] rightRanges, int sign, int[] indexes, int count) {
        int bound = countVectorRows(Math.min(left.length, right.length), count);
        int keptCount = 0;
        for (int position = 0; position < bound; position++) {
            int leftOffset = (int) (leftRanges[position] >>> Integer.SIZE);
            int rightOffset = (int) (rightRanges[position] >>> Integer.SIZE);
            int leftStart = Math.min(leftOffset, left.length - PREFIX_BYTES);
            int rightStart = Math.min(rightOffset, right.length - PREFIX_BYTES);
            int length = Math.min((int) leftRanges[position], (int) rightRanges[position]);
            long differences = Long.MIN_VALUE;
            for (int part = 0; part < PREFIX_BYTES; part += BYTES.length()) {
                differences |= ByteVector.fromArray(BYTES, left, leftStart + part)
                                .compare(VectorOperators.NE, ByteVector.fromArray(BYTES, right, rightStart + part))
                                .toLong()
                        << part;
            }
            int mismatch = Long.numberOfTrailingZeros(differences);
            int byteMask = (mismatch - length) >> 31;
            int byteOrder = (left[leftStart + mismatch] & 0xFF) - (right[rightStart + mismatch] & 0xFF);
            int order =
                    (byteOrder & byteMask) | (((int) leftRanges[position] - (int) rightRanges[position]) & ~byteMask);
            int undecided =
                    (leftStart - leftOffset) | (rightStart - rightOffset) | (byteMask & (PREFIX_BYTES - 2 - mismatch));
            indexes[keptCount] = indexes[position];
            keptCount += (undecided | (-sign * order)) >>> 31;
        }
        return keptCount + count - bound;
    }

    /** Returns {@code count}, or 0 if the array or the processor's vectors are too short. */
    private static int countVectorRows(int arrayLength, int count) {
        return count & ((PREFIX_BYTES - 1 - Lanes.getLoopBound(arrayLength)) >> 31);
    }
}
