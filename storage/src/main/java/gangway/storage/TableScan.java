package gangway.storage;

import gangway.columnar.SortBound;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * One pass over some shards of a table. Its cursors take morsels from a shared queue, so together they return each
 * live, matching row exactly once; a single cursor returns each shard's rows in write order. Thread-safe.
 *
 * <p>The shards advance in step. Rows that were loaded together tend to have nearby keys, so the parts of join and group
 * tables that one shard's morsel brings into the CPU cache serve the other shards' too.
 */
public final class TableScan {
    private static final int BLOCKS_PER_MORSEL = 4;

    /** The blocks of a row group that no cursor has taken yet. */
    static final class PendingRowGroup {
        final RowGroup rowGroup;
        /** The indexes in the segment of the rows that the scanned version has deleted. */
        final @Nullable RoaringBitmap deletedRows;
        /** Set when the zone maps have shown that no row can match. */
        volatile boolean isExcluded;

        private int nextBlockIndex;

        private PendingRowGroup(RowGroup rowGroup, @Nullable RoaringBitmap deletedRows) {
            this.rowGroup = rowGroup;
            this.deletedRows = deletedRows;
        }
    }

    /** The blocks from {@code startBlockIndex} up to {@code endBlockIndex}. */
    record Morsel(PendingRowGroup source, int startBlockIndex, int endBlockIndex) {}

    private final List<StoredColumn> columns;
    private final List<ColumnFilter> filters;
    /** Element {@code i} holds each shard's row group {@code i}. */
    private final List<Queue<PendingRowGroup>> rounds = new ArrayList<>();

    private int roundIndex;
    private @Nullable SortBound sortBound;
    private int sortColumnId;
    private boolean isReversed;

    TableScan(List<List<Segment>> segmentsByShard, List<StoredColumn> columns, List<ColumnFilter> filters) {
        this.columns = columns;
        this.filters = filters;
        segmentsByShard.forEach(this::addShard);
    }

    /** Returns a cursor for one thread. */
    public ScanCursor openCursor() {
        return new ScanCursor(this, columns, filters);
    }

    /** Permits the cursors, of which none is open yet, to skip blocks by the integer at {@code columnIndex} of the scan. */
    public void setSortBound(int columnIndex, SortBound bound) {
        sortBound = bound;
        sortColumnId = columns.get(columnIndex).columnId();
        // Times and ids tend to grow in write order, so the greatest are found first from the end.
        isReversed = bound.isDescending();
    }

    boolean isWithinSortBound(RowGroup rowGroup, int blockIndex) {
        if (sortBound == null) {
            return true;
        }
        Chunk chunk = rowGroup.findChunk(sortColumnId);
        if (chunk == null) {
            return true;
        }
        IntegerBlock block = chunk.blocks().get(blockIndex);
        return sortBound.needsBlock(block.minimum(), block.maximum(), block.hasNulls());
    }

    synchronized @Nullable Morsel takeMorsel() {
        while (roundIndex < rounds.size()) {
            Queue<PendingRowGroup> round = (isReversed ? rounds.reversed() : rounds).get(roundIndex);
            PendingRowGroup pending = round.poll();
            if (pending == null) {
                roundIndex++;
            } else if (!pending.isExcluded && pending.nextBlockIndex < pending.rowGroup.getBlockCount()) {
                int startBlockIndex = pending.nextBlockIndex;
                pending.nextBlockIndex =
                        Math.min(startBlockIndex + BLOCKS_PER_MORSEL, pending.rowGroup.getBlockCount());
                round.add(pending);
                int blockCount = pending.rowGroup.getBlockCount();
                return isReversed
                        ? new Morsel(pending, blockCount - pending.nextBlockIndex, blockCount - startBlockIndex)
                        : new Morsel(pending, startBlockIndex, pending.nextBlockIndex);
            }
        }
        return null;
    }

    private void addShard(List<Segment> segments) {
        Map<Long, RoaringBitmap> deletionsByWriteId = new HashMap<>();
        for (Segment segment : segments) {
            segment.deletionsByWriteId()
                    .forEach((writeId, rows) ->
                            deletionsByWriteId.merge(writeId, rows, (left, right) -> RoaringBitmap.or(left, right)));
        }
        int rowGroupIndex = 0;
        for (Segment segment : segments) {
            RoaringBitmap deletedRows =
                    deletionsByWriteId.get(segment.file().getId().writeId());
            for (RowGroup rowGroup : segment.rowGroups()) {
                if (rowGroupIndex == rounds.size()) {
                    rounds.add(new ArrayDeque<>());
                }
                rounds.get(rowGroupIndex++).add(new PendingRowGroup(rowGroup, deletedRows));
            }
        }
    }
}
