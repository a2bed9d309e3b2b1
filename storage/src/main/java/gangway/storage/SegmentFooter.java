package gangway.storage;

import com.google.common.hash.Hashing;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * The root of a segment's metadata.
 *
 * <pre>
 * file     = (block* chunk)* footer trailer
 * footer   = tableId:i64 shard:i32 writeId:i64 count:i32 rowGroup* count:i32 deletion* byteCount:i32 deletionTimes
 * rowGroup = rowCount:i32 count:i32 (columnId:i32 chunk:extent)*
 * deletion = writeId:i64 rowIndexes:roaringBitmap
 * trailer  = footer:extent formatVersion:i32 "GWSG"
 * </pre>
 *
 * @param deletionsByWriteId the rows of earlier segments of the shard that this write deletes
 * @param deletionTimes empty unless a compaction wrote the segment; since format 3
 */
record SegmentFooter(
        int formatVersion,
        SegmentId id,
        List<RowGroupEntry> rowGroups,
        Map<Long, RoaringBitmap> deletionsByWriteId,
        DeletionTimes deletionTimes) {
    static final int FORMAT_VERSION = 3;

    private static final int MAGIC = 0x47575347;
    private static final int TRAILER_BYTES = Extent.ENCODED_BYTES + 2 * Integer.BYTES;

    record RowGroupEntry(int rowCount, Map<Integer, Extent> chunksByColumnId) {}

    private record Trailer(Extent footer, int formatVersion) {}

    static SegmentFooter readFrom(SegmentFile file) {
        Trailer fields = readTrailer(file);
        SegmentFooter footer = file.readMetadata(fields.footer(), input -> parseFields(input, fields.formatVersion()));
        if (!footer.id.equals(file.getId())) {
            throw file.createException("its file holds " + footer.id, null);
        }
        return footer;
    }

    /** Returns a hash of the footer, and closes {@code file}. The footer has the checksums of the chunks, which have those of their blocks. */
    static long readFingerprint(SegmentFile file) {
        try (file) {
            Extent footer = readTrailer(file).footer();
            return Hashing.sha256()
                    .hashBytes(file.readExtent(footer, new byte[0]), 0, footer.length())
                    .asLong();
        }
    }

    /** Throws {@link UnreadableSegmentException} unless {@code file} has {@code fingerprint}, and closes it. */
    static void requireFingerprint(SegmentFile file, long fingerprint) {
        if (readFingerprint(file) != fingerprint) {
            throw file.createException("its file has other content than the expected one", null);
        }
    }

    private static Trailer readTrailer(SegmentFile file) {
        return file.parseMetadata(
                file.readUnverified(file.getByteCount() - TRAILER_BYTES, TRAILER_BYTES), SegmentFooter::parseTrailer);
    }

    void writeTo(ExtentWriter writer) {
        Extent extent = writer.writeMetadata(this::writeFields);
        writer.writeMetadata(trailer -> {
            extent.writeTo(trailer);
            trailer.writeInt(formatVersion);
            trailer.writeInt(MAGIC);
        });
    }

    private static Trailer parseTrailer(DataInput input) throws IOException {
        Extent extent = Extent.readFrom(input);
        int formatVersion = input.readInt();
        if (input.readInt() != MAGIC || extent.length() == 0) {
            throw new IOException("its file does not end with a segment trailer");
        }
        if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
            throw new IOException("its format version is %s, but this release reads versions 1 to %s"
                    .formatted(formatVersion, FORMAT_VERSION));
        }
        return new Trailer(extent, formatVersion);
    }

    private static SegmentFooter parseFields(DataInput input, int formatVersion) throws IOException {
        SegmentId id = new SegmentId(input.readLong(), input.readInt(), input.readLong());
        List<RowGroupEntry> rowGroups = new ArrayList<>();
        for (int remainingGroups = input.readInt(); remainingGroups > 0; remainingGroups--) {
            RowGroupEntry rowGroup = new RowGroupEntry(input.readInt(), new HashMap<>());
            for (int remainingChunks = input.readInt(); remainingChunks > 0; remainingChunks--) {
                rowGroup.chunksByColumnId.put(input.readInt(), Extent.readFrom(input));
            }
            rowGroups.add(rowGroup);
        }
        Map<Long, RoaringBitmap> deletions = new HashMap<>();
        for (int remainingDeletions = input.readInt(); remainingDeletions > 0; remainingDeletions--) {
            RoaringBitmap rowIndexes = new RoaringBitmap();
            deletions.put(input.readLong(), rowIndexes);
            rowIndexes.deserialize(input);
        }
        return new SegmentFooter(
                formatVersion,
                id,
                rowGroups,
                deletions,
                formatVersion < 3 ? DeletionTimes.EMPTY : DeletionTimes.readFrom(input));
    }

    private void writeFields(DataOutput output) throws IOException {
        output.writeLong(id.tableId());
        output.writeInt(id.shard());
        output.writeLong(id.writeId());
        output.writeInt(rowGroups.size());
        for (RowGroupEntry rowGroup : rowGroups) {
            output.writeInt(rowGroup.rowCount);
            output.writeInt(rowGroup.chunksByColumnId.size());
            for (Map.Entry<Integer, Extent> chunk : rowGroup.chunksByColumnId.entrySet()) {
                output.writeInt(chunk.getKey());
                chunk.getValue().writeTo(output);
            }
        }
        output.writeInt(deletionsByWriteId.size());
        for (Map.Entry<Long, RoaringBitmap> deletion : deletionsByWriteId.entrySet()) {
            output.writeLong(deletion.getKey());
            deletion.getValue().runOptimize();
            deletion.getValue().serialize(output);
        }
        deletionTimes.writeTo(output);
    }
}
