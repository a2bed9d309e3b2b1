package gangway.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A file that is memory-mapped if a permit is free, and otherwise opened for each read. */
final class MappedFile implements ByteSource {
    private final Arena arena = Arena.ofShared();
    private final Path path;
    private final Semaphore mappingPermits;
    private final long byteCount;
    private final @Nullable MemorySegment mapping;

    MappedFile(Path path, Semaphore mappingPermits) throws IOException {
        this.path = path;
        this.mappingPermits = mappingPermits;
        try (FileChannel channel = FileChannel.open(path)) {
            byteCount = channel.size();
            mapping = mappingPermits.tryAcquire() ? mapFile(channel) : null;
        }
    }

    @Override
    public long getByteCount() {
        return byteCount;
    }

    @Override
    public void copyBytes(long offset, byte[] target, int length) throws IOException {
        if (mapping == null) {
            readRange(path, offset, target, length);
            return;
        }
        try {
            MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, offset, target, 0, length);
        } catch (IllegalStateException exception) {
            throw new IOException("it was deleted during the read", exception);
        } catch (InternalError | IndexOutOfBoundsException error) { // InternalError reports SIGBUS on a mapped page.
            throw new IOException("its file was truncated or the disk failed", error);
        }
    }

    @Override
    public void close() {
        if (mapping != null) {
            arena.close();
            mappingPermits.release();
        }
    }

    static void readRange(Path path, long offset, byte[] target, int length) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            file.seek(offset);
            file.readFully(target, 0, length);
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
}
