package gangway.worker.task;

import static com.google.common.base.Preconditions.checkState;

import gangway.columnar.RowIdSet;
import gangway.rpc.query.TaskReport;
import gangway.storage.PendingSegment;
import gangway.storage.RowOrder;
import gangway.storage.SegmentEncoder;
import gangway.storage.SegmentId;
import gangway.storage.SegmentStore;
import gangway.storage.ShardVersion;
import gangway.storage.StoredColumn;
import gangway.worker.replica.UnwritableSegmentException;
import java.io.IOException;
import java.util.List;
import java.util.function.IntConsumer;

/** The segment that one write adds to one shard, while it is being encoded. Not thread-safe. */
final class ShardWriter implements AutoCloseable {
    private final SegmentId id;
    private final PendingSegment file;
    private final SegmentEncoder encoder;
    private final IntConsumer onWritten;
    private long deletedRowCount;
    private long byteCount;
    private boolean ownsFile = true;

    ShardWriter(
            SegmentStore store, SegmentId id, List<StoredColumn> columns, RowOrder rowOrder, IntConsumer onWritten) {
        this.onWritten = onWritten;
        this.id = id;
        file = store.createSegment(id);
        encoder = new SegmentEncoder(id, columns, rowOrder, this::appendBytes);
    }

    SegmentId getId() {
        return id;
    }

    SegmentEncoder getEncoder() {
        return encoder;
    }

    /** Returns the memory that ending a row group does not free. */
    long getFixedBytes() {
        return encoder.getFooterBytes() + encoder.getDeletionBytes() + file.getBufferedByteCount();
    }

    /** Returns false if this write has already deleted the row. */
    boolean deleteRow(long writeId, long rowIndex) {
        boolean isFirstDeletion = encoder.deleteRow(writeId, rowIndex);
        deletedRowCount += isFirstDeletion ? 1 : 0;
        return isFirstDeletion;
    }

    /** Deletes, in place of the source rows that {@link #deleteRow} has named, their copies in {@code copyWriteIds}. */
    void translateDeletions(SegmentStore store, long[] copyWriteIds) {
        RowIdSet copies =
                store.findCopiedRows(id.tableId(), new ShardVersion(id.shard(), copyWriteIds), encoder.getDeletedIds());
        long[] copyCount = {0};
        copies.forEachWrite((_, positions) -> copyCount[0] += positions.getLongCardinality());
        checkState(
                copyCount[0] == deletedRowCount,
                "%s deletes %s rows, which have %s copies",
                id,
                deletedRowCount,
                copyCount[0]);
        encoder.replaceDeletions(copies);
    }

    /** Encodes the remaining rows, and passes the segment to {@code replicator}. */
    void finishFile(SegmentReplicator replicator) {
        byteCount = encoder.finishSegment();
        replicator.addSegment(id, file);
        ownsFile = false;
    }

    TaskReport.ShardFile describeFile(List<Integer> durableWorkers, boolean isCompaction) {
        return new TaskReport.ShardFile(
                id.shard(),
                encoder.getRowCount(),
                deletedRowCount,
                byteCount,
                durableWorkers,
                (isCompaction ? RowIdSet.EMPTY : encoder.getDeletedIds()).encodeBytes());
    }

    @Override
    public void close() throws IOException {
        if (ownsFile) {
            file.close();
        }
    }

    private void appendBytes(byte[] bytes) {
        try {
            file.appendBytes(bytes);
            onWritten.accept(bytes.length);
        } catch (IOException exception) {
            throw new UnwritableSegmentException(id, exception);
        }
    }
}
