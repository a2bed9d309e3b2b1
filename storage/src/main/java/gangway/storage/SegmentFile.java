package gangway.storage;

import com.google.common.io.ByteStreams;
import gangway.columnar.Buffers;
import java.io.DataInput;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The memory-mapped bytes of a segment. Every failure is an {@link UnreadableSegmentException}. Thread-safe. */
final class SegmentFile implements AutoCloseable {
    interface MetadataParser<T> {
        T readFrom(DataInput input) throws IOException;
    }

    private final SegmentId id;
    private final Arena arena = Arena.ofShared();
    private final MemorySegment mapping;

    SegmentFile(SegmentId id, Path path) {
        this.id = id;
        try (FileChannel channel = FileChannel.open(path)) {
            mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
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
        return mapping.byteSize();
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

    UnreadableSegmentException createException(String reason, @Nullable Throwable cause) {
        return new UnreadableSegmentException(id, reason, cause);
    }

    @Override
    public void close() {
        arena.close();
    }

    private void checkBounds(long offset, int length) {
        if (offset < 0 || length < 0 || offset > getByteCount() - length) {
            throw createException(
                    "%s bytes at offset %s are outside its file of %s bytes".formatted(length, offset, getByteCount()),
                    null);
        }
    }

    private void copyBytes(long offset, byte[] target, int length) {
        try {
            MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, offset, target, 0, length);
        } catch (IllegalStateException exception) {
            throw createException("it was deleted during the read", exception);
        } catch (InternalError error) { // How the JVM reports SIGBUS on a mapped page.
            throw createException("its file was truncated or the disk failed", error);
        }
    }
}
