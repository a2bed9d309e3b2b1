package gangway.formats.file;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.math.LongMath;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.RowGroup;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The row groups of a Parquet file whose midpoints lie in {@code offsets}, as Hardwood selects them.
 *
 * @param precedingRowCount the rows of the file before the first of them
 * @param requiredBytes what a reader of them may read, apart from the footer
 * @param maxRowBytes the greatest mean size of a row in one of them, without compression
 * @param pageBytes an estimate of the pages and dictionaries that a reader holds at once
 */
record RowGroupRange(
        Range<Long> offsets,
        long precedingRowCount,
        long rowCount,
        RangeSet<Long> requiredBytes,
        long maxRowBytes,
        long pageBytes) {
    static final Range<Long> WHOLE_FILE = Range.closedOpen(0L, Long.MAX_VALUE);

    private static final long MAX_PAGE_BYTES_PER_CHUNK = 2 << 20;

    static RowGroupRange select(List<RowGroup> rowGroups, Range<Long> offsets) {
        long precedingRowCount = 0;
        long rowCount = 0;
        long maxRowBytes = 0;
        long pageBytes = 0;
        RangeSet<Long> chunks = TreeRangeSet.create();
        RangeSet<Long> indexes = TreeRangeSet.create();
        for (RowGroup group : rowGroups) {
            if (!offsets.equals(WHOLE_FILE) && !offsets.contains(getMidpoint(group))) {
                precedingRowCount += rowCount == 0 ? group.numRows() : 0;
                continue;
            }
            rowCount += group.numRows();
            long groupBytes = 0;
            long groupPageBytes = 0;
            for (ColumnChunk chunk : group.columns()) {
                addRange(chunks, chunk.chunkStartOffset(), chunk.metaData().totalCompressedSize());
                addRange(indexes, chunk.offsetIndexOffset(), chunk.offsetIndexLength());
                addRange(indexes, chunk.columnIndexOffset(), chunk.columnIndexLength());
                groupBytes += chunk.metaData().totalUncompressedSize();
                groupPageBytes += Math.clamp(chunk.metaData().totalUncompressedSize(), 0, MAX_PAGE_BYTES_PER_CHUNK);
            }
            maxRowBytes = Math.max(maxRowBytes, groupBytes / Math.max(1, group.numRows()));
            pageBytes = Math.max(pageBytes, groupPageBytes);
        }
        // A reader merges requests across the gaps between chunks.
        RangeSet<Long> requiredBytes = ImmutableRangeSet.unionOf(Stream.of(chunks, indexes)
                .filter(ranges -> !ranges.isEmpty())
                .map(RangeSet::span)
                .toList());
        return new RowGroupRange(offsets, precedingRowCount, rowCount, requiredBytes, maxRowBytes, pageBytes);
    }

    static long getMidpoint(RowGroup group) {
        return group.columns().getFirst().chunkStartOffset()
                + group.columns().stream()
                                .mapToLong(chunk -> chunk.metaData().totalCompressedSize())
                                .sum()
                        / 2;
    }

    private static void addRange(RangeSet<Long> ranges, @Nullable Long offset, @Nullable Number length) {
        if (offset != null && length != null && length.longValue() > 0) {
            ranges.add(Range.closedOpen(offset, LongMath.saturatedAdd(offset, length.longValue())));
        }
    }
}
