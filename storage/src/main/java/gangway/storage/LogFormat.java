package gangway.storage;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import gangway.columnar.DiskFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The files of a {@link SegmentLog}. {@code SALT.log} is a sequence of big-endian records:
 *
 * <pre>
 * int32 magic | int32 CRC-32C | int64 table id | int32 shard | int64 write id | int32 length | segment
 * </pre>
 *
 * <p>The checksum covers the file's name, the record's offset and the rest of the record. A reader skips damage by
 * searching for the next valid record; the random name keeps user data inside a segment from passing for one. {@code
 * SALT.log.deleted} lists the int64 keys of the deleted records.
 */
public final class LogFormat {
    static final int HEADER_BYTES = 32;
    static final String SUFFIX = ".log";

    /** "GWL" and the format version. */
    private static final int MAGIC = 0x47574C01;

    private static final int CHECKSUM_OFFSET = 4;
    private static final int ID_OFFSET = 8;
    private static final int LENGTH_OFFSET = 28;

    /** A record without its segment. {@code offset} is that of the header, and {@code length} that of the segment. */
    record Header(SegmentId id, int offset, int length, int checksum) {
        /** Includes the checksum, so that a damaged list of deletions matches no record. */
        long getKey() {
            return (long) offset << Integer.SIZE | Integer.toUnsignedLong(checksum);
        }

        int getSegmentOffset() {
            return offset + HEADER_BYTES;
        }
    }

    record ByteRange(int offset, int length) {}

    private LogFormat() {}

    /** Returns the intact segments of the log in {@code directory}. It changes nothing, so a worker may be running. */
    public static Map<SegmentId, byte[]> readSegments(Path directory) throws IOException {
        Map<SegmentId, byte[]> segments = new HashMap<>();
        for (Path file : listLogFiles(directory)) {
            byte[] bytes = Files.readAllBytes(file);
            for (Header header : findLiveRecords(file, bytes, _ -> {}, _ -> {})) {
                segments.put(
                        header.id(),
                        Arrays.copyOfRange(
                                bytes, header.getSegmentOffset(), header.getSegmentOffset() + header.length()));
            }
        }
        return segments;
    }

    static List<Path> listLogFiles(Path directory) throws IOException {
        return MoreFiles.listFiles(directory).stream()
                .filter(file -> file.toString().endsWith(SUFFIX))
                .toList();
    }

    static Path getDeletionsPath(Path file) {
        return file.resolveSibling(file.getFileName() + ".deleted");
    }

    /** Adds the record that will be at {@code offset} in {@code file} to {@code buffer}. */
    static Header putRecord(ByteBuffer buffer, Path file, int offset, SegmentId id, byte[] segment) {
        int start = buffer.position();
        buffer.putInt(MAGIC).putInt(0).putLong(id.tableId()).putInt(id.shard()).putLong(id.writeId());
        buffer.putInt(segment.length).put(segment);
        int checksum = computeChecksum(file, offset, buffer, start, segment.length);
        buffer.putInt(start + CHECKSUM_OFFSET, checksum);
        return new Header(id, offset, segment.length, checksum);
    }

    /**
     * Returns the valid records in {@code bytes}, the contents of {@code file}, that were not deleted. {@code onDeleted}
     * receives the others, and {@code onDamaged} each range outside of valid records that is not all zeros.
     */
    static List<Header> findLiveRecords(
            Path file, byte[] bytes, Consumer<Header> onDeleted, Consumer<ByteRange> onDamaged) throws IOException {
        Map<Long, Header> headersByKey = new LinkedHashMap<>();
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        int validEndOffset = 0;
        for (int offset = 0; offset <= bytes.length - HEADER_BYTES; ) {
            Header header = parseRecord(file, buffer, offset);
            if (header == null) {
                offset++;
            } else {
                headersByKey.put(header.getKey(), header);
                findDamage(bytes, validEndOffset, offset).ifPresent(onDamaged);
                offset += HEADER_BYTES + header.length();
                validEndOffset = offset;
            }
        }
        findDamage(bytes, validEndOffset, bytes.length).ifPresent(onDamaged);
        Path deletions = getDeletionsPath(file);
        ByteBuffer keys = ByteBuffer.wrap(
                Files.exists(deletions) ? DiskFiles.readDespiteErrors(deletions).bytes() : new byte[0]);
        while (keys.remaining() >= Long.BYTES) {
            Header deleted = headersByKey.remove(keys.getLong());
            if (deleted != null) {
                onDeleted.accept(deleted);
            }
        }
        return List.copyOf(headersByKey.values());
    }

    private static Optional<ByteRange> findDamage(byte[] bytes, int startOffset, int endOffset) {
        return IntStream.range(startOffset, endOffset).allMatch(offset -> bytes[offset] == 0)
                ? Optional.empty()
                : Optional.of(new ByteRange(startOffset, endOffset - startOffset));
    }

    private static @Nullable Header parseRecord(Path file, ByteBuffer buffer, int offset) {
        int length = buffer.getInt(offset + LENGTH_OFFSET);
        int checksum = buffer.getInt(offset + CHECKSUM_OFFSET);
        if (buffer.getInt(offset) != MAGIC
                || length < 0
                || length > buffer.limit() - offset - HEADER_BYTES
                || checksum != computeChecksum(file, offset, buffer, offset, length)) {
            return null;
        }
        buffer.position(offset + ID_OFFSET);
        return new Header(new SegmentId(buffer.getLong(), buffer.getInt(), buffer.getLong()), offset, length, checksum);
    }

    private static int computeChecksum(Path file, int offset, ByteBuffer buffer, int recordStart, int segmentLength) {
        CRC32C checksum = new CRC32C();
        checksum.update(file.getFileName().toString().getBytes(StandardCharsets.UTF_8));
        checksum.update(Ints.toByteArray(offset));
        checksum.update(buffer.slice(recordStart + ID_OFFSET, HEADER_BYTES - ID_OFFSET + segmentLength));
        return (int) checksum.getValue();
    }
}
