package gangway.columnar.simd;

import static gangway.columnar.simd.Lanes.BYTES;

import jdk.incubator.vector.ByteVector;

/** Copies many short byte ranges. */
public final class CopyLoops {
    /** Both arrays must extend this far beyond their last range. */
    public static final int PADDING_BYTES = 192;

    /** A shorter range is copied as if it had this length. */
    public static final int SHORT_RANGE_BYTES = 64;

    private CopyLoops() {}

    /**
     * Copies row {@code rows[i]} of the source to the offset {@code targetOffsets[i]} of the target, for each {@code i} from
     * {@code start} up to {@code end}. Up to {@link #SHORT_RANGE_BYTES} bytes after each copy may change.
     */
    public static void scatterRows(
            byte[] source, int[] sourceOffsets, int[] rows, int start, int end, byte[] target, int[] targetOffsets) {
        int maxLength = Lanes.getLoopBound(SHORT_RANGE_BYTES);
        for (int index = start; index < end; index++) {
            int offset = sourceOffsets[rows[index]];
            int length = sourceOffsets[rows[index] + 1] - offset;
            if (((maxLength - 1 - length) | (source.length - SHORT_RANGE_BYTES - offset)) >= 0) {
                for (int part = 0; part < SHORT_RANGE_BYTES; part += BYTES.length()) {
                    ByteVector.fromArray(BYTES, source, offset + part).intoArray(target, targetOffsets[index] + part);
                }
            } else {
                System.arraycopy(source, offset, target, targetOffsets[index], length);
            }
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
        int maxLength = Lanes.getLoopBound(SHORT_RANGE_BYTES);
        int end = targetOffsets[targetRow];
        for (int index = 0; index < count; index++) {
            int row = rows[offset + index];
            int start = sourceOffsets[row];
            int length = sourceOffsets[row + 1] - start;
            // The JIT does not inline a method with vector operations that it has already compiled, and a call costs
            // more than the copy.
            if (((maxLength - 1 - length)
                            | (source.length - SHORT_RANGE_BYTES - start)
                            | (target.length - SHORT_RANGE_BYTES - end))
                    >= 0) {
                for (int part = 0; part < SHORT_RANGE_BYTES; part += BYTES.length()) {
                    ByteVector.fromArray(BYTES, source, start + part).intoArray(target, end + part);
                }
            } else {
                System.arraycopy(source, start, target, end, length);
            }
            end += length;
            targetOffsets[targetRow + index + 1] = end;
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

    /** Copies the bytes from {@code starts[i]} up to {@code ends[i]} to row {@code i} of a target that has {@link #PADDING_BYTES} to spare. */
    public static void concatenateRanges(
            byte[] source, int[] starts, int[] ends, int count, byte[] target, int[] targetOffsets) {
        int maxLength = Lanes.getLoopBound(BYTES.length());
        int end = 0;
        for (int index = 0; index < count; index++) {
            int start = starts[index];
            int length = ends[index] - start;
            if (length < maxLength && start <= source.length - BYTES.length()) {
                ByteVector.fromArray(BYTES, source, start).intoArray(target, end);
            } else {
                System.arraycopy(source, start, target, end, length);
            }
            end += length;
            targetOffsets[index + 1] = end;
        }
    }
}
