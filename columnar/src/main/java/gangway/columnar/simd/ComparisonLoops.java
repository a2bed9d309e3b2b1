package gangway.columnar.simd;

import static gangway.columnar.simd.Lanes.BYTES;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;

/** Compares many short strings without a branch on their length. */
public final class ComparisonLoops {
    private static final int SHORT_RANGE_BYTES = 64;

    private ComparisonLoops() {}

    /** Writes for each of the first {@code count} {@code rows} a number whose sign is its order relative to {@code bound}. */
    public static void compareRows(byte[] bytes, int[] offsets, int[] rows, int count, byte[] bound, long[] orders) {
        byte[] padded = Arrays.copyOf(bound, SHORT_RANGE_BYTES);
        int lastStart = Lanes.getLoopBound(count) == 0 ? -1 : bytes.length - BYTES.length();
        for (int index = 0; index < count; index++) {
            int start = offsets[rows[index]];
            int end = offsets[rows[index] + 1];
            int mismatch = start > lastStart
                    ? Long.SIZE
                    : Long.numberOfTrailingZeros(ByteVector.fromArray(BYTES, bytes, start)
                            .compare(VectorOperators.NE, ByteVector.fromArray(BYTES, padded, 0))
                            .toLong());
            orders[index] = mismatch < Math.min(Long.SIZE, Math.min(end - start, bound.length))
                    ? Byte.compareUnsigned(bytes[start + mismatch], padded[mismatch])
                    : Arrays.compareUnsigned(bytes, start, end, bound, 0, bound.length);
        }
    }

    /**
     * Returns the first position of {@code indexes} from {@code start} that selects different rows from {@code leftRows}
     * and {@code rightRows}, or {@code end}.
     */
    public static int findDifferentRow(
            byte[] left,
            int[] leftOffsets,
            int[] leftRows,
            byte[] right,
            int[] rightOffsets,
            long[] rightRows,
            int[] indexes,
            int start,
            int end) {
        int maxLength = Lanes.getLoopBound(SHORT_RANGE_BYTES);
        for (int position = start; position < end; position++) {
            int index = indexes[position];
            int rightRow = (int) rightRows[index];
            int leftStart = leftOffsets[leftRows[index]];
            int rightStart = rightOffsets[rightRow];
            int length = leftOffsets[leftRows[index] + 1] - leftStart;
            if (length != rightOffsets[rightRow + 1] - rightStart) {
                return position;
            }
            if (length < maxLength
                    && leftStart <= left.length - SHORT_RANGE_BYTES
                    && rightStart <= right.length - SHORT_RANGE_BYTES) {
                long differences = 0;
                for (int part = 0; part < SHORT_RANGE_BYTES; part += BYTES.length()) {
                    differences |= ByteVector.fromArray(BYTES, left, leftStart + part)
                                    .compare(VectorOperators.NE, ByteVector.fromArray(BYTES, right, rightStart + part))
                                    .toLong()
                            << part;
                }
                if (Long.numberOfTrailingZeros(differences) < length) {
                    return position;
                }
            } else if (!Arrays.equals(left, leftStart, leftStart + length, right, rightStart, rightStart + length)) {
                return position;
            }
        }
        return end;
    }
}
