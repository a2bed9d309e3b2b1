package gangway.engine.memory;

import com.google.common.primitives.Bytes;
import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.columnar.BatchEncoder;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.engine.context.Quota;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** An append-only temporary file of batches. One thread appends; afterwards any number may read. */
public final class SpillFile implements AutoCloseable {
    /** The kernel's cost per byte falls with the size of a write. */
    private static final int MIN_WRITE_BYTES = 256 << 10;

    /** The location of one batch. */
    public record Block(SpillFile file, long offset, int length, int checksum) {
        /** Returns the batch, which is valid until the next use of {@code decoder}. */
        public Batch readBatch(BatchDecoder decoder) {
            return decoder.decodeBatch(file.readBytes(this));
        }
    }

    private final Path directory;
    private final Quota diskQuota;
    private final AtomicLong taskSpilledBytes;
    private final Consumer<SpillFile> closeListener;
    private final FileChannel channel;
    private final BatchEncoder encoder = new BatchEncoder();

    /** The last pages of the file, which are written when they reach {@link #MIN_WRITE_BYTES} or a block is read. */
    private final List<byte[]> pendingPages = new ArrayList<>();

    private long writtenSize;
    private long size;

    SpillFile(Path directory, Quota diskQuota, AtomicLong taskSpilledBytes, Consumer<SpillFile> closeListener) {
        this.directory = directory;
        this.diskQuota = diskQuota;
        this.taskSpilledBytes = taskSpilledBytes;
        this.closeListener = closeListener;
        try {
            channel = FileChannel.open(
                    Files.createTempFile(directory, "spill-", ""),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException exception) {
            throw createFailure(SqlState.DISK_FULL, "create", exception);
        }
    }

    public Block appendBatch(Batch batch) {
        return appendPage(encoder.encodeBatch(batch));
    }

    /** Appends a batch that a {@link BatchEncoder} has encoded. */
    public Block appendPage(byte[] bytes) {
        diskQuota.reserve(bytes.length);
        Block block = new Block(this, size, bytes.length, computeChecksum(bytes));
        size += bytes.length;
        taskSpilledBytes.addAndGet(bytes.length);
        pendingPages.add(bytes);
        if (size - writtenSize >= MIN_WRITE_BYTES) {
            writePendingPages();
        }
        return block;
    }

    /** Deletes the file. */
    @Override
    public void close() {
        closeListener.accept(this);
        diskQuota.release(size);
        size = 0;
        try {
            channel.close();
        } catch (IOException exception) {
            throw createFailure(SqlState.IO_ERROR, "close", exception);
        }
    }

    private synchronized void writePendingPages() {
        ByteBuffer buffer = ByteBuffer.wrap(Bytes.concat(pendingPages.toArray(byte[][]::new)));
        pendingPages.clear();
        try {
            while (buffer.hasRemaining()) {
                writtenSize += channel.write(buffer, writtenSize);
            }
        } catch (IOException exception) {
            throw createFailure(SqlState.DISK_FULL, "write", exception);
        }
    }

    private byte[] readBytes(Block block) {
        writePendingPages();
        byte[] bytes = new byte[block.length()];
        try {
            for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
                if (channel.read(buffer, block.offset() + buffer.position()) < 0) {
                    throw new EOFException("the block at offset " + block.offset() + " is truncated");
                }
            }
        } catch (IOException exception) {
            throw createFailure(SqlState.IO_ERROR, "read", exception);
        }
        if (computeChecksum(bytes) != block.checksum()) {
            throw new SqlException(
                    SqlState.DATA_CORRUPTED,
                    "checksum mismatch at offset %s of a spill file in \"%s\"".formatted(block.offset(), directory));
        }
        return bytes;
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    private SqlException createFailure(SqlState state, String operation, IOException cause) {
        return new SqlException(
                state, "could not %s a spill file in \"%s\": %s".formatted(operation, directory, cause), cause);
    }
}
