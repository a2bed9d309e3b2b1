package gangway.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Consecutive rows of a segment, with one {@link Chunk} per column: the unit of work of a scan. Thread-safe. */
final class RowGroup {
    /** The rows in every block but a row group's last. It is part of the format, and fits in a {@link Batch}. */
    static final int BLOCK_ROW_COUNT = 2048;

    static final int MAX_BLOCK_COUNT = 64;

    private final SegmentFile file;
    private final int firstRowIndex;
    private final SegmentFooter.RowGroupEntry entry;
    private final int formatVersion;
    private final @Nullable ShiftedTextCheck textCheck;
    /** The ids of the stored columns in ascending order, and the chunk of each. */
    private final int[] columnIds;

    private final AtomicReferenceArray<SoftReference<Chunk>> cachedChunks;

    RowGroup(
            SegmentFile file,
            int formatVersion,
            int firstRowIndex,
            SegmentFooter.RowGroupEntry entry,
            @Nullable ShiftedTextCheck textCheck) {
        this.formatVersion = formatVersion;
        this.textCheck = textCheck;
        this.file = file;
        this.firstRowIndex = firstRowIndex;
        this.entry = entry;
        columnIds = Ints.toArray(entry.chunksByColumnId().keySet());
        Arrays.sort(columnIds);
        cachedChunks = new AtomicReferenceArray<>(columnIds.length);
    }

    SegmentFile getFile() {
        return file;
    }

    boolean hasPageChecksums() {
        return formatVersion >= 2;
    }

    int getRowCount() {
        return entry.rowCount();
    }

    int getBlockCount() {
        return Math.ceilDiv(getRowCount(), BLOCK_ROW_COUNT);
    }

    int getBlockRowCount(int blockIndex) {
        return Math.min(BLOCK_ROW_COUNT, getRowCount() - blockIndex * BLOCK_ROW_COUNT);
    }

    /** Returns the index in the segment of a block's first row. */
    int getFirstRowIndex(int blockIndex) {
        return firstRowIndex + blockIndex * BLOCK_ROW_COUNT;
    }

    boolean hasChunk(int columnId) {
        return entry.chunksByColumnId().containsKey(columnId);
    }

    /** Returns null if the segment was written without the column. */
    @Nullable
    Chunk findChunk(int columnId) {
        int index = Arrays.binarySearch(columnIds, columnId);
        if (index < 0) {
            return null;
        }
        SoftReference<Chunk> reference = cachedChunks.get(index);
        Chunk chunk = reference == null ? null : reference.get();
        if (chunk != null) {
            return chunk;
        }
        chunk = requireNonNull(readChunk(columnId));
        if (textCheck != null && chunk.isText()) {
            textCheck.requireIntactColumn(columnId);
        }
        cachedChunks.set(index, new SoftReference<>(chunk));
        return chunk;
    }

    /** Like {@link #findChunk}, without the cache and the check for shifted text. */
    @Nullable
    Chunk readChunk(int columnId) {
        Extent extent = entry.chunksByColumnId().get(columnId);
        return extent == null
                ? null
                : file.readMetadata(extent, input -> Chunk.readFrom(input, formatVersion, getRowCount()));
    }

    /** Returns the value in every row of a column that has no chunk. */
    @Nullable
    Object getConstantValue(StoredColumn column) {
        if (column.columnId() == StoredColumn.SHARD.columnId()) {
            return (long) file.getId().shard();
        }
        if (column.columnId() == StoredColumn.WRITE_ID.columnId()) {
            return file.getId().writeId();
        }
        return column.missingValue();
    }

    void verifyChecksums() {
        ExtentReader reader = new ExtentReader();
        for (int columnId : entry.chunksByColumnId().keySet()) {
            requireNonNull(readChunk(columnId)).visitExtents(extent -> reader.verifyExtent(this, extent));
        }
    }
}
