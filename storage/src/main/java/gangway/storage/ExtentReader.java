package gangway.storage;

import static gangway.storage.Extent.PAGE_BYTES;

import gangway.columnar.Buffers;
import gangway.columnar.ByteWords;
import gangway.columnar.LargeValues;
import gangway.columnar.simd.BitStreamLoops;
import gangway.columnar.simd.CopyLoops;
import org.jspecify.annotations.Nullable;

/** Copies and verifies parts of data extents, and keeps the latest one. Not thread-safe. */
final class ExtentReader {
    /** A copy waits for memory before it reaches its full rate, so consecutive blocks are copied together. */
    private static final int MAX_READ_AHEAD_BYTES = 32_000;

    private static final int MAX_READ_AHEAD_BLOCK_COUNT = 16;

    /** A read of one value takes about as long as a sequential read of this many bytes. */
    private static final int SINGLE_READ_COST_BYTES = 3 * PAGE_BYTES;

    private byte[] bytes = {};
    private byte[] pageChecksums = {};
    private @Nullable Extent loadedExtent;
    private int loadedStart;
    private int loadedEnd;

    /** Null unless {@link #bytes} holds this file's unverified bytes from {@link #windowStart} up to {@link #windowEnd}. */
    private @Nullable SegmentFile windowFile;

    private long windowStart;
    private long windowEnd;

    byte[] getBytes() {
        return bytes;
    }

    /** Returns whether loading {@code valueCount} values one by one is faster than loading the {@code byteCount} bytes that hold them. */
    @SuppressWarnings("ReferenceEquality")
    boolean prefersSingleReads(RowGroup rowGroup, Extent extent, int valueCount, int byteCount) {
        boolean isLoaded = extent == loadedExtent && loadedStart <= 0 && loadedEnd == extent.length();
        return (long) valueCount * SINGLE_READ_COST_BYTES < byteCount && rowGroup.hasPageChecksums() && !isLoaded;
    }

    /** Loads the bytes of {@code extent} from {@code start} up to {@code end}, and returns their offset in {@link #getBytes}. */
    @SuppressWarnings("ReferenceEquality") // Equal records may describe extents of different files.
    int loadRange(RowGroup rowGroup, Extent extent, int start, int end) {
        if (extent != loadedExtent || start < loadedStart || end > loadedEnd) {
            loadedExtent = null;
            windowFile = null;
            if (rowGroup.hasPageChecksums() && end - start + PAGE_BYTES < extent.length()) {
                loadPages(rowGroup.getFile(), extent, start / PAGE_BYTES, Math.ceilDiv(end, PAGE_BYTES));
            } else {
                bytes = rowGroup.getFile().readExtent(extent, reserveBytes(extent.length()));
                loadedStart = 0;
                loadedEnd = extent.length();
            }
            loadedExtent = extent;
        }
        return start - loadedStart;
    }

    /** Like {@link #loadRange} for all of {@code extent}. It reads ahead if the previous call read the preceding block. */
    @SuppressWarnings("ReferenceEquality")
    int loadBlock(SegmentFile file, Extent extent) {
        if (extent.length() == 0) {
            bytes = reserveBytes(0);
            return 0;
        }
        if (file != windowFile || extent.offset() < windowStart || extent.offset() + extent.length() > windowEnd) {
            long length = extent.length();
            if (file == windowFile && extent.offset() > windowStart && extent.offset() < windowEnd + PAGE_BYTES) {
                long readAheadBytes = Math.min(MAX_READ_AHEAD_BYTES, length * MAX_READ_AHEAD_BLOCK_COUNT);
                length = Math.max(length, Math.min(readAheadBytes, file.getByteCount() - extent.offset()));
            }
            windowFile = null;
            loadedExtent = null;
            bytes = reserveBytes((int) length);
            file.copyUnverified(extent.offset(), bytes, (int) length);
            windowFile = file;
            windowStart = extent.offset();
            windowEnd = windowStart + length;
        }
        int offset = (int) (extent.offset() - windowStart);
        if (extent != loadedExtent) {
            file.verifyExtent(extent, bytes, offset);
            loadedExtent = extent;
            loadedStart = -offset;
            loadedEnd = extent.length();
        }
        return offset;
    }

    /** Like {@link #loadRange}, but moves the bytes to offset 0. */
    void loadRangeAtZero(RowGroup rowGroup, Extent extent, int start, int end) {
        int offset = loadRange(rowGroup, extent, start, end);
        if (offset > 0) {
            System.arraycopy(bytes, offset, bytes, 0, loadedEnd - start);
            loadedStart = start;
        }
    }

    /** Verifies the checksum of the extent, and those of its pages. */
    void verifyExtent(RowGroup rowGroup, Extent extent) {
        loadRange(rowGroup, extent, 0, extent.length());
        if (rowGroup.hasPageChecksums()) {
            verifyPages(rowGroup.getFile(), extent, 0, extent.getPageCount());
        }
    }

    private byte[] reserveBytes(int length) {
        LargeValues.announceSize(length);
        return Buffers.ensureCapacity(bytes, length + Math.max(BitStreamLoops.PADDING_BYTES, CopyLoops.PADDING_BYTES));
    }

    private void loadPages(SegmentFile file, Extent extent, int startPage, int endPage) {
        loadedStart = startPage * PAGE_BYTES;
        loadedEnd = (int) Math.min((long) endPage * PAGE_BYTES, extent.length());
        bytes = reserveBytes(loadedEnd - loadedStart);
        file.copyUnverified(extent.offset() + loadedStart, bytes, loadedEnd - loadedStart);
        verifyPages(file, extent, startPage, endPage);
    }

    private void verifyPages(SegmentFile file, Extent extent, int startPage, int endPage) {
        int byteCount = (endPage - startPage) * Integer.BYTES;
        pageChecksums = Buffers.ensureCapacity(pageChecksums, byteCount + Integer.BYTES);
        file.copyUnverified(
                extent.offset() + extent.length() + (long) startPage * Integer.BYTES, pageChecksums, byteCount);
        for (int index = 0; index < endPage - startPage; index++) {
            if (extent.computePageChecksum(startPage + index, bytes, index * PAGE_BYTES)
                    != (int) ByteWords.readWord(pageChecksums, index * Integer.BYTES)) {
                throw file.createException(
                        "checksum mismatch at offset " + (extent.offset() + (long) (startPage + index) * PAGE_BYTES),
                        null);
            }
        }
    }
}
