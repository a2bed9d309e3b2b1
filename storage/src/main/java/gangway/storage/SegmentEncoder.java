package gangway.storage;

import gangway.columnar.Batch;
import gangway.columnar.RowIdSet;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Encodes rows and deletions into the bytes of one segment. The caller appends those bytes to a
 * {@link PendingSegment} on each replica. Not thread-safe.
 */
public final class SegmentEncoder {
    private static final int MAX_ROW_GROUP_ROW_COUNT = RowGroup.MAX_BLOCK_COUNT * RowGroup.BLOCK_ROW_COUNT;
    private static final long MAX_ROW_GROUP_BYTES = 32L << 20;

    private final SegmentId id;
    private final List<StoredColumn> columns;
    private final RowOrder rowOrder;
    private final ExtentWriter writer;
    private final List<SegmentFooter.RowGroupEntry> rowGroups = new ArrayList<>();
    private final Map<Long, RoaringBitmap> deletionsByWriteId = new TreeMap<>();
    private final List<VectorBuilder> builders = new ArrayList<>();
    private int bufferedRowCount;
    private long rowCount;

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
            if (builders.isEmpty()) {
                columns.forEach(column -> builders.add(new VectorBuilder(column.type())));
            }
            int count = Math.min(selectedCount - startRow, MAX_ROW_GROUP_ROW_COUNT - bufferedRowCount);
            for (int columnIndex = 0; columnIndex < builders.size(); columnIndex++) {
                builders.get(columnIndex)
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
        return deletionsByWriteId
                .computeIfAbsent(writeId, _ -> new RoaringBitmap())
                .checkedAdd(Math.toIntExact(rowIndex));
    }

    /** Returns the deleted rows of a finished segment. */
    public RowIdSet getDeletedIds() {
        return RowIdSet.fromBitmaps(deletionsByWriteId);
    }

    /** Returns the size of the row buffers, which {@link #flushRowGroup} frees. */
    public long getRetainedBytes() {
        long retainedBytes = 0;
        for (VectorBuilder builder : builders) {
            retainedBytes += builder.getRetainedBytes();
        }
        return retainedBytes;
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Ends the current row group early, and frees the row buffers. */
    public void flushRowGroup() {
        if (bufferedRowCount > 0) {
            writeRowGroup();
        }
        builders.clear();
    }

    /** Emits the remaining bytes, and returns the size of the segment. */
    public long finishSegment() {
        flushRowGroup();
        new SegmentFooter(SegmentFooter.FORMAT_VERSION, id, rowGroups, deletionsByWriteId).writeTo(writer);
        writer.flush();
        return writer.getByteCount();
    }

    private void writeRowGroup() {
        ChunkEncoder chunkEncoder = new ChunkEncoder(writer);
        int[] order = rowOrder.orderRows(new Batch(
                bufferedRowCount, builders.stream().map(VectorBuilder::build).toArray(Vector[]::new)));
        Map<Integer, Extent> chunks = new TreeMap<>();
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            VectorBuilder values = builders.get(columnIndex);
            if (order != null) {
                values = new VectorBuilder(values.getType());
                values.appendSelected(builders.get(columnIndex).build(), order, 0, bufferedRowCount);
            }
            chunks.put(
                    columns.get(columnIndex).columnId(),
                    chunkEncoder.writeChunk(values, rowOrder.isKeyColumn(columnIndex)));
        }
        rowGroups.add(new SegmentFooter.RowGroupEntry(bufferedRowCount, chunks));
        builders.forEach(VectorBuilder::clear);
        bufferedRowCount = 0;
    }
}
