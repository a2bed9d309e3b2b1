package gangway.storage;

import gangway.columnar.DiskFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** One file of a {@link SegmentLog}. It takes appends until it is sealed. Reads are thread-safe; the log serializes all else. */
final class LogFile {
    private final Path path;
    /** The records that are not deleted, in file order. */
    private final Set<LogFormat.Header> liveRecords = new LinkedHashSet<>();

    private final List<LogFormat.Header> unrecordedDeletions = new ArrayList<>();
    private final Queue<LogFormat.ByteRange> unerasedRecords = new ArrayDeque<>();
    private int byteCount;
    private int liveByteCount;
    private volatile @Nullable MappedFile mapping;

    LogFile(Path path, int byteCount) {
        this.path = path;
        this.byteCount = byteCount;
    }

    static LogFile createFile(Path directory) throws IOException {
        Path path = Files.createFile(directory.resolve(UUID.randomUUID() + LogFormat.SUFFIX));
        DiskFiles.syncPath(directory);
        return new LogFile(path, 0);
    }

    int getByteCount() {
        return byteCount;
    }

    int getLiveByteCount() {
        return liveByteCount;
    }

    List<LogFormat.Header> listLiveRecords() {
        return List.copyOf(liveRecords);
    }

    /** Writes and syncs {@code segments}. It opens the file by name, so it fails if the file is no longer there. */
    List<LogFormat.Header> appendSegments(List<SmallSegment> segments) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(segments.stream()
                .mapToInt(segment -> LogFormat.HEADER_BYTES + segment.bytes().length)
                .sum());
        List<LogFormat.Header> headers = new ArrayList<>();
        for (SmallSegment segment : segments) {
            headers.add(
                    LogFormat.putRecord(buffer, path, byteCount + buffer.position(), segment.id(), segment.bytes()));
        }
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
            for (buffer.flip(); buffer.hasRemaining(); ) {
                channel.write(buffer, (long) byteCount + buffer.position());
            }
            channel.force(/* metaData= */ false);
        }
        byteCount += buffer.limit();
        return headers;
    }

    void addRecord(LogFormat.Header header) {
        liveRecords.add(header);
        liveByteCount += LogFormat.HEADER_BYTES + header.length();
    }

    void removeRecord(LogFormat.Header header) {
        liveRecords.remove(header);
        liveByteCount -= LogFormat.HEADER_BYTES + header.length();
        unrecordedDeletions.add(header);
        scheduleErasure(header);
    }

    void scheduleErasure(LogFormat.Header header) {
        scheduleErasure(new LogFormat.ByteRange(header.getSegmentOffset(), header.length()));
    }

    void scheduleErasure(LogFormat.ByteRange range) {
        unerasedRecords.add(range);
    }

    /** Overwrites the scheduled ranges with zeros. A range that fails is tried again only at the next start. */
    void eraseDeletedRecords() throws IOException {
        if (!unerasedRecords.isEmpty()) {
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
                for (LogFormat.ByteRange range; (range = unerasedRecords.poll()) != null; ) {
                    for (ByteBuffer zeros = ByteBuffer.allocate(range.length()); zeros.hasRemaining(); ) {
                        channel.write(zeros, (long) range.offset() + zeros.position());
                    }
                }
            } finally {
                unerasedRecords.clear();
            }
        }
    }

    /** Needs no sync: a segment that returns after a crash is unreferenced, and is deleted again. */
    void recordDeletions() throws IOException {
        if (!unrecordedDeletions.isEmpty()) {
            ByteBuffer keys = ByteBuffer.allocate(unrecordedDeletions.size() * Long.BYTES);
            unrecordedDeletions.forEach(header -> keys.putLong(header.getKey()));
            try (RandomAccessFile file =
                    new RandomAccessFile(LogFormat.getDeletionsPath(path).toFile(), "rw")) {
                // A write to a full disk may have left part of a key.
                file.seek(file.length() / Long.BYTES * Long.BYTES);
                file.write(keys.array());
            }
            unrecordedDeletions.clear();
        }
    }

    void sealFile(Semaphore mappingPermits) throws IOException {
        mapping = new MappedFile(path, mappingPermits);
    }

    void copyBytes(long offset, byte[] target, int length) throws IOException {
        MappedFile mapped = mapping;
        if (mapped != null) {
            mapped.copyBytes(offset, target, length);
        } else {
            MappedFile.readRange(path, offset, target, length);
        }
    }

    /** Reads a segment from the file that now has this file's name. */
    byte[] readSegment(LogFormat.Header header) throws IOException {
        byte[] bytes = new byte[header.length()];
        MappedFile.readRange(path, header.getSegmentOffset(), bytes, bytes.length);
        return bytes;
    }

    void unmapFile() {
        MappedFile mapped = mapping;
        mapping = null;
        if (mapped != null) {
            mapped.close();
        }
    }

    void deleteFile() throws IOException {
        unmapFile();
        Files.deleteIfExists(LogFormat.getDeletionsPath(path));
        Files.deleteIfExists(path);
    }
}
