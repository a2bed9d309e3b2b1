package gangway.worker.task;

import com.google.common.collect.Lists;
import gangway.columnar.KeyFilter;
import gangway.columnar.SortBound;
import gangway.engine.context.BatchReader;
import gangway.engine.context.BatchSource;
import gangway.engine.context.DriverContext;
import gangway.engine.context.Quota;
import gangway.plan.node.PlanNode;
import gangway.plan.node.ScanColumn;
import gangway.rpc.query.HistoryScan;
import gangway.rpc.query.TaskAssignment;
import gangway.storage.ColumnFilter;
import gangway.storage.RowVisibility;
import gangway.storage.ScanCursor;
import gangway.storage.SegmentStore;
import gangway.storage.ShardVersion;
import gangway.storage.StoredColumn;
import gangway.storage.TableScan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Presents the task's shards of one table, as of the grant's catalog version, to the engine. Thread-safe. */
final class ScanSource implements BatchSource {
    /** A column's blocks, decoded values and chunk metadata in one cursor. */
    private static final long BYTES_PER_COLUMN = 8 << 10;

    /** The memory that every driver gets for free covers these. */
    private static final int MAX_UNCOUNTED_COLUMN_COUNT = 100;

    /** A segment's write id and its entry in the scan's queue. */
    private static final long BYTES_PER_SEGMENT = 64;

    private static final int MAX_UNCOUNTED_SEGMENT_COUNT = 4096;

    private final Quota memory;
    private final long queueBytes;
    private final long cursorBytes;
    private final TableScan scan;

    private final List<ScanCursor> cursors = new ArrayList<>();
    private final List<Map.Entry<Integer, KeyFilter>> keyFilters = new ArrayList<>();
    private int cursorCount;
    private long finishedRowCount;

    ScanSource(
            SegmentStore store,
            Quota memory,
            PlanNode.TableScan node,
            TaskAssignment.ShardScan assignment,
            boolean isCompaction) {
        this.memory = memory;
        cursorBytes = BYTES_PER_COLUMN * Math.max(0, node.columns().size() - MAX_UNCOUNTED_COLUMN_COUNT);
        long segmentCount =
                assignment.writeIds().stream().mapToLong(ids -> ids.length).sum();
        // A compaction is the only way to reduce segmentCount, so it must not fail because of it.
        queueBytes = isCompaction ? 0 : BYTES_PER_SEGMENT * Math.max(0, segmentCount - MAX_UNCOUNTED_SEGMENT_COUNT);
        if (queueBytes > 0) {
            memory.reserve(queueBytes);
        }
        List<ShardVersion> shards = new ArrayList<>(assignment.shards().length);
        for (int index = 0; index < assignment.shards().length; index++) {
            shards.add(new ShardVersion(
                    assignment.shards()[index], assignment.writeIds().get(index)));
        }
        List<StoredColumn> columns = List.copyOf(Lists.transform(node.columns(), ScanSource::convertColumn));
        scan = assignment.deletingWriteIds() != null
                ? store.openScanOfDeletedRows(node.tableId(), shards, assignment.deletingWriteIds(), columns)
                : store.openScan(
                        assignment.getStoredTableId(node.tableId()),
                        shards,
                        columns,
                        List.copyOf(Lists.transform(
                                node.domains(),
                                domain -> new ColumnFilter(convertColumn(domain.column()), domain.domain()))),
                        selectVisibility(assignment.history()));
    }

    @Override
    public void addKeyFilter(int columnIndex, KeyFilter keys) {
        keyFilters.add(Map.entry(columnIndex, keys));
    }

    @Override
    public void setSortBound(int columnIndex, SortBound bound) {
        scan.setSortBound(columnIndex, bound);
    }

    @Override
    public BatchReader openReader(DriverContext driver) {
        if (cursorBytes > 0) {
            memory.reserve(cursorBytes);
        }
        ScanCursor cursor = scan.openCursor();
        keyFilters.forEach(filter -> cursor.addKeyFilter(filter.getKey(), filter.getValue()));
        synchronized (this) {
            cursors.add(cursor);
            cursorCount++;
        }
        Runnable checkpoint = driver::checkpoint;
        return () -> cursor.readBatch(checkpoint);
    }

    /** Frees the buffers of the cursors, which the task may outlast by far. */
    @Override
    public synchronized void finishReading() {
        finishedRowCount = getScannedRowCount();
        cursors.clear();
    }

    /** Ends the scan. */
    synchronized void releaseMemory() {
        long reservedBytes = queueBytes + cursorBytes * cursorCount;
        if (reservedBytes > 0) {
            memory.release(reservedBytes);
        }
    }

    synchronized long getScannedRowCount() {
        long rowCount = finishedRowCount;
        for (ScanCursor cursor : cursors) {
            rowCount += cursor.getScannedRowCount();
        }
        return rowCount;
    }

    private static StoredColumn convertColumn(ScanColumn column) {
        return new StoredColumn(column.id(), column.type(), column.missingValue());
    }

    private static RowVisibility selectVisibility(@Nullable HistoryScan history) {
        return switch (history) {
            case HistoryScan.PastRead past -> new RowVisibility.Past(past.timeMicros());
            case HistoryScan.Compaction compaction
            when compaction.output() == HistoryScan.Output.DELETED_ROWS -> new RowVisibility.Deleted();
            case null, default -> new RowVisibility.Live();
        };
    }
}
