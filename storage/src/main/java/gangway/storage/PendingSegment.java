package gangway.storage;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A segment that is being written: to memory while it is small enough for the log, and then to a temporary file. Closing it
 * without a commit stores nothing. Not thread-safe.
 */
public final class PendingSegment implements AutoCloseable {
    /** Linux caches an aligned write of this size as one huge page, from which scans copy faster. See journal/scan-speed.md. */
    private static final int HUGE_PAGE_BYTES = 2 << 20;

    /** A file that starts with fewer bytes is likely to end before it fills a huge page. */
    private static final int MIN_BYTES_FOR_HUGE_PAGES = HUGE_PAGE_BYTES / 8;

    /** No query counts the write buffers, so all of them together take at most a 32nd of the heap. */
    private static final Semaphore WRITE_BUFFER_PERMITS =
            new Semaphore(Ints.saturatedCast(Runtime.getRuntime().maxMemory() / 32 / HUGE_PAGE_BYTES));

    private final SegmentStore store;
    private final SegmentId id;
    private final Path temporaryFile;
    private final int maxBufferedBytes;
    private byte[] bufferedBytes = new byte[0];
    private @Nullable FileOutputStream output;

    /** Writes to {@link #output}, and holds a permit. */
    private @Nullable OutputStream writeBuffer;

    PendingSegment(SegmentStore store, SegmentId id, Path temporaryFile, int maxBufferedBytes) {
        this.store = store;
        this.id = id;
        this.temporaryFile = temporaryFile;
        this.maxBufferedBytes = maxBufferedBytes;
    }

    /** Appends the next bytes from a {@link SegmentEncoder}, or from {@link SegmentStore#readBytes} on a peer. */
    public void appendBytes(byte[] bytes) throws IOException {
        if (output == null && bytes.length <= maxBufferedBytes - bufferedBytes.length) {
            bufferedBytes = Bytes.concat(bufferedBytes, bytes);
            return;
        }
        if (output == null) {
            output = new FileOutputStream(temporaryFile.toFile());
            if (bytes.length >= MIN_BYTES_FOR_HUGE_PAGES && WRITE_BUFFER_PERMITS.tryAcquire()) {
                writeBuffer = new BufferedOutputStream(output, HUGE_PAGE_BYTES);
            }
            requireNonNullElse(writeBuffer, output).write(bufferedBytes);
            bufferedBytes = new byte[0];
        }
        requireNonNullElse(writeBuffer, output).write(bytes);
    }

    public int getBufferedByteCount() {
        return bufferedBytes.length;
    }

    /**
     * Ends this segment and returns it for {@link SegmentStore#storeSegments}, if it is in memory and has at most {@code
     * maxBytes}. Otherwise returns null.
     */
    public @Nullable SmallSegment takeIfSmall(long maxBytes) {
        if (output != null || bufferedBytes.length > maxBytes) {
            return null;
        }
        SmallSegment segment = new SmallSegment(id, bufferedBytes);
        bufferedBytes = new byte[0];
        return segment;
    }

    /**
     * Makes the segment durable and readable, replacing any that has its id.
     *
     * @throws UnreadableSegmentException if the appended bytes are incomplete, damaged or of another segment
     */
    public void commit() throws IOException {
        if (output == null) {
            SegmentStore.verifyBytes(id, bufferedBytes);
            store.storeSegments(List.of(new SmallSegment(id, bufferedBytes)));
            return;
        }
        requireNonNullElse(writeBuffer, output).flush();
        releaseWriteBuffer();
        output.getFD().sync();
        output.close();
        store.verifyFile(id, temporaryFile);
        store.installSegment(id, temporaryFile);
    }

    @Override
    public void close() throws IOException {
        bufferedBytes = new byte[0];
        releaseWriteBuffer();
        if (output != null) {
            output.close();
            Files.deleteIfExists(temporaryFile);
        }
    }

    private void releaseWriteBuffer() {
        if (writeBuffer != null) {
            writeBuffer = null;
            WRITE_BUFFER_PERMITS.release();
        }
    }
}
