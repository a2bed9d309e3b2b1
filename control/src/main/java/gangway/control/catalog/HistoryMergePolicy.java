package gangway.control.catalog;

import java.util.ArrayList;
import java.util.List;

/** Decides which history segments of a table's current epoch are merged, or reduced to the rows that snapshots need. */
public final class HistoryMergePolicy {
    /** A reduction takes no further segment of a shard after this many rows. */
    private static final long MAX_REDUCED_ROW_COUNT = 1 << 20;

    private final DeletedRows rows;
    private final RetainedTimes times;

    public HistoryMergePolicy(Catalog catalog, Table table) {
        TableHistory history = catalog.history().getHistory(table);
        rows = history.epochs().getLast().deletedRows();
        times = catalog.history()
                .getRetainedTimes(table.getId(), history.horizonMicros())
                .startAt(history.epochs().getLast().startMicros());
    }

    public boolean needsMerge() {
        return rows.writes().findNonEmptyShards().stream()
                .anyMatch(shard -> !selectSegments(shard, /* isExpired= */ true).isEmpty()
                        || !selectSegments(shard, /* isExpired= */ false).isEmpty());
    }

    /** Selects among the segments on one side of the horizon, so that the rows of snapshots are not rewritten with each merge. */
    public List<Segment> selectSegments(int shard, boolean isExpired) {
        List<Segment> candidates = new ArrayList<>();
        List<Segment> reducible = new ArrayList<>();
        long reducedRowCount = 0;
        for (Write write : rows.writes().listWrites(shard)) {
            if (isExpired == (rows.getMaxDeletionMicros(write) <= times.horizonMicros())) {
                Segment segment = write.getPart(shard).segment();
                candidates.add(segment);
                if (isExpired && reducedRowCount < MAX_REDUCED_ROW_COUNT && !rows.isOnlyForSnapshots(write, times)) {
                    reducible.add(segment);
                    reducedRowCount += segment.rowCount();
                }
            }
        }
        return reducible.isEmpty() ? CompactionPolicy.selectSmallSegments(candidates) : reducible;
    }
}
