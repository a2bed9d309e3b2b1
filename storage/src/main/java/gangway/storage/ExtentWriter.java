package gangway.storage;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;

/** Lays out a segment's extents one after another, and emits the bytes in pieces of bounded size. */
final class ExtentWriter {
    private static final int PIECE_BYTES = 256 * 1024;

    interface MetadataSerializer {
        void writeTo(DataOutput output) throws IOException;
    }

    private final Consumer<byte[]> output;
    private byte[] piece = {};
    private int pieceLength;
    private long byteCount;

    ExtentWriter(Consumer<byte[]> output) {
        this.output = output;
    }

    /** Writes a data extent and the checksums of its pages. */
    Extent writeBytes(byte[] bytes, int offset, int length) {
        Extent extent = writeExtent(bytes, offset, length);
        byte[] checksums = new byte[extent.getPageCount() * Integer.BYTES];
        ByteBuffer view = ByteBuffer.wrap(checksums).order(ByteOrder.LITTLE_ENDIAN);
        for (int pageIndex = 0; pageIndex < extent.getPageCount(); pageIndex++) {
            view.putInt(extent.computePageChecksum(pageIndex, bytes, offset + pageIndex * Extent.PAGE_BYTES));
        }
        writeExtent(checksums, 0, checksums.length);
        return extent;
    }

    private Extent writeExtent(byte[] bytes, int offset, int length) {
        Extent extent = new Extent(byteCount, length, Extent.computeChecksum(bytes, offset, length));
        for (int writtenLength = 0; writtenLength < length; ) {
            int partLength = Math.min(length - writtenLength, PIECE_BYTES - pieceLength);
            if (piece.length < pieceLength + partLength) {
                // Only a large segment gets whole pieces at once.
                piece = Arrays.copyOf(piece, (int) Math.min(PIECE_BYTES, 2 * (byteCount + length)));
            }
            System.arraycopy(bytes, offset + writtenLength, piece, pieceLength, partLength);
            pieceLength += partLength;
            writtenLength += partLength;
            if (pieceLength == PIECE_BYTES) {
                flush();
            }
        }
        byteCount += length;
        return extent;
    }

    Extent writeMetadata(MetadataSerializer serializer) {
        ByteArrayDataOutput metadata = ByteStreams.newDataOutput();
        try {
            serializer.writeTo(metadata);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        byte[] bytes = metadata.toByteArray();
        return writeExtent(bytes, 0, bytes.length);
    }

    void flush() {
        if (pieceLength > 0) {
            output.accept(pieceLength == piece.length ? piece : Arrays.copyOf(piece, pieceLength));
            piece = new byte[0];
            pieceLength = 0;
        }
    }

    int getRetainedBytes() {
        return piece.length;
    }

    long getByteCount() {
        return byteCount;
    }
}
