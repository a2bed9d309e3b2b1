package gangway.expression.kernel;

import gangway.columnar.Buffers;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.simd.CopyLoops;
import org.jspecify.annotations.Nullable;

/** Computes a function that returns one range of each string. It finds all ranges of a batch before one loop copies them. */
public final class SliceKernel implements Kernel {
    /** Narrows each range of {@code bytes}, which covers a whole string at first. Returns false to leave the batch to the fallback. */
    @FunctionalInterface
    public interface Slicer {
        boolean narrowRanges(byte[] bytes, int[] starts, int[] ends, int rowCount);
    }

    /** After a batch that the slicer has refused, this many go straight to the fallback. */
    private static final int SKIPPED_BATCH_COUNT = 15;

    private final Slicer slicer;
    private final Row row;
    private final Kernel fallback;
    private final KernelBuffers startBuffers = new KernelBuffers();
    private final KernelBuffers endBuffers = new KernelBuffers();
    private final KernelBuffers resultBuffers = new KernelBuffers();
    private byte[] bytes = {};
    private int remainingSkippedCount;

    public SliceKernel(Slicer slicer, Row row, Kernel fallback) {
        this.slicer = slicer;
        this.row = row;
        this.fallback = fallback;
    }

    @Override
    public Vector apply(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
        remainingSkippedCount = Math.max(remainingSkippedCount - 1, -1);
        if (!(arguments[0] instanceof TextVector text) || rowCount == 0 || remainingSkippedCount >= 0) {
            return fallback.apply(arguments, rowCount, nulls);
        }
        int[] starts = startBuffers.getInts(rowCount);
        int[] ends = endBuffers.getInts(rowCount);
        System.arraycopy(text.offsets(), 0, starts, 0, rowCount);
        System.arraycopy(text.offsets(), 1, ends, 0, rowCount);
        if (!slicer.narrowRanges(text.bytes(), starts, ends, rowCount)) {
            remainingSkippedCount = SKIPPED_BATCH_COUNT;
            return fallback.apply(arguments, rowCount, nulls);
        }
        int byteCount = sumLengths(starts, ends, rowCount);
        if (byteCount == text.offsets()[rowCount] - text.offsets()[0]) {
            return text.withNulls(nulls);
        }
        row.reserveResults(byteCount);
        bytes = Buffers.ensureCapacity(bytes, byteCount + CopyLoops.PADDING_BYTES);
        int[] offsets = resultBuffers.getInts(rowCount + 1);
        CopyLoops.concatenateRanges(text.bytes(), starts, ends, rowCount, bytes, offsets);
        return new TextVector(bytes, offsets, nulls);
    }

    private static int sumLengths(int[] starts, int[] ends, int rowCount) {
        int byteCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            byteCount += ends[rowIndex] - starts[rowIndex];
        }
        return byteCount;
    }
}
