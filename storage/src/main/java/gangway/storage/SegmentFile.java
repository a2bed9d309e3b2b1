package gangway.storage;

import com.google.common.io.ByteStreams;
import gangway.columnar.Buffers;
import java.io.DataInput;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** The bytes of a segment, in its own file or in the log. Every failure is an {@link UnreadableSegmentException}. Thread-safe. */
final class SegmentFile implements AutoCloseable {
    interface MetadataParser<T> {
        T readFrom(DataInput input) throws IOException;
    }

    private final SegmentId id;
    private final ByteSource source;
    private final long byteCount;

    SegmentFile(SegmentId id, ByteSource source) {
        this.id = id;
        this.source = source;
        byteCount = source.getByteCount();
    }

    static SegmentFile openFile(SegmentId id, Path path, Semaphore mappingPermits) {
        try {
            return new SegmentFile(id, new MappedFile(path, mappingPermits));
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
        verifyExtent(extent, target, 0);
        return target;
    }

    /** Checks a copy of {@code extent} that starts at {@code offset} of {@code bytes}. */
    void verifyExtent(Extent extent, byte[] bytes, int offset) {
        if (Extent.computeChecksum(bytes, offset, extent.length()) != extent.checksum()) {
            throw createException("checksum mismatch at offset " + extent.offset(), null);
        }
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
        source.close();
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
            source.copyBytes(offset, target, length);
        } catch (IOException exception) {
            throw createException(exception.toString(), exception);
        }
    }
}
