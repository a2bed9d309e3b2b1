package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.plan.catalog.BoundPastTable;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.PastTable;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;

/** Finds the past versions of tables, and presents them to the planner as ordinary tables. */
public final class PastTables {
    private static final int MAX_CACHED_VERSION_COUNT = 256;

    /** {@code tableWrites} and {@code historyWrites} are compared by identity. */
    private record VersionKey(
            WriteSet tableWrites, @Nullable WriteSet historyWrites, long timeMicros) {}

    /** The statements that read one snapshot thereby share the summaries of its shards. */
    private static final Cache<VersionKey, WriteSet> VERSIONS = CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHED_VERSION_COUNT)
            .softValues()
            .build();

    private PastTables() {}

    /** The history that has one time of a table, and the table whose files hold its rows. */
    public record Version(TableHistory history, Epoch epoch, Table table) {
        public QualifiedName findName(long timeMicros) {
            return epoch.getEarlierNames().findTableName(table.definition(), timeMicros);
        }

        private List<ColumnDefinition> listColumns(long timeMicros) {
            return epoch.getEarlierNames().revertColumns(table.definition().columns(), timeMicros).stream()
                    .filter(column -> epoch.hasColumnAt(column.id(), timeMicros))
                    .toList();
        }
    }

    /** Returns null if no epoch of the table has that time. Otherwise the rows of that time may still have expired. */
    public static @Nullable Version findEpochVersion(Catalog catalog, long tableId, long timeMicros) {
        Table current = catalog.tables().get(tableId);
        TableHistory history = findHistory(catalog, tableId);
        Epoch epoch = history == null ? null : history.findEpoch(timeMicros);
        return history == null || epoch == null
                ? null
                : new Version(history, epoch, requireNonNull(epoch.table() != null ? epoch.table() : current));
    }

    private static @Nullable TableHistory findHistory(Catalog catalog, long tableId) {
        Table current = catalog.tables().get(tableId);
        return current != null
                ? catalog.history().getHistory(current)
                : catalog.history().tables().get(tableId);
    }

    /** Throws 72000 unless {@code catalog} has every row that the table had at {@code timeMicros}. */
    public static Version findVersion(Catalog catalog, long tableId, QualifiedName name, long timeMicros) {
        CatalogHistory histories = catalog.history();
        TableHistory history = findHistory(catalog, tableId);
        if (timeMicros > histories.clock().timeMicros()) {
            throw createError(name, timeMicros, "that time is in the future");
        }
        if (history == null
                || (timeMicros < history.horizonMicros() && !histories.hasSnapshotAt(tableId, timeMicros))) {
            throw createError(name, timeMicros, "that version is no longer kept");
        }
        Version version = findEpochVersion(catalog, tableId, timeMicros);
        if (version == null) {
            throw createError(name, timeMicros, "the table has no history of that time");
        }
        return version;
    }

    public static SqlException createError(QualifiedName name, long timeMicros, String reason) {
        return new SqlException(
                SqlState.SNAPSHOT_TOO_OLD,
                "cannot read table %s as of %s: %s"
                        .formatted(name.name(), Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS), reason),
                "gangway.table_history shows the earliest readable time of each table.");
    }

    /** Returns the id of the table that had {@code name} at {@code timeMicros}, or null if the history knows none. */
    public static @Nullable Long findTableId(Catalog catalog, QualifiedName name, long timeMicros) {
        Long presentId = catalog.relationIds().get(name);
        for (long tableId : Iterables.concat(
                presentId == null ? List.of() : List.of(presentId),
                catalog.history().tables().keySet())) {
            Version version = findEpochVersion(catalog, tableId, timeMicros);
            if (version != null && version.findName(timeMicros).equals(name)) {
                return tableId;
            }
        }
        return null;
    }

    /**
     * Returns the table as it was in {@code version}: the columns of that time, with their names, types and order.
     *
     * @param pastName the table's name at that time
     * @param named the relation that has the name under which the statement reads the table, in {@code catalog}
     * @param catalog the catalog as the statement's transaction sees it
     */
    public static BoundPastTable describeVersion(
            Version version, QualifiedName pastName, PastNames names, @Nullable Relation named, Catalog catalog) {
        long timeMicros = names.timeMicros();
        TableDefinition last = version.table().definition();
        Table present = catalog.tables().get(last.id());
        QualifiedName name = present == null ? pastName : present.definition().name();
        if (present != null && last.schemaVersion() > present.definition().schemaVersion()) {
            throw WriteValidator.createConflict("change of the definition of table " + name);
        }
        Epoch epoch = version.epoch();
        if (!epoch.isPopulated()) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "materialized view \"%s\" had not been populated as of %s"
                            .formatted(name.name(), Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS)));
        }
        List<ColumnDefinition> columns = last.columns();
        Distribution distribution = last.distribution();
        if (timeMicros < version.history().lastAlterMicros()) {
            columns = version.listColumns(timeMicros).stream()
                    .map(column -> column.withNullable(true))
                    .toList();
            if (distribution instanceof Distribution.Hashed hashed
                    && !Lists.transform(columns, ColumnDefinition::id).containsAll(hashed.listShardColumnIds())) {
                distribution = new Distribution.Unkeyed(hashed.shardCount());
            }
        }
        TableHistory namedHistory = present != null && present.definition().equals(named)
                ? catalog.history().getHistory(present)
                : null;
        return new BoundPastTable(
                PastTable.create(new TableDefinition(last.id(), name, columns, distribution), timeMicros),
                pastName,
                named == null ? Map.of() : names.mapColumns(named, namedHistory, columns));
    }

    /** Returns whether a snapshot has the table as it was without the column. */
    public static boolean hasSnapshotWithoutColumn(Catalog catalog, long tableId, int columnId) {
        return Arrays.stream(catalog.history().getRetainedTimes(tableId, 0).snapshotTimes())
                .anyMatch(timeMicros -> {
                    Version version = findEpochVersion(catalog, tableId, timeMicros);
                    return version != null
                            && (version.table().definition().getColumnIndex(columnId) < 0
                                    || !version.epoch().hasColumnAt(columnId, timeMicros));
                });
    }

    /**
     * Returns whether the view or function {@code reader} existed at the time of {@code past}, or was defined while the table
     * {@code name} had the same column names in the same order. A function of cluster version 1 has no time, so it must declare them.
     */
    public static boolean isWrittenFor(Catalog catalog, View reader, QualifiedName name, PastTable past) {
        List<String> pastNames = Lists.transform(past.definition().columns(), ColumnDefinition::name);
        long definitionMicros = reader.bindingMicros();
        if (definitionMicros == 0 && reader.definition().function() != null) {
            return pastNames.equals(Lists.transform(reader.definition().columns(), ColumnDefinition::name));
        }
        if (definitionMicros <= past.timeMicros()) {
            return true;
        }
        Version version = findEpochVersion(catalog, past.tableId(), definitionMicros);
        return version != null
                && version.findName(definitionMicros).equals(name)
                && pastNames.equals(Lists.transform(version.listColumns(definitionMicros), ColumnDefinition::name));
    }

    /** Returns {@code catalog} with a table for each of {@code pastTables}, whose files are those of the committed {@code source}. */
    public static Catalog addTables(Catalog catalog, Catalog source, Collection<PastTable> pastTables) {
        if (pastTables.isEmpty()) {
            return catalog;
        }
        PMap<Long, Table> tables = PersistentMaps.toSortedMap(catalog.tables());
        PMap<Long, PlacementGroup> groups = PersistentMaps.toSortedMap(catalog.groups());
        for (PastTable past : pastTables) {
            Version version =
                    findVersion(source, past.tableId(), past.definition().name(), past.timeMicros());
            Table stored = version.table();
            WriteSet historyWrites = version.epoch().deletedRows().writes();
            WriteSet writes = VERSIONS.asMap()
                    .computeIfAbsent(
                            new VersionKey(
                                    stored.writes(), historyWrites.isEmpty() ? null : historyWrites, past.timeMicros()),
                            _ -> selectWrites(version, past.timeMicros()));
            tables = tables.plus(
                    past.definition().id(),
                    stored.withDefinition(PastTable.copyDefinition(past.definition(), past.tableId()))
                            .withData(
                                    writes,
                                    PastStatistics.selectStatistics(
                                            version, source.tables().get(past.tableId())),
                                    stored.dataVersion()));
            PlacementGroup group = source.groups().get(stored.groupId());
            if (group != null || !groups.containsKey(stored.groupId())) {
                groups = groups.plus(stored.groupId(), group != null ? group : placeEmptyGroup(source, stored));
            }
        }
        return catalog.withStorage(tables, groups);
    }

    /** Returns {@code catalog} with the history segments of the current epoch of a table in place of its own, for their merge. */
    public static Catalog substituteDeletedRows(Catalog catalog, long tableId) {
        Table table = catalog.tables().get(tableId);
        if (table == null) {
            return catalog;
        }
        WriteSet writes = catalog.history()
                .getHistory(table)
                .epochs()
                .getLast()
                .deletedRows()
                .writes();
        return catalog.withStorage(
                PersistentMaps.toSortedMap(catalog.tables())
                        .plus(tableId, table.withData(writes, Map.of(), table.dataVersion())),
                catalog.groups());
    }

    /** Returns the writes that may have rows of that time. Their row counts are estimates, and positive in every segment with rows. */
    private static WriteSet selectWrites(Version version, long timeMicros) {
        int shardCount = version.table().definition().getShardCount();
        DeletedRows deletedRows = version.epoch().deletedRows();
        List<Write> writes =
                new ArrayList<>(version.table().writes().getContents().writes());
        writes.removeIf(write -> write.timeMicros() > timeMicros);
        long liveRowCount = WriteSet.fromWrites(shardCount, writes).getRowCount();
        deletedRows.listWrites().stream()
                .filter(write ->
                        write.timeMicros() <= timeMicros && timeMicros < deletedRows.getMaxDeletionMicros(write))
                .forEach(writes::add);
        writes.sort(Comparator.comparingLong(Write::commitVersion));
        long storedRowCount = writes.stream()
                .flatMap(write -> write.listParts().stream())
                .mapToLong(part -> part.segment().rowCount())
                .sum();
        long rowCount =
                Math.max(liveRowCount, Math.min(storedRowCount, version.epoch().peakRowCount()));
        double scale = (double) Math.max(1, rowCount) / Math.max(1, storedRowCount);
        writes.replaceAll(write -> write.withParts(Lists.transform(write.listParts(), part -> scalePart(part, scale))));
        return WriteSet.fromWrites(shardCount, writes);
    }

    private static Write.Part scalePart(Write.Part part, double scale) {
        Segment segment = part.segment();
        return new Write.Part(
                part.shard(),
                part.position(),
                new Segment(segment.writeId(), (long) Math.ceil(segment.rowCount() * scale), 0, segment.byteCount()));
    }

    /** The group of a table without files ends with its last table. */
    private static PlacementGroup placeEmptyGroup(Catalog catalog, Table table) {
        PlacementGroup group = new PlacementGroup(
                table.groupId(),
                0,
                Collections.nCopies(table.definition().getShardCount(), new ShardPlacement(List.of())));
        return group.withShards(InitialPlacement.placeRemovedGroup(catalog, group, catalog.version()));
    }
}
