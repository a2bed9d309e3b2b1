package gangway.storage;

import com.google.common.collect.Lists;
import gangway.columnar.RowIdSet;
import gangway.columnar.SortBound;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * One pass over some shards of a table. Together its cursors return each live, matching row exactly once; a single cursor
 * returns each shard's rows in stored order. Thread-safe.
 *
 * <p>A cursor stays in one row group until it ends, so that what it and the operators derive from a dictionary is used
 * for all of the group's rows. When no row group is left, cursors share the morsels of the unfinished ones.
 */
public final class TableScan {
    private static final int MORSELS_PER_ROW_GROUP = 16;

    /** The blocks of a row group that no cursor has taken yet. */
    static final class PendingRowGroup {
        final RowGroup rowGroup;
        /** The indexes in the segment of the rows that the scanned version has deleted. */
        final @Nullable RoaringBitmap deletedRows;

        private final AtomicInteger takenBlockCount = new AtomicInteger();

        private PendingRowGroup(RowGroup rowGroup, @Nullable RoaringBitmap deletedRows) {
            this.rowGroup = rowGroup;
            this.deletedRows = deletedRows;
        }

        /** Records that no row can match. */
        void skipAllBlocks() {
            takenBlockCount.set(rowGroup.getBlockCount());
        }
    }

    /** The blocks from {@code startBlockIndex} up to {@code endBlockIndex}. */
    record Morsel(int startBlockIndex, int endBlockIndex) {}

    private final List<StoredColumn> columns;
    private final List<PreparedFilter> filters;
    /** Element {@code i} holds each shard's row group {@code i}. */
    private final List<Queue<PendingRowGroup>> rounds = new ArrayList<>();

    private final Queue<PendingRowGroup> startedRowGroups = new ArrayDeque<>();
    private int roundIndex;
    private @Nullable SortBound sortBound;
    private int sortColumnIndex;
    private boolean isReversed;

    TableScan(
            List<List<OpenSegment>> segmentsByShard,
            List<StoredColumn> columns,
            List<ColumnFilter> filters,
            RowVisibility visibility) {
        this.columns = columns;
        this.filters =
                List.copyOf(Lists.transform(HiddenRows.addTimeFilters(visibility, filters), PreparedFilter::prepare));
        segmentsByShard.forEach(segments -> addShard(segments, visibility));
    }

    /** Returns a cursor for one thread. */
    public ScanCursor openCursor() {
        return new ScanCursor(this, columns, filters, sortBound, sortColumnIndex);
    }

    /** Permits the cursors, of which none is open yet, to skip rows by the integer at {@code columnIndex} of the scan. */
    public void setSortBound(int columnIndex, SortBound bound) {
        sortBound = bound;
        sortColumnIndex = columnIndex;
        // Times and ids tend to grow in write order, so the greatest are found first from the end.
        isReversed = bound.isDescending();
    }

    /** Returns a row group that may have morsels left, or null at the end of the scan. */
    synchronized @Nullable PendingRowGroup takeRowGroup() {
        startedRowGroups.removeIf(started -> started.takenBlockCount.get() >= started.rowGroup.getBlockCount());
        PendingRowGroup pending = null;
        while (pending == null && roundIndex < rounds.size()) {
            pending = rounds.get(isReversed ? rounds.size() - 1 - roundIndex : roundIndex)
                    .poll();
            roundIndex += pending == null ? 1 : 0;
        }
        pending = pending == null ? startedRowGroups.poll() : pending;
        if (pending != null) {
            startedRowGroups.add(pending);
        }
        return pending;
    }

    @Nullable
    Morsel takeMorsel(PendingRowGroup pending) {
        int blockCount = pending.rowGroup.getBlockCount();
        int morselBlockCount = Math.ceilDiv(blockCount, MORSELS_PER_ROW_GROUP);
        int start = pending.takenBlockCount.getAndAdd(morselBlockCount);
        int end = Math.min(start + morselBlockCount, blockCount);
        if (start >= end) {
            return null;
        }
        return isReversed ? new Morsel(blockCount - end, blockCount - start) : new Morsel(start, end);
    }

    /** Adds the rows that are live in {@code segments}, and that {@code laterSegments} of their shard delete. */
    void addDeletedRows(List<OpenSegment> segments, List<OpenSegment> laterSegments) {
        RowIdSet earlierIds = Deletions.collectIds(segments);
        RowIdSet allIds = earlierIds.computeUnion(Deletions.collectIds(laterSegments));
        Queue<PendingRowGroup> rowGroups = new ArrayDeque<>();
        for (OpenSegment segment : segments) {
            RoaringBitmap earlierRows = segment.locator().findPositions(earlierIds);
            RoaringBitmap allRows = segment.locator().findPositions(allIds);
            if (allRows == null) {
                continue;
            }
            RoaringBitmap rows = earlierRows == null ? allRows : RoaringBitmap.andNot(allRows, earlierRows);
            for (RowGroup rowGroup : segment.rowGroups()) {
                long start = rowGroup.getFirstRowIndex(0);
                long end = start + rowGroup.getRowCount();
                if (rows.intersects(start, end)) {
                    rowGroups.add(new PendingRowGroup(
                            rowGroup, RoaringBitmap.flip(rows.selectRange(start, end), start, end)));
                }
            }
        }
        rounds.add(rowGroups);
    }

    private void addShard(List<OpenSegment> segments, RowVisibility visibility) {
        Function<OpenSegment, @Nullable RoaringBitmap> hiddenRows = HiddenRows.locateRows(visibility, segments);
        int rowGroupIndex = 0;
        for (OpenSegment segment : segments) {
            RoaringBitmap deletedRows = hiddenRows.apply(segment);
            for (RowGroup rowGroup : segment.rowGroups()) {
                if (rowGroupIndex == rounds.size()) {
                    rounds.add(new ArrayDeque<>());
                }
                rounds.get(rowGroupIndex++).add(new PendingRowGroup(rowGroup, deletedRows));
            }
        }
    }
}
