package gangway.storage;

import gangway.columnar.Batch;
import gangway.columnar.RowIdSet;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Encodes rows and deletions into the bytes of one segment. The caller appends those bytes to a
 * {@link PendingSegment} on each replica. Not thread-safe.
 */
public final class SegmentEncoder {
    private static final int MAX_ROW_GROUP_ROW_COUNT = RowGroup.MAX_BLOCK_COUNT * RowGroup.BLOCK_ROW_COUNT;
    private static final long MAX_ROW_GROUP_BYTES = 32L << 20;
    private static final int[] ARRIVAL_ORDER =
            IntStream.range(0, MAX_ROW_GROUP_ROW_COUNT).toArray();
    private static final long FOOTER_BYTES_PER_CHUNK = 80;
    /** The objects around the contents of one container of a bitmap. The bitmap's own take twice this. */
    private static final long BYTES_PER_CONTAINER = 64;

    private final SegmentId id;
    private final List<StoredColumn> columns;
    private final RowOrder rowOrder;
    private final ExtentWriter writer;
    private final List<SegmentFooter.RowGroupEntry> rowGroups = new ArrayList<>();
    private final Map<Long, RoaringBitmap> deletionsByWriteId = new TreeMap<>();
    private final List<ChunkBuffer> buffers = new ArrayList<>();
    private DeletionTimes deletionTimes = DeletionTimes.EMPTY;
    private int bufferedRowCount;
    private long rowCount;
    private long deletionBytes;
    private long unmeasuredDeletionCount;

    /**
     * Creates an encoder for batches that have {@code columns}, in that order.
     *
     * @param output receives the segment's bytes in order, in arrays of at most 256 KiB that it may keep
     */
    public SegmentEncoder(SegmentId id, List<StoredColumn> columns, RowOrder rowOrder, Consumer<byte[]> output) {
        this.rowOrder = rowOrder;
        this.id = id;
        this.columns = columns;
        writer = new ExtentWriter(output);
    }

    /** Appends the rows whose indexes are the {@code selectedCount} elements of {@code selection} from {@code offset}. */
    public void appendRows(Batch batch, int[] selection, int offset, int selectedCount) {
        rowCount += selectedCount;
        if (rowCount > Integer.MAX_VALUE) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "one statement writes more than %s rows to shard %s".formatted(Integer.MAX_VALUE, id.shard()),
                    "Use more shards, or split the statement.");
        }
        for (int startRow = 0; startRow < selectedCount; ) {
            if (buffers.isEmpty()) {
                columns.forEach(column -> buffers.add(new ChunkBuffer(column.type())));
            }
            int count = Math.min(selectedCount - startRow, MAX_ROW_GROUP_ROW_COUNT - bufferedRowCount);
            for (int columnIndex = 0; columnIndex < buffers.size(); columnIndex++) {
                buffers.get(columnIndex)
                        .appendSelected(batch.getColumn(columnIndex), selection, offset + startRow, count);
            }
            startRow += count;
            bufferedRowCount += count;
            if (getRetainedBytes() > MAX_ROW_GROUP_BYTES) {
                flushRowGroup();
            } else if (bufferedRowCount == MAX_ROW_GROUP_ROW_COUNT) {
                writeRowGroup();
            }
        }
    }

    /** Deletes a row of an earlier write in this shard. Returns false if this encoder has already deleted it. */
    public boolean deleteRow(long writeId, long rowIndex) {
        boolean isFirstDeletion = deletionsByWriteId
                .computeIfAbsent(writeId, _ -> new RoaringBitmap())
                .checkedAdd(Math.toIntExact(rowIndex));
        // A measurement visits every container, so this interval keeps its cost per deletion constant.
        if (++unmeasuredDeletionCount > deletionBytes / BYTES_PER_CONTAINER) {
            unmeasuredDeletionCount = 0;
            deletionBytes = measureDeletions();
        }
        return isFirstDeletion;
    }

    /** Returns whether {@link #deleteRow} has named the row. */
    public boolean deletesRow(long writeId, long rowIndex) {
        RoaringBitmap rowIndexes = deletionsByWriteId.get(writeId);
        return rowIndexes != null && rowIndexes.contains((int) rowIndex);
    }

    /** Replaces the deleted rows by {@code ids}. */
    public void replaceDeletions(RowIdSet ids) {
        deletionsByWriteId.clear();
        ids.forEachWrite(deletionsByWriteId::put);
    }

    /** Stores the times of all of this segment's deletions, which otherwise have the time of its commit. */
    public void setDeletionTimes(DeletionTimes times) {
        deletionTimes = times;
    }

    /** Returns about the memory that the deletions need until the segment ends. */
    public long getDeletionBytes() {
        return deletionBytes + deletionTimes.getByteCount();
    }

    /** Returns the deleted rows of a finished segment. */
    public RowIdSet getDeletedIds() {
        return RowIdSet.fromBitmaps(deletionsByWriteId);
    }

    /** Returns the size of the row buffers, which {@link #flushRowGroup} frees. */
    public long getRetainedBytes() {
        long retainedBytes = writer.getRetainedBytes();
        for (ChunkBuffer buffer : buffers) {
            retainedBytes += buffer.getRetainedBytes();
        }
        return retainedBytes;
    }

    /** Returns the memory that the finished row groups hold until the segment ends. */
    public long getFooterBytes() {
        return FOOTER_BYTES_PER_CHUNK * rowGroups.size() * columns.size();
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Ends the current row group early, and frees the row buffers. */
    public void flushRowGroup() {
        if (bufferedRowCount > 0) {
            writeRowGroup();
        }
        buffers.clear();
        writer.flush();
    }

    /** Emits the remaining bytes, and returns the size of the segment. */
    public long finishSegment() {
        if (bufferedRowCount > 0) {
            writeRowGroup();
        }
        buffers.clear();
        new SegmentFooter(SegmentFooter.FORMAT_VERSION, id, rowGroups, deletionsByWriteId, deletionTimes)
                .writeTo(writer);
        writer.flush();
        return writer.getByteCount();
    }

    /** Counts the contents twice, for the spare capacity of the arrays and the encoded copy. */
    private long measureDeletions() {
        long byteCount = 0;
        for (RoaringBitmap rowIndexes : deletionsByWriteId.values()) {
            byteCount +=
                    2 * rowIndexes.getLongSizeInBytes() + BYTES_PER_CONTAINER * (rowIndexes.getContainerCount() + 2);
        }
        return byteCount;
    }

    private void writeRowGroup() {
        Batch rows = new Batch(
                bufferedRowCount, buffers.stream().map(ChunkBuffer::build).toArray(Vector[]::new));
        int[] order = rowOrder.orderRows(rows);
        ChunkEncoder chunkEncoder = new ChunkEncoder(writer, order == null ? ARRIVAL_ORDER : order, bufferedRowCount);
        Map<Integer, Extent> chunks = new TreeMap<>();
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            StoredColumn column = columns.get(columnIndex);
            chunks.put(
                    column.columnId(),
                    chunkEncoder.writeChunk(
                            column.type(), rows.getColumn(columnIndex), rowOrder.isKeyColumn(columnIndex)));
        }
        rowGroups.add(new SegmentFooter.RowGroupEntry(bufferedRowCount, chunks));
        buffers.forEach(ChunkBuffer::clear);
        bufferedRowCount = 0;
    }
}
