package gangway.storage;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Consecutive rows of a segment, with one {@link Chunk} per column: the unit of work of a scan. Thread-safe. */
final class RowGroup {
    /** The rows in every block but a row group's last. It is part of the format, and fits in a {@link Batch}. */
    static final int BLOCK_ROW_COUNT = 2048;

    static final int MAX_BLOCK_COUNT = 64;

    private static final int SHARD_BIT_COUNT = 12;

    private final SegmentFile file;
    private final int firstRowIndex;
    private final int rowCount;
    private final ChunkDirectory directory;
    private final int rowGroupIndex;
    private final int formatVersion;
    private final @Nullable ShiftedTextCheck textCheck;

    RowGroup(
            SegmentFile file,
            int formatVersion,
            int firstRowIndex,
            int rowCount,
            ChunkDirectory directory,
            int rowGroupIndex,
            @Nullable ShiftedTextCheck textCheck) {
        this.formatVersion = formatVersion;
        this.textCheck = textCheck;
        this.file = file;
        this.firstRowIndex = firstRowIndex;
        this.rowCount = rowCount;
        this.directory = directory;
        this.rowGroupIndex = rowGroupIndex;
    }

    SegmentFile getFile() {
        return file;
    }

    boolean hasPageChecksums() {
        return formatVersion >= 2;
    }

    int getRowCount() {
        return rowCount;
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
        return Arrays.binarySearch(directory.loadColumns(rowGroupIndex).columnIds(), columnId) >= 0;
    }

    /** Returns null if the segment was written without the column. */
    @Nullable
    Chunk findChunk(int columnId) {
        ChunkDirectory.Columns columns = directory.loadColumns(rowGroupIndex);
        int index = Arrays.binarySearch(columns.columnIds(), columnId);
        if (index < 0) {
            return null;
        }
        SoftReference<Chunk> reference = columns.cachedChunks().get(index);
        Chunk chunk = reference == null ? null : reference.get();
        if (chunk != null) {
            return chunk;
        }
        chunk = requireNonNull(readChunk(columnId));
        if (textCheck != null && chunk.isText()) {
            textCheck.requireIntactColumn(columnId);
        }
        columns.cachedChunks().set(index, new SoftReference<>(chunk));
        return chunk;
    }

    /** Like {@link #findChunk}, without the cache and the check for shifted text. */
    @Nullable
    Chunk readChunk(int columnId) {
        ChunkDirectory.Columns columns = directory.loadColumns(rowGroupIndex);
        int index = Arrays.binarySearch(columns.columnIds(), columnId);
        return index < 0
                ? null
                : file.readMetadata(
                        columns.extents().get(index), input -> Chunk.readFrom(input, formatVersion, getRowCount()));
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
        if (column.columnId() == StoredColumn.FILE_ID.columnId()) {
            // A table has at most 4,096 shards, and a write id is a log index.
            return file.getId().writeId() << SHARD_BIT_COUNT | file.getId().shard();
        }
        return column.missingValue();
    }

    void verifyChecksums() {
        ExtentReader reader = new ExtentReader();
        for (int columnId : directory.loadColumns(rowGroupIndex).columnIds()) {
            requireNonNull(readChunk(columnId)).visitExtents(extent -> reader.verifyExtent(this, extent));
        }
    }
}
