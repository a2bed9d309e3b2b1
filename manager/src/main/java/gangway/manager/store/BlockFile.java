package gangway.manager.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import gangway.columnar.DiskFiles;
import gangway.control.protocol.LogEntry;
import gangway.node.options.StartupException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file of checksummed blocks, followed by preallocated zeros. A block is synchronized before the next is written, so
 * a crash can tear only the last one. Empty blocks, which only format version 1 has, are skipped.
 *
 * <pre>
 * int32 "GWMB" | int32 CRC-32C of the rest | int32 format version | int32 payload length | payload
 * </pre>
 */
final class BlockFile implements Closeable {
    private static final int MAGIC = 0x47574D42;
    private static final int CHECKSUM_OFFSET = 4;
    private static final int VERSION_OFFSET = 8;
    private static final int LENGTH_OFFSET = 12;
    private static final int HEADER_BYTES = 16;

    /** Also the largest single write, which bounds the direct buffer that the JDK caches for the thread. */
    private static final int PREALLOCATION_BYTES = 1 << 20;

    /**
     * The readable part of a file.
     *
     * @param length the bytes up to the first invalid block
     * @param isDamaged whether a read failed, or an invalid block is the first one or precedes a valid one
     */
    record Contents(List<byte[]> payloads, int length, boolean isDamaged) {}

    private final Path temporaryFile;
    private final FileChannel channel;
    private long endOffset;
    private long allocatedBytes;
    private long unsyncedBytes;

    private BlockFile(Path temporaryFile) throws IOException {
        this.temporaryFile = temporaryFile;
        channel = FileChannel.open(temporaryFile, CREATE, WRITE, TRUNCATE_EXISTING);
    }

    /** Creates or overwrites {@code temporaryFile} with one block, and opens it for appending. */
    static BlockFile createFile(Path temporaryFile, List<ByteBuffer> payload) throws IOException {
        BlockFile blockFile = new BlockFile(temporaryFile);
        try {
            // The sync of one large write would delay those of the log on the same disk.
            blockFile.writeBlock(payload, /* syncsEachPart= */ true);
            return blockFile;
        } catch (IOException exception) {
            blockFile.close();
            Files.deleteIfExists(temporaryFile);
            throw exception;
        }
    }

    /** Atomically and durably replaces {@code file} with this one. */
    void replaceFile(Path file) throws IOException {
        Files.move(temporaryFile, file, ATOMIC_MOVE);
        DiskFiles.syncPath(file.resolveSibling("."));
    }

    long getLength() {
        return endOffset;
    }

    /** Appends a block durably. */
    void appendBlock(List<ByteBuffer> payload) throws IOException {
        writeBlock(payload, /* syncsEachPart= */ false);
    }

    private void writeBlock(List<ByteBuffer> payload, boolean syncsEachPart) throws IOException {
        writeBytes(createHeader(payload), endOffset, syncsEachPart);
        long offset = endOffset + HEADER_BYTES;
        for (ByteBuffer part : payload) {
            writeBytes(part, offset, syncsEachPart);
            offset += part.remaining();
        }
        endOffset = offset;
        if (endOffset + HEADER_BYTES > allocatedBytes) {
            // Overwriting allocated zeros needs no file system journal commit when it is synchronized.
            writeBytes(ByteBuffer.allocate(PREALLOCATION_BYTES), endOffset, syncsEachPart);
            allocatedBytes = endOffset + PREALLOCATION_BYTES;
        }
        syncFile();
    }

    private void syncFile() throws IOException {
        channel.force(false);
        unsyncedBytes = 0;
    }

    private static ByteBuffer createHeader(List<ByteBuffer> payload) {
        byte[] header = new byte[HEADER_BYTES];
        ByteBuffer fields = ByteBuffer.wrap(header)
                .putInt(MAGIC)
                .putInt(0)
                .putInt(LogEntry.CURRENT_FORMAT_VERSION)
                .putInt(Math.toIntExact(
                        payload.stream().mapToLong(ByteBuffer::remaining).sum()));
        return fields.putInt(CHECKSUM_OFFSET, computeChecksum(header, 0, payload))
                .rewind();
    }

    private void writeBytes(ByteBuffer bytes, long fileOffset, boolean syncsEachPart) throws IOException {
        int writtenBytes = 0;
        while (writtenBytes < bytes.remaining()) {
            if (syncsEachPart && unsyncedBytes >= PREALLOCATION_BYTES) {
                syncFile();
            }
            int length = Math.min(PREALLOCATION_BYTES, bytes.remaining() - writtenBytes);
            int byteCount =
                    channel.write(bytes.slice(bytes.position() + writtenBytes, length), fileOffset + writtenBytes);
            writtenBytes += byteCount;
            unsyncedBytes += byteCount;
        }
    }

    static Contents readFile(Path file) throws IOException {
        if (Files.notExists(file)) {
            return new Contents(List.of(), 0, false);
        }
        DiskFiles.Contents contents = DiskFiles.readDespiteErrors(file);
        byte[] bytes = contents.bytes();
        List<byte[]> payloads = new ArrayList<>();
        int offset = 0;
        for (byte[] payload = parseBlock(file, bytes, 0); payload != null; payload = parseBlock(file, bytes, offset)) {
            if (payload.length > 0) {
                payloads.add(payload);
            }
            offset += HEADER_BYTES + payload.length;
        }
        int length = offset;
        boolean isDamaged = payloads.isEmpty() || contents.hadReadError();
        for (; offset < bytes.length && !isDamaged; offset++) {
            isDamaged = bytes[offset] != 0 && parseBlock(file, bytes, offset) != null;
        }
        return new Contents(payloads, length, isDamaged);
    }

    private static byte @Nullable [] parseBlock(Path file, byte[] bytes, int offset) {
        ByteBuffer block = ByteBuffer.wrap(bytes).slice(offset, bytes.length - offset);
        if (block.limit() < HEADER_BYTES || block.getInt(0) != MAGIC) {
            return null;
        }
        int length = block.getInt(LENGTH_OFFSET);
        if (length < 0 || length > block.limit() - HEADER_BYTES) {
            return null;
        }
        byte[] payload = Arrays.copyOfRange(bytes, offset + HEADER_BYTES, offset + HEADER_BYTES + length);
        if (computeChecksum(bytes, offset, List.of(ByteBuffer.wrap(payload))) != block.getInt(CHECKSUM_OFFSET)) {
            return null;
        }
        int version = block.getInt(VERSION_OFFSET);
        if (version > LogEntry.CURRENT_FORMAT_VERSION) {
            throw new StartupException("%s has format version %s, but this release reads versions up to %s"
                    .formatted(file, version, LogEntry.CURRENT_FORMAT_VERSION));
        }
        return payload;
    }

    private static int computeChecksum(byte[] bytes, int headerOffset, List<ByteBuffer> payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, headerOffset + VERSION_OFFSET, HEADER_BYTES - VERSION_OFFSET);
        payload.forEach(part -> checksum.update(part.duplicate()));
        return (int) checksum.getValue();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
