package gangway.manager.store;

import static java.nio.file.StandardOpenOption.WRITE;

import gangway.columnar.DiskFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A lower bound on the synchronized bytes of a log, which distinguishes a damaged or truncated tail from a torn write.
 * It is written after each fsync of the log.
 *
 * <pre>
 * int64 log id | int64 length | int64 complement of the length
 * </pre>
 */
final class LengthFile implements Closeable {
    private static final int FILE_BYTES = 3 * Long.BYTES;

    private final FileChannel channel;
    private final long logId;
    private final boolean isSynchronous;

    /** With {@code isSynchronous}, each length is durable. Otherwise a power failure can leave an older one. */
    LengthFile(Path file, long logId, boolean isSynchronous) throws IOException {
        // A write to part of an unreadable sector fails too, so such a file is replaced.
        if (Files.notExists(file) || DiskFiles.readDespiteErrors(file).hadReadError()) {
            Files.deleteIfExists(file);
            Files.createFile(file);
            DiskFiles.syncPath(file.resolveSibling("."));
        }
        channel = FileChannel.open(file, WRITE);
        this.logId = logId;
        this.isSynchronous = isSynchronous;
    }

    /** Returns the bound, which is 0 if {@code file} is missing, invalid or describes another log than {@code logId}. */
    static long readLength(Path file, long logId) throws IOException {
        if (Files.notExists(file) || Files.size(file) != FILE_BYTES) {
            return 0;
        }
        ByteBuffer fields = ByteBuffer.wrap(DiskFiles.readDespiteErrors(file).bytes());
        long storedLogId = fields.getLong();
        long length = fields.getLong();
        return storedLogId == logId && fields.getLong() == ~length ? length : 0;
    }

    void writeLength(long length) throws IOException {
        channel.write(
                ByteBuffer.allocate(FILE_BYTES)
                        .putLong(logId)
                        .putLong(length)
                        .putLong(~length)
                        .flip(),
                0);
        if (isSynchronous) {
            channel.force(false);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
