package gangway.columnar.simd;

import static gangway.columnar.simd.Lanes.BYTES;

import jdk.incubator.vector.ByteVector;

/** Copies many short byte ranges. */
public final class CopyLoops {
    /** Both arrays must extend this far beyond their last range. */
    public static final int PADDING_BYTES = 192;

    private static final int SHORT_RANGE_BYTES = 64;

    private CopyLoops() {}

    /** Like {@link System#arraycopy}, but may also overwrite the bytes of {@code target} that follow the range. */
    public static void appendRange(byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        if (isShortRange(source, sourceOffset, target, targetOffset, length)) {
            copyShortRange(source, sourceOffset, target, targetOffset);
        } else {
            System.arraycopy(source, sourceOffset, target, targetOffset, length);
        }
    }

    /**
     * Appends the source rows that {@code rows} lists from {@code offset} to a target of {@code targetRow} rows. The
     * bytes after them may change.
     */
    public static void appendRows(
            byte[] source,
            int[] sourceOffsets,
            int[] rows,
            int offset,
            int count,
            byte[] target,
            int[] targetOffsets,
            int targetRow) {
        int end = targetOffsets[targetRow];
        for (int index = 0; index < count; index++) {
            int row = rows[offset + index];
            int start = sourceOffsets[row];
            int length = sourceOffsets[row + 1] - start;
            appendRange(source, start, target, end, length);
            end += length;
            targetOffsets[targetRow + index + 1] = end;
        }
    }

    private static boolean isShortRange(byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        return length < Lanes.getLoopBound(SHORT_RANGE_BYTES)
                && sourceOffset <= source.length - SHORT_RANGE_BYTES
                && targetOffset <= target.length - SHORT_RANGE_BYTES;
    }

    private static void copyShortRange(byte[] source, int sourceOffset, byte[] target, int targetOffset) {
        for (int offset = 0; offset < SHORT_RANGE_BYTES; offset += BYTES.length()) {
            ByteVector.fromArray(BYTES, source, sourceOffset + offset).intoArray(target, targetOffset + offset);
        }
    }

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
