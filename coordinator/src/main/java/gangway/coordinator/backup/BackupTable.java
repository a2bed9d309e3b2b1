package gangway.coordinator.backup;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import gangway.columnar.ColumnStatistics;
import gangway.control.catalog.Epoch;
import gangway.control.catalog.FileId;
import gangway.control.catalog.LayoutChange;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.RewriteMarks;
import gangway.control.catalog.Segment;
import gangway.control.catalog.Table;
import gangway.control.catalog.TableHistory;
import gangway.control.catalog.WriteHistory;
import gangway.control.catalog.WriteSet;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A table as a {@link BackupManifest} stores it. A restore ignores {@code statistics}, which only 0.4.0 and earlier wrote.
 *
 * @param rowCount an estimate for the table of a snapshot
 * @param source null in backups of 0.5.0 and earlier
 */
public record BackupTable(
        TableDefinition definition,
        ObjectAttributes attributes,
        List<ShardSegments> shards,
        long rowCount,
        Map<Integer, ColumnStatistics> statistics,
        @Nullable Source source) {

    /** The segments of a shard in scan order. A restore ignores {@code replicas}, which only 0.2.0 and earlier wrote. */
    public record ShardSegments(List<Segment> segments, List<UnusedReplica> replicas) {
        public long[] getWriteIds() {
            return segments.stream().mapToLong(Segment::writeId).toArray();
        }
    }

    public record UnusedReplica(
            int workerIndex, Set<Long> missingWriteIds, boolean isRetiring, long validFromVersion) {}

    /**
     * The stored table whose segments these are.
     *
     * @param pastTimeMicros the time of the snapshot whose rows the table has, or 0 for the live rows
     */
    public record Source(long tableId, long groupId, long pastTimeMicros, long historyRetentionMillis) {}

    public long getId() {
        return definition.id();
    }

    public long getStoredTableId() {
        return source == null ? getId() : source.tableId();
    }

    public long getPastTimeMicros() {
        return source == null ? 0 : source.pastTimeMicros();
    }

    public boolean isSnapshotCopy() {
        return getPastTimeMicros() != 0;
    }

    long getHistoryRetentionMillis() {
        return source == null ? TableHistory.DEFAULT_RETENTION_MILLIS : source.historyRetentionMillis();
    }

    static BackupTable fromTable(Table table, TableHistory history) {
        long retentionMillis = switch (history) {
            case TableHistory(
                    String _,
                    long retention,
                    long _,
                    long _,
                    long _,
                    List<Epoch> _,
                    var _,
                    TableHistory.Drop _,
                    long _,
                    long _) -> retention;
        };
        return switch (table) {
            case Table(
                    var definition,
                    var attributes,
                    long _,
                    WriteSet _,
                    var _,
                    long _,
                    WriteHistory _,
                    RewriteMarks _,
                    LayoutChange _) -> create(definition, attributes, table, 0, retentionMillis);
        };
    }

    /** {@code past} has the segments that may have rows of {@code timeMicros}. */
    static BackupTable fromSnapshot(
            TableDefinition definition, ObjectAttributes attributes, Table past, long timeMicros) {
        return create(definition, attributes, past, timeMicros, TableHistory.DEFAULT_RETENTION_MILLIS);
    }

    private static BackupTable create(
            TableDefinition definition,
            ObjectAttributes attributes,
            Table stored,
            long pastTimeMicros,
            long retentionMillis) {
        // A view, so that only the shard that is being encoded is in memory.
        List<ShardSegments> shards = Lists.transform(
                ContiguousSet.closedOpen(0, definition.getShardCount()).asList(),
                shard -> new ShardSegments(stored.writes().listSegments(shard), List.of()));
        return new BackupTable(
                definition,
                attributes,
                shards,
                stored.writes().getRowCount(),
                Map.of(),
                new Source(stored.getId(), stored.groupId(), pastTimeMicros, retentionMillis));
    }

    /** Passes each segment and its size in bytes to {@code action}. */
    public void forEachSegment(ObjLongConsumer<FileId> action) {
        for (int shard = 0; shard < shards.size(); shard++) {
            for (Segment segment : shards.get(shard).segments()) {
                action.accept(new FileId(getStoredTableId(), shard, segment.writeId()), segment.byteCount());
            }
        }
    }

    public List<Integer> listColumnIdsWithMissingValue() {
        return definition.columns().stream()
                .filter(column -> column.missingValue() != null)
                .map(ColumnDefinition::id)
                .toList();
    }

    /** Returns this table with a missing value in only those columns whose id matches {@code isUsed}. */
    public BackupTable retainMissingValues(IntPredicate isUsed) {
        return new BackupTable(
                definition.discardMissingValues(isUsed.negate()), attributes, shards, rowCount, statistics, source);
    }

    /** Returns what the server needs to recreate the table. */
    public BackupTable withoutSegments() {
        return new BackupTable(definition, attributes, List.of(), rowCount, Map.of(), source);
    }
}
