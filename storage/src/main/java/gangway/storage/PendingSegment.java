package gangway.storage;

import com.google.common.primitives.Bytes;
import gangway.columnar.DiskFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A segment that is being written: to memory while it is small enough for the log, and then to a temporary file. Closing it
 * without a commit stores nothing. The file is open only during a call, because a write can fill thousands of shards. Not thread-safe,
 * except for {@link #readBytes}.
 */
public final class PendingSegment implements AutoCloseable {
    private final SegmentStore store;
    private final SegmentId id;
    private final Path temporaryFile;
    private final int maxBufferedBytes;
    private volatile byte[] bufferedBytes = new byte[0];
    private boolean hasFile;

    PendingSegment(SegmentStore store, SegmentId id, Path temporaryFile, int maxBufferedBytes) {
        this.store = store;
        this.id = id;
        this.temporaryFile = temporaryFile;
        this.maxBufferedBytes = maxBufferedBytes;
    }

    /** Appends the next bytes from a {@link SegmentEncoder}, or from {@link SegmentStore#readBytes} on a peer. */
    public void appendBytes(byte[] bytes) throws IOException {
        if (!hasFile && bytes.length <= maxBufferedBytes - bufferedBytes.length) {
            bufferedBytes = Bytes.concat(bufferedBytes, bytes);
            return;
        }
        try (FileOutputStream output = new FileOutputStream(temporaryFile.toFile(), /* append= */ hasFile)) {
            hasFile = true;
            output.write(bufferedBytes);
            bufferedBytes = new byte[0];
            output.write(bytes);
        } catch (IOException exception) {
            store.getDiskSpace().recordWriteFailure();
            throw exception;
        }
    }

    public int getBufferedByteCount() {
        return bufferedBytes.length;
    }

    /**
     * Ends this segment and returns it for {@link SegmentStore#storeSegments}, if it is in memory and has at most {@code
     * maxBytes}. Otherwise returns null.
     */
    public @Nullable SmallSegment takeIfSmall(long maxBytes) {
        if (hasFile || bufferedBytes.length > maxBytes) {
            return null;
        }
        SmallSegment segment = new SmallSegment(id, bufferedBytes);
        bufferedBytes = new byte[0];
        return segment;
    }

    /**
     * Like {@link SegmentStore#readBytes}, for a segment that has all of its bytes but may not be durable. It may run during
     * {@link #commit} and {@link #close}, and returns null if they have moved or deleted the bytes.
     */
    public byte @Nullable [] readBytes(long offset, int maxLength) {
        if (!hasFile) {
            byte[] bytes = bufferedBytes;
            return offset >= bytes.length
                    ? null
                    : Arrays.copyOfRange(bytes, (int) offset, (int) Math.min(bytes.length, offset + maxLength));
        }
        try (RandomAccessFile file = new RandomAccessFile(temporaryFile.toFile(), "r")) {
            byte[] bytes = new byte[Math.clamp(file.length() - offset, 0, maxLength)];
            file.seek(offset);
            file.readFully(bytes);
            return bytes;
        } catch (IOException _) {
            return null;
        }
    }

    /**
     * Makes the segment durable and readable, replacing any that has its id.
     *
     * @throws UnreadableSegmentException if the appended bytes are incomplete, damaged or of another segment
     */
    public void commit() throws IOException {
        if (!hasFile) {
            SegmentStore.verifyBytes(id, bufferedBytes);
            store.storeSegments(List.of(new SmallSegment(id, bufferedBytes)));
            return;
        }
        DiskFiles.syncPath(temporaryFile);
        store.verifyFile(id, temporaryFile);
        store.installSegment(id, temporaryFile);
    }

    @Override
    public void close() throws IOException {
        bufferedBytes = new byte[0];
        if (hasFile) {
            Files.deleteIfExists(temporaryFile);
        }
    }
}
