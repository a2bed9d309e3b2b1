package gangway.expression.kernel;

import gangway.columnar.simd.ByteMasks;
import gangway.columnar.simd.TextLoops;
import gangway.expression.kernel.SliceKernel.Slicer;

/** The functions of {@link SliceKernel}. */
public final class Slicers {
    private Slicers() {}

    /**
     * Selects characters in a batch of ASCII strings, where an index is a byte offset. The indexes count from 0, or back from the end if
     * negative. In no string may the start follow the end.
     */
    public static Slicer createSubstring(int startIndex, int endIndex) {
        KernelBuffers buffers = new KernelBuffers();
        return (bytes, starts, ends, rowCount) -> {
            if (!TextLoops.isAscii(bytes, starts[0], ends[rowCount - 1])) {
                return false;
            }
            int[] newStarts = buffers.getInts(rowCount);
            findOffsets(starts, ends, startIndex, rowCount, newStarts);
            findOffsets(starts, ends, endIndex, rowCount, ends);
            System.arraycopy(newStarts, 0, starts, 0, rowCount);
            return true;
        };
    }

    /** Selects the part with the positive number {@code position} among those that an ASCII {@code delimiter} separates. */
    public static Slicer createPart(byte delimiter, int position) {
        return (bytes, starts, ends, rowCount) -> {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                int start = starts[rowIndex];
                int end = ends[rowIndex];
                ends[rowIndex] = findOccurrence(bytes, start, end, delimiter, position - 1);
                starts[rowIndex] = position == 1
                        ? start
                        : Math.min(findOccurrence(bytes, start, end, delimiter, position - 2) + 1, end);
            }
            return true;
        };
    }

    public static Slicer createTrim(boolean trimsStart, boolean trimsEnd) {
        return (bytes, starts, ends, rowCount) -> {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                while (trimsStart && starts[rowIndex] < ends[rowIndex] && bytes[starts[rowIndex]] == ' ') {
                    starts[rowIndex]++;
                }
                while (trimsEnd && starts[rowIndex] < ends[rowIndex] && bytes[ends[rowIndex] - 1] == ' ') {
                    ends[rowIndex]--;
                }
            }
            return true;
        };
    }

    /** Returns the offset of the occurrence of {@code value} that has {@code skippedCount} others before it, or {@code end}. */
    private static int findOccurrence(byte[] bytes, int start, int end, byte value, int skippedCount) {
        int remainingCount = skippedCount;
        for (int window = start; window < end; window += ByteMasks.WINDOW_LENGTH) {
            long matches = ByteMasks.findEqual(bytes, window, value);
            if (remainingCount < Long.bitCount(matches)) {
                return Math.min(window + Long.numberOfTrailingZeros(Long.expand(1L << remainingCount, matches)), end);
            }
            remainingCount -= Long.bitCount(matches);
        }
        return end;
    }

    private static void findOffsets(int[] starts, int[] ends, int index, int rowCount, int[] results) {
        if (index >= 0) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                results[rowIndex] = starts[rowIndex] + Math.min(ends[rowIndex] - starts[rowIndex], index);
            }
        } else {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                results[rowIndex] = Math.max(starts[rowIndex], ends[rowIndex] + index);
            }
        }
    }
}
