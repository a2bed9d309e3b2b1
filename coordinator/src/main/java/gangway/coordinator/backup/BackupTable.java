package gangway.coordinator.backup;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import gangway.columnar.ColumnStatistics;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Segment;
import gangway.control.catalog.Table;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/** A table as a {@link BackupManifest} stores it. A restore ignores {@code statistics}, which only 0.4.0 and earlier wrote. */
public record BackupTable(
        TableDefinition definition,
        ObjectAttributes attributes,
        List<ShardSegments> shards,
        long rowCount,
        Map<Integer, ColumnStatistics> statistics) {

    /** The segments of a shard in scan order. A restore ignores {@code replicas}, which only 0.2.0 and earlier wrote. */
    public record ShardSegments(List<Segment> segments, List<UnusedReplica> replicas) {
        public long[] getWriteIds() {
            return segments.stream().mapToLong(Segment::writeId).toArray();
        }
    }

    public record UnusedReplica(
            int workerIndex, Set<Long> missingWriteIds, boolean isRetiring, long validFromVersion) {}

    public long getId() {
        return definition.id();
    }

    static BackupTable fromTable(Table table) {
        // A view, so that only the shard that is being encoded is in memory.
        List<ShardSegments> shards = Lists.transform(
                ContiguousSet.closedOpen(0, table.definition().getShardCount()).asList(),
                shard -> new ShardSegments(table.writes().listSegments(shard), List.of()));
        return new BackupTable(
                table.definition(), table.attributes(), shards, table.writes().getRowCount(), Map.of());
    }

    /** Returns this table with a missing value in only those columns whose id matches {@code isUsed}. */
    public BackupTable retainMissingValues(IntPredicate isUsed) {
        List<ColumnDefinition> columns = definition.columns().stream()
                .map(column -> column.missingValue() == null || isUsed.test(column.id())
                        ? column
                        : new ColumnDefinition(
                                column.id(),
                                column.name(),
                                column.type(),
                                column.isNullable(),
                                column.defaultSql(),
                                null))
                .toList();
        TableDefinition newDefinition = new TableDefinition(
                definition.id(),
                definition.name(),
                columns,
                definition.distribution(),
                definition.schemaVersion(),
                definition.nextColumnId(),
                definition.clusterKeys(),
                definition.constraints(),
                definition.sequences());
        return new BackupTable(newDefinition, attributes, shards, rowCount, statistics);
    }

    /** Returns what the server needs to recreate the table. */
    public BackupTable withoutSegments() {
        return new BackupTable(definition, attributes, List.of(), rowCount, Map.of());
    }
}
