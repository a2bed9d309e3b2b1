package gangway.control.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * One committed write, in all the shards where its segments are live.
 *
 * <p>{@code counts} starts with the byte width of each {@link Field}. The fields of each segment follow in shard order,
 * as little-endian integers of these widths. A field that is zero in all segments takes no space.
 *
 * @param commitVersion the catalog version that added the write
 * @param sequence increases with each write to the table
 * @param shardBitmap has a bit for each shard in which the write has a segment
 * @param selectionAge for a compaction, the number of catalog versions between the selection of its inputs and its commit
 * @param timeMicros the commit's timestamp or, for a compaction, the earliest of its inputs; 0 if it precedes all history
 */
public record Write(
        long writeId,
        long commitVersion,
        long sequence,
        long[] shardBitmap,
        byte[] counts,
        long selectionAge,
        long timeMicros)
        implements StoredWrite {
    private enum Field {
        ROW_COUNT,
        DELETED_ROW_COUNT,
        BYTE_COUNT,
        /** The write's sequence minus the segment's position. */
        POSITION_OFFSET
    }

    private static final int FIELD_COUNT = Field.values().length;

    /**
     * The segment of one shard.
     *
     * @param position orders the segments of a shard. It is the write's sequence, or the position of the first segment
     *     that a compaction has replaced.
     */
    record Part(int shard, long position, Segment segment) {}

    static Write packParts(
            long writeId, long commitVersion, long sequence, List<Part> parts, long selectionAge, long timeMicros) {
        BitSet shards = new BitSet();
        long[] values = new long[parts.size() * FIELD_COUNT];
        int valueCount = 0;
        for (Part part : ImmutableList.sortedCopyOf(Comparator.comparingInt(Part::shard), parts)) {
            shards.set(part.shard());
            values[valueCount++] = part.segment().rowCount();
            values[valueCount++] = part.segment().deletedRowCount();
            values[valueCount++] = part.segment().byteCount();
            values[valueCount++] = sequence - part.position();
        }
        checkArgument(shards.cardinality() == parts.size(), "write %s has two segments in one shard", writeId);
        return new Write(
                writeId, commitVersion, sequence, shards.toLongArray(), packValues(values), selectionAge, timeMicros);
    }

    Write withParts(List<Part> parts) {
        return packParts(writeId, commitVersion, sequence, parts, selectionAge, timeMicros);
    }

    /** Returns the size of one replica of each segment. */
    long countBytes() {
        return listParts().stream()
                .mapToLong(part -> part.segment().byteCount())
                .sum();
    }

    /** Returns the version of the earliest rewrite mark that applies to this write. A compaction has satisfied all before it. */
    long getMinMarkVersion() {
        return commitVersion - selectionAge;
    }

    /** Returns the part of a shard for which {@link #hasShard} is true. */
    Part getPart(int shard) {
        int wordIndex = shard / Long.SIZE;
        int rank = Long.bitCount(shardBitmap[wordIndex] & ((1L << shard) - 1));
        for (int index = 0; index < wordIndex; index++) {
            rank += Long.bitCount(shardBitmap[index]);
        }
        return unpackPart(shard, rank);
    }

    List<Part> listParts() {
        BitSet shards = BitSet.valueOf(shardBitmap);
        List<Part> parts = new ArrayList<>(shards.cardinality());
        for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
            parts.add(unpackPart(shard, parts.size()));
        }
        return parts;
    }

    private static byte[] packValues(long[] values) {
        byte[] widths = new byte[FIELD_COUNT];
        for (int index = 0; index < values.length; index++) {
            int width = Long.BYTES - Long.numberOfLeadingZeros(values[index]) / Byte.SIZE;
            widths[index % FIELD_COUNT] = (byte) Math.max(widths[index % FIELD_COUNT], width);
        }
        byte[] packed = Arrays.copyOf(widths, getOffset(widths, values.length / FIELD_COUNT));
        int offset = FIELD_COUNT;
        for (int index = 0; index < values.length; index++) {
            for (int byteIndex = 0; byteIndex < widths[index % FIELD_COUNT]; byteIndex++) {
                packed[offset++] = (byte) (values[index] >>> (byteIndex * Byte.SIZE));
            }
        }
        return packed;
    }

    private Part unpackPart(int shard, int rank) {
        int offset = getOffset(counts, rank);
        return new Part(
                shard,
                sequence - readField(offset, Field.POSITION_OFFSET),
                new Segment(
                        writeId,
                        readField(offset, Field.ROW_COUNT),
                        readField(offset, Field.DELETED_ROW_COUNT),
                        readField(offset, Field.BYTE_COUNT)));
    }

    @SuppressWarnings("EnumOrdinal")
    private long readField(int segmentOffset, Field field) {
        int offset = segmentOffset;
        for (int index = 0; index < field.ordinal(); index++) {
            offset += counts[index];
        }
        long value = 0;
        for (int byteIndex = 0; byteIndex < counts[field.ordinal()]; byteIndex++) {
            value |= Byte.toUnsignedLong(counts[offset + byteIndex]) << (byteIndex * Byte.SIZE);
        }
        return value;
    }

    /** Returns the offset of the segment that has {@code rank} segments before it. */
    private static int getOffset(byte[] widths, int rank) {
        int segmentBytes = 0;
        for (int index = 0; index < FIELD_COUNT; index++) {
            segmentBytes += widths[index];
        }
        return FIELD_COUNT + rank * segmentBytes;
    }
}
