package gangway.worker.exchange;

import static com.google.common.base.Preconditions.checkState;

import com.github.luben.zstd.Zstd;
import gangway.columnar.Buffers;
import gangway.columnar.PageEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Compresses the pages that a driver sends to other hosts, while that shrinks them. Pages of text do shrink, and pages of bit-packed
 * integers do not. Not thread-safe. See journal/page-compression.md.
 *
 * <pre>
 * compressed page = -2:i32 pageLength:i32 zstdFrame
 * </pre>
 */
final class PageCompressor {
    /** An uncompressed page starts with its row count, which is not negative. */
    private static final int MARKER = -2;

    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int LEVEL = 1;

    /** A smaller page fits in one packet. */
    private static final int MIN_PAGE_BYTES = 1 << 10;

    private static final double MAX_SIZE_RATIO = 0.7;
    private static final int MAX_SKIPPED_PAGE_COUNT = 64;

    private byte[] buffer = {};
    private int skippedPageCount;
    private int remainingSkipCount;

    /** Returns {@code page}, or a compressed copy. After each page that shrinks little, it tries twice as rarely. */
    byte[] compressPage(byte[] page) {
        if (page.length < MIN_PAGE_BYTES || page.length > PageEncoder.MAX_PAGE_BYTES || --remainingSkipCount >= 0) {
            return page;
        }
        int maxLength = Math.toIntExact(Zstd.compressBound(page.length));
        buffer = Buffers.ensureCapacity(buffer, HEADER_BYTES + maxLength);
        int length = HEADER_BYTES
                + Math.toIntExact(Zstd.compressByteArray(buffer, HEADER_BYTES, maxLength, page, 0, page.length, LEVEL));
        boolean isSmaller = length <= MAX_SIZE_RATIO * page.length;
        skippedPageCount = isSmaller ? 0 : Math.min(MAX_SKIPPED_PAGE_COUNT, 2 * skippedPageCount + 1);
        remainingSkipCount = skippedPageCount;
        if (!isSmaller) {
            return page;
        }
        wrapHeader(buffer).putInt(MARKER).putInt(page.length);
        return Arrays.copyOf(buffer, length);
    }

    /** Reverses {@link #compressPage}. */
    static byte[] decompressPage(byte[] received) {
        ByteBuffer header = wrapHeader(received);
        if (header.getInt() != MARKER) {
            return received;
        }
        byte[] page = new byte[header.getInt()];
        long length =
                Zstd.decompressByteArray(page, 0, page.length, received, HEADER_BYTES, received.length - HEADER_BYTES);
        checkState(length == page.length, "a compressed page of %s bytes gave %s bytes", page.length, length);
        return page;
    }

    private static ByteBuffer wrapHeader(byte[] page) {
        return ByteBuffer.wrap(page).order(ByteOrder.LITTLE_ENDIAN);
    }
}
