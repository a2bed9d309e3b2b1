package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The next {@link CatalogHistory} while a commit is applied. All changes of a commit have one timestamp, so an epoch that the commit
 * ends keeps the table as it was before the commit.
 */
final class HistoryDraft {
    final MapDraft<String, NamedSnapshot> snapshots;
    final MapDraft<Long, TableHistory> tables;
    CommitClock clock;

    /** The commit's timestamp. The changes of an open transaction are later than every readable time. */
    long timeMicros = Long.MAX_VALUE;

    private final CatalogDraft catalog;
    private final Catalog base;
    private final Map<Long, TableHistoryDraft> changedTables = new TreeMap<>();

    HistoryDraft(CatalogDraft catalog, Catalog base) {
        this.catalog = catalog;
        this.base = base;
        clock = base.history().clock();
        snapshots = new MapDraft<>(base.history().snapshots());
        tables = new MapDraft<>(base.history().tables());
    }

    /** Once the clock runs, the managers give each commit its time. */
    boolean isOpenTransaction() {
        return clock.isRunning() && timeMicros == Long.MAX_VALUE;
    }

    /** Returns null if the table has no history, because it is temporary or gone, or the clock has not started. */
    @Nullable
    TableHistoryDraft findTable(long tableId) {
        return findTable(tableId, catalog.tables.get(tableId));
    }

    private @Nullable TableHistoryDraft findTable(long tableId, @Nullable Table table) {
        TableHistoryDraft changed = changedTables.get(tableId);
        if (changed != null || !clock.isRunning()) {
            return changed;
        }
        TableHistory history = tables.get(tableId);
        if (history == null) {
            if (table == null || CatalogHistory.isTemporary(table)) {
                return null;
            }
            Table earlier = findBaseTable(tableId);
            history = earlier == null
                    ? TableHistory.createEmpty(table, timeMicros)
                    : TableHistory.createEmpty(earlier, clock.startMicros());
        }
        changed = new TableHistoryDraft(tableId, history);
        changedTables.put(tableId, changed);
        return changed;
    }

    Set<Long> listChangedTableIds() {
        return changedTables.keySet();
    }

    /** Takes every change of a table; {@code old} is null for a new one. */
    @SuppressWarnings("ReferenceEquality")
    void recordChange(@Nullable Table old, Table table) {
        if (old != null && old.definition() == table.definition() && old.attributes() == table.attributes()) {
            return;
        }
        TableHistoryDraft history = findTable(table.getId(), table);
        if (history == null) {
            return;
        }
        history.owner = table.attributes().owner();
        if (old == null || old.definition() == table.definition()) {
            return;
        }
        TableDefinition definition = table.definition();
        history.lastAlterMicros = timeMicros;
        List<EarlierNames.Change> changes = EarlierNames.findChanges(old.definition(), definition, timeMicros);
        if (!changes.isEmpty() && catalog.usesRulesOf(2)) {
            history.addNameChanges(changes);
            history.raiseHorizon(clock.subtractRetention(clock.timeMicros(), history.retentionMillis));
        }
        history.endsEpoch |= old.groupId() != table.groupId()
                || !old.definition().distribution().equals(definition.distribution());
        for (ColumnDefinition column : old.definition().columns()) {
            if (definition.getColumnIndex(column.id()) < 0) {
                history.endsEpoch = true;
                linkConvertedColumn(history, old.definition(), definition, column);
            }
        }
        for (ColumnDefinition column : definition.columns()) {
            if (old.definition().getColumnIndex(column.id()) < 0) {
                history.replaceLastEpoch(history.epochs.getLast().addColumn(column.id(), timeMicros));
            }
        }
    }

    /** Takes every change of a view. A materialized one has the id of its table. */
    void recordView(View view) {
        TableHistoryDraft history = view.definition().materialization() == null
                ? null
                : findTable(view.definition().id());
        if (history != null && history.epochs.getLast().isPopulated() != isPopulated(view)) {
            history.endsEpoch = true;
        }
    }

    private static boolean isPopulated(@Nullable View view) {
        return view == null || view.definition().materialization() != ViewDefinition.Materialization.UNPOPULATED;
    }

    void recordTruncation(Table table) {
        TableHistoryDraft history = table.writes().isEmpty() ? null : findTable(table.getId());
        if (history != null) {
            history.endsEpoch = true;
        }
    }

    void recordDrop(Table table) {
        if (isOpenTransaction()) {
            requireOutsideUncommittedSnapshots(table);
        }
        TableHistoryDraft history = findTable(table.getId(), table);
        if (history != null) {
            history.endsEpoch = true;
            history.droppedTable = catalog.retention.pinnedVersion() >= catalog.version ? table : null;
            // A commit that undrops a table and drops it again adds no epoch, so the earlier one stays recoverable.
            TableHistory stored = tables.get(table.getId());
            TableHistory.Drop earlier = stored == null ? null : stored.drop();
            history.drop = earlier != null
                    ? new TableHistory.Drop(
                            earlier.timeMicros(), table.definition().name(), earlier.columns(), table.attributes())
                    : new TableHistory.Drop(
                            timeMicros,
                            table.definition().name(),
                            table.definition().columns(),
                            table.attributes());
        }
    }

    /** A snapshot has the time of its commit, at which such a table no longer exists. */
    private void requireOutsideUncommittedSnapshots(Table table) {
        for (NamedSnapshot snapshot : snapshots.asMap().values()) {
            if (snapshot.timeMicros() == timeMicros && snapshot.hasTable(table.getId())) {
                throw new SqlException(
                        SqlState.OBJECT_IN_USE,
                        "cannot drop table %s in the transaction that creates its snapshot \"%s\""
                                .formatted(table.definition().name(), snapshot.name()),
                        "Commit the snapshot first to keep the table's rows, or create it after the drop.");
            }
        }
    }

    /** Moves the dropped tables of a renamed schema, so that {@code UNDROP} and erasure still find them. */
    void recordSchemaRename(String name, String newName) {
        for (long tableId : Set.copyOf(Sets.union(tables.asMap().keySet(), changedTables.keySet()))) {
            TableHistoryDraft changed = changedTables.get(tableId);
            TableHistory.Drop drop = changed != null
                    ? changed.drop
                    : requireNonNull(tables.get(tableId)).drop();
            if (drop != null && drop.name().schema().equals(name)) {
                requireNonNull(findTable(tableId)).drop = new TableHistory.Drop(
                        drop.timeMicros(),
                        new QualifiedName(newName, drop.name().name()),
                        drop.columns(),
                        drop.attributes());
            }
        }
    }

    /** Takes the {@code files} that are about to be added to {@code table}, and returns their {@link Write#timeMicros}. */
    long recordWrite(Table table, List<ShardWrite> files, boolean isCompaction) {
        if (!clock.isRunning()) {
            return 0;
        }
        long deletedRowCount = 0;
        for (ShardWrite file : files) {
            deletedRowCount += file.deletedRowCount();
        }
        if (!isCompaction) {
            TableHistoryDraft history = deletedRowCount > 0 ? findTable(table.getId()) : null;
            if (history != null) {
                history.lastDeletionMicros = timeMicros;
                history.replaceLastEpoch(history.epochs
                        .getLast()
                        .raisePeakRowCount(table.writes().getRowCount()));
            }
            return timeMicros;
        }
        Map<Long, BitSet> shardsByWriteId = WriteSet.findReplacedShards(files);
        long minTimeMicros = timeMicros;
        for (Write input : table.writes().getContents().writes()) {
            BitSet shards = shardsByWriteId.get(input.writeId());
            if (shards != null) {
                minTimeMicros = Math.min(minTimeMicros, input.timeMicros());
                deletedRowCount -= shards.stream()
                        .mapToLong(shard -> input.getPart(shard).segment().deletedRowCount())
                        .sum();
            }
        }
        TableHistoryDraft history = findTable(table.getId());
        if (history != null) {
            history.changesFiles = true;
            history.discardsRows |= deletedRowCount < 0;
        }
        return minTimeMicros;
    }

    CatalogHistory build() {
        StorageUsage heldUsage = base.history().heldUsage();
        for (TableHistoryDraft changed : changedTables.values()) {
            if (changed.discardsRows) {
                eraseRows(changed, "compact");
            }
            if (changed.endsEpoch) {
                endEpoch(changed);
            }
            TableHistory old = tables.get(changed.tableId);
            TableHistory history = changed.build(snapshots.asMap().values(), catalog.tables.get(changed.tableId));
            if (old != null) {
                heldUsage = heldUsage.addBytes(old.owner(), -old.heldByteCount());
            }
            if (history == null) {
                tables.remove(changed.tableId);
            } else {
                tables.put(changed.tableId, history);
                heldUsage = heldUsage.addBytes(history.owner(), history.heldByteCount());
            }
            if (changed.changesFiles) {
                new HeldFiles(catalog).updateFiles(changed.tableId, changed.epochs);
            }
        }
        return new CatalogHistory(clock, tables.asMap(), snapshots.asMap(), heldUsage);
    }

    /** Gives up all deleted rows of a table. Throws 55006 if a snapshot may need one, and names {@code action} in the error. */
    void eraseRows(TableHistoryDraft history, String action) {
        long lastRemovalMicros = history.drop != null ? Long.MAX_VALUE : history.lastDeletionMicros;
        for (NamedSnapshot snapshot : snapshots.asMap().values()) {
            if (snapshot.timeMicros() < lastRemovalMicros && snapshot.hasTable(history.tableId)) {
                throw new SqlException(
                        SqlState.OBJECT_IN_USE,
                        "cannot %s table %s because snapshot \"%s\" holds rows that were removed from it"
                                .formatted(
                                        action,
                                        history.drop != null
                                                ? history.drop.name()
                                                : catalog.requireTable(history.tableId)
                                                        .definition()
                                                        .name(),
                                        snapshot.name()),
                        "Drop the snapshot first.");
            }
        }
        history.raiseHorizon(timeMicros);
    }

    private void endEpoch(TableHistoryDraft history) {
        Epoch current = history.epochs.removeLast();
        Table earlier = findBaseTable(history.tableId);
        if (earlier != null) {
            history.epochs.add(current.close(timeMicros, earlier));
            Table dropped = history.droppedTable;
            if (dropped != null
                    && (dropped.dataVersion() != earlier.dataVersion()
                            || !dropped.definition()
                                    .columns()
                                    .equals(earlier.definition().columns()))) {
                history.epochs.add(
                        Epoch.createCurrent(Epoch.UNREADABLE_START, dropped).close(timeMicros, dropped));
            }
        }
        Table table = catalog.tables.get(history.tableId);
        if (table != null) {
            history.epochs.add(Epoch.createCurrent(timeMicros, table, isPopulated(catalog.views.get(history.tableId))));
        }
        history.lastDeletionMicros = timeMicros;
        history.changesFiles = true;
        history.raiseHorizon(clock.subtractRetention(clock.timeMicros(), history.retentionMillis));
    }

    private @Nullable Table findBaseTable(long tableId) {
        Table table = base.tables().get(tableId);
        return table == null || CatalogHistory.isTemporary(table) ? null : table;
    }

    /** A type change gives the name of the removed {@code column} to the interim column that it has filled. */
    private static void linkConvertedColumn(
            TableHistoryDraft history, TableDefinition old, TableDefinition definition, ColumnDefinition column) {
        int index = definition.findColumnIndex(column.name());
        int oldIndex = index < 0
                ? -1
                : old.getColumnIndex(definition.columns().get(index).id());
        if (oldIndex >= 0 && old.columns().get(oldIndex).isInterim()) {
            history.linkColumn(old.columns().get(oldIndex).id(), column.id());
        }
    }
}
