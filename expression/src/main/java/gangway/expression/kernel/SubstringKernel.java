package gangway.expression.kernel;

import gangway.columnar.Buffers;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.simd.CopyLoops;
import gangway.columnar.simd.TextLoops;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@code left}, {@code right} or {@code substring} with constant positions. In a batch of ASCII strings those are byte offsets, so
 * vectorized loops find all ranges before one loop copies them.
 */
public final class SubstringKernel implements Kernel {
    /** After a batch that is not ASCII, this many go to the fallback unchecked. */
    private static final int UNCHECKED_BATCH_COUNT = 15;

    private final int startIndex;
    private final int endIndex;
    private final Row row;
    private final Kernel fallback;
    private final KernelBuffers startBuffers = new KernelBuffers();
    private final KernelBuffers endBuffers = new KernelBuffers();
    private final KernelBuffers resultBuffers = new KernelBuffers();
    private byte[] bytes = {};
    private int remainingUncheckedCount;

    /** The indexes count from 0, or back from the end if negative. In no string may the start follow the end. */
    public SubstringKernel(int startIndex, int endIndex, Row row, Kernel fallback) {
        this.startIndex = startIndex;
        this.endIndex = endIndex;
        this.row = row;
        this.fallback = fallback;
    }

    @Override
    public Vector apply(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
        if (!(arguments[0] instanceof TextVector text) || !isAscii(text, rowCount)) {
            return fallback.apply(arguments, rowCount, nulls);
        }
        int[] starts = findOffsets(text.offsets(), startIndex, rowCount, startBuffers.getInts(rowCount));
        int[] ends = findOffsets(text.offsets(), endIndex, rowCount, endBuffers.getInts(rowCount));
        int byteCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            byteCount += ends[rowIndex] - starts[rowIndex];
        }
        row.reserveResults(byteCount);
        bytes = Buffers.ensureCapacity(bytes, byteCount + CopyLoops.PADDING_BYTES);
        int[] offsets = resultBuffers.getInts(rowCount + 1);
        CopyLoops.concatenateRanges(text.bytes(), starts, ends, rowCount, bytes, offsets);
        return new TextVector(bytes, offsets, nulls);
    }

    private boolean isAscii(TextVector text, int rowCount) {
        if (remainingUncheckedCount > 0) {
            remainingUncheckedCount--;
            return false;
        }
        boolean isAscii = TextLoops.isAscii(text.bytes(), text.offsets()[0], text.offsets()[rowCount]);
        remainingUncheckedCount = isAscii ? 0 : UNCHECKED_BATCH_COUNT;
        return isAscii;
    }

    private static int[] findOffsets(int[] offsets, int index, int rowCount, int[] results) {
        // A loop that reads two elements of one array is not vectorized.
        System.arraycopy(offsets, 1, results, 0, rowCount);
        for (int rowIndex = 0; index >= 0 && rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = offsets[rowIndex] + Math.min(results[rowIndex] - offsets[rowIndex], index);
        }
        for (int rowIndex = 0; index < 0 && rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = Math.max(offsets[rowIndex], results[rowIndex] + index);
        }
        return results;
    }
}
