package gangway.storage;

import com.google.common.io.ByteStreams;
import gangway.columnar.Buffers;
import java.io.DataInput;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a segment. The file is memory-mapped if a permit is free, and otherwise opened for each read. Every
 * failure is an {@link UnreadableSegmentException}. Thread-safe.
 */
final class SegmentFile implements AutoCloseable {
    interface MetadataParser<T> {
        T readFrom(DataInput input) throws IOException;
    }

    private final SegmentId id;
    private final Arena arena = Arena.ofShared();
    private final Path path;
    private final Semaphore mappingPermits;
    private final long byteCount;
    private final @Nullable MemorySegment mapping;

    SegmentFile(SegmentId id, Path path, Semaphore mappingPermits) {
        this.id = id;
        this.path = path;
        this.mappingPermits = mappingPermits;
        try (FileChannel channel = FileChannel.open(path)) {
            byteCount = channel.size();
            mapping = mappingPermits.tryAcquire() ? mapFile(channel) : null;
        } catch (NoSuchFileException exception) {
            throw new UnreadableSegmentException(id, "its file is missing", exception);
        } catch (IOException exception) {
            throw new UnreadableSegmentException(id, exception.toString(), exception);
        }
    }

    SegmentId getId() {
        return id;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Copies and verifies {@code extent}, and returns {@code buffer} or, if that is too small, a larger array. */
    byte[] readExtent(Extent extent, byte[] buffer) {
        checkBounds(extent.offset(), extent.length());
        byte[] target = Buffers.ensureCapacity(buffer, extent.length());
        copyBytes(extent.offset(), target, extent.length());
        if (Extent.computeChecksum(target, 0, extent.length()) != extent.checksum()) {
            throw createException("checksum mismatch at offset " + extent.offset(), null);
        }
        return target;
    }

    <T> T readMetadata(Extent extent, MetadataParser<T> parser) {
        return parseMetadata(readExtent(extent, new byte[0]), parser);
    }

    <T> T parseMetadata(byte[] bytes, MetadataParser<T> parser) {
        try {
            return parser.readFrom(ByteStreams.newDataInput(bytes));
        } catch (IOException exception) {
            throw createException(String.valueOf(exception.getMessage()), exception);
        }
    }

    byte[] readUnverified(long offset, int length) {
        checkBounds(offset, length);
        byte[] bytes = new byte[length];
        copyBytes(offset, bytes, length);
        return bytes;
    }

    void copyUnverified(long offset, byte[] target, int length) {
        checkBounds(offset, length);
        copyBytes(offset, target, length);
    }

    UnreadableSegmentException createException(String reason, @Nullable Throwable cause) {
        return new UnreadableSegmentException(id, reason, cause);
    }

    @Override
    public void close() {
        if (mapping != null) {
            arena.close();
            mappingPermits.release();
        }
    }

    private MemorySegment mapFile(FileChannel channel) throws IOException {
        try {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, byteCount, arena);
        } catch (IOException exception) {
            mappingPermits.release();
            throw exception;
        }
    }

    private void checkBounds(long offset, int length) {
        if (offset < 0 || length < 0 || offset > getByteCount() - length) {
            throw createException(
                    "%s bytes at offset %s are outside its file of %s bytes".formatted(length, offset, getByteCount()),
                    null);
        }
    }

    private void copyBytes(long offset, byte[] target, int length) {
        if (mapping == null) {
            readFromFile(offset, target, length);
            return;
        }
        try {
            MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, offset, target, 0, length);
        } catch (IllegalStateException exception) {
            throw createException("it was deleted during the read", exception);
        } catch (InternalError error) { // How the JVM reports SIGBUS on a mapped page.
            throw createException("its file was truncated or the disk failed", error);
        }
    }

    private void readFromFile(long offset, byte[] target, int length) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            file.seek(offset);
            file.readFully(target, 0, length);
        } catch (IOException exception) {
            throw createException(exception.toString(), exception);
        }
    }
}
