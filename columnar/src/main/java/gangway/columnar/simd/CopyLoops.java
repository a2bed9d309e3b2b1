package gangway.columnar.simd;

import static gangway.columnar.simd.Lanes.BYTES;

import jdk.incubator.vector.ByteVector;

/** Copies many short byte ranges. */
public final class CopyLoops {
    /** Both arrays must extend this far beyond their last range. */
    public static final int PADDING_BYTES = 192;

    private CopyLoops() {}

    /**
     * Copies row {@code rows[i]} of the source to row {@code i} of the target. If no row is long, each copy takes
     * {@code maxLength} bytes and the next overwrites the surplus, so that no branch depends on a length.
     */
    public static void gatherRanges(
            byte[] source,
            int[] sourceOffsets,
            int[] rows,
            int count,
            int maxLength,
            byte[] target,
            int[] targetOffsets) {
        int bound = maxLength > PADDING_BYTES ? 0 : Lanes.getLoopBound(count);
        int end = 0;
        for (int index = 0; index < count; index++) {
            int start = sourceOffsets[rows[index]];
            int length = sourceOffsets[rows[index] + 1] - start;
            if (index < bound) {
                for (int offset = 0; offset < PADDING_BYTES; offset += BYTES.length()) {
                    if (offset < maxLength) {
                        ByteVector.fromArray(BYTES, source, start + offset).intoArray(target, end + offset);
                    }
                }
            } else {
                System.arraycopy(source, start, target, end, length);
            }
            end += length;
            targetOffsets[index + 1] = end;
        }
    }
}
