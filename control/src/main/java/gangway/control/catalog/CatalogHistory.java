package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import gangway.plan.catalog.QualifiedName;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The part of a {@link Catalog} that makes the past of its tables readable.
 *
 * @param tables by table id. A table that has not changed since the clock started needs no entry, and a temporary one has none.
 * @param heldUsage the sums of {@link TableHistory#heldByteCount}
 */
public record CatalogHistory(
        CommitClock clock,
        Map<Long, TableHistory> tables,
        Map<String, NamedSnapshot> snapshots,
        StorageUsage heldUsage) {
    public static final CatalogHistory EMPTY =
            new CatalogHistory(CommitClock.STOPPED, Map.of(), Map.of(), StorageUsage.EMPTY);

    public CatalogHistory {
        tables = PersistentMaps.toSortedMap(tables);
        snapshots = PersistentMaps.toSortedMap(snapshots);
    }

    public static boolean isTemporary(Table table) {
        return table.definition().name().schema().startsWith(QualifiedName.TEMPORARY_SCHEMA);
    }

    public TableHistory getHistory(Table table) {
        TableHistory history = tables.get(table.getId());
        return history != null ? history : TableHistory.createEmpty(table, clock.startMicros());
    }

    /** Returns the dropped tables that had {@code name}, starting with the latest drop. */
    public List<Long> listDroppedTableIds(QualifiedName name) {
        return tables.entrySet().stream()
                .filter(entry -> entry.getValue().drop() != null
                        && name.equals(entry.getValue().drop().name()))
                .sorted(Comparator.comparingLong(
                        entry -> -requireNonNull(entry.getValue().drop()).timeMicros()))
                .map(Map.Entry::getKey)
                .toList();
    }

    public boolean hasSnapshotAt(long tableId, long timeMicros) {
        return Iterables.any(
                snapshots.values(), snapshot -> snapshot.timeMicros() == timeMicros && snapshot.hasTable(tableId));
    }

    public RetainedTimes getRetainedTimes(long tableId, long horizonMicros) {
        return listRetainedTimes(snapshots.values(), tableId, horizonMicros);
    }

    static RetainedTimes listRetainedTimes(Collection<NamedSnapshot> snapshots, long tableId, long horizonMicros) {
        return new RetainedTimes(
                horizonMicros,
                snapshots.stream()
                        .filter(snapshot -> snapshot.hasTable(tableId))
                        .mapToLong(NamedSnapshot::timeMicros)
                        .sorted()
                        .distinct()
                        .toArray());
    }

    /** Returns the size of the history files from which a read of {@code snapshot} may take rows. */
    public long countRetainedBytes(NamedSnapshot snapshot) {
        long byteCount = 0;
        for (long tableId : snapshot.tableIds()) {
            TableHistory history = tables.get(tableId);
            Epoch epoch = history == null ? null : history.findEpoch(snapshot.timeMicros());
            if (epoch != null) {
                RetainedTimes times = new RetainedTimes(Long.MAX_VALUE, new long[] {snapshot.timeMicros()});
                byteCount += epoch.withDeletedRows(epoch.deletedRows().retainTimes(times))
                        .getByteCount();
            }
        }
        return byteCount;
    }

    CatalogHistory withEntries(Map<Long, TableHistory> newTables, Map<String, NamedSnapshot> newSnapshots) {
        return new CatalogHistory(clock, newTables, newSnapshots, heldUsage);
    }
}
