package gangway.storage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * One pass over some shards of a table. Its cursors take row groups from a shared queue, so together they return each
 * live, matching row exactly once; a single cursor returns them in write order. Thread-safe.
 */
public final class TableScan {
    /** A row group, and the indexes in its segment of the rows that the scanned version has deleted. */
    record Morsel(RowGroup rowGroup, @Nullable RoaringBitmap deletedRows) {}

    private final List<StoredColumn> columns;
    private final List<ColumnFilter> filters;
    private final List<Morsel> morsels = new ArrayList<>();
    private final AtomicInteger nextMorselIndex = new AtomicInteger();

    TableScan(List<List<Segment>> segmentsByShard, List<StoredColumn> columns, List<ColumnFilter> filters) {
        this.columns = columns;
        this.filters = filters;
        segmentsByShard.forEach(this::addShard);
    }

    /** Returns a cursor for one thread. */
    public ScanCursor openCursor() {
        return new ScanCursor(this, columns, filters);
    }

    @Nullable
    Morsel takeMorsel() {
        int index = nextMorselIndex.getAndIncrement();
        return index < morsels.size() ? morsels.get(index) : null;
    }

    private void addShard(List<Segment> segments) {
        Map<Long, RoaringBitmap> deletionsByWriteId = new HashMap<>();
        for (Segment segment : segments) {
            segment.deletionsByWriteId()
                    .forEach((writeId, rows) ->
                            deletionsByWriteId.merge(writeId, rows, (left, right) -> RoaringBitmap.or(left, right)));
        }
        for (Segment segment : segments) {
            RoaringBitmap deletedRows =
                    deletionsByWriteId.get(segment.file().getId().writeId());
            for (RowGroup rowGroup : segment.rowGroups()) {
                morsels.add(new Morsel(rowGroup, deletedRows));
            }
        }
    }
}
