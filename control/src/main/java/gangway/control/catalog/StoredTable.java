package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A view of all files that the replicas of a table must hold: the current and the retained ones.
 *
 * @param table null if the table has been dropped
 */
public record StoredTable(
        long id, PlacementGroup group, @Nullable Table table) {
    /** Returns null if the table does not exist and has no retained files. */
    public static @Nullable StoredTable findTable(Catalog catalog, long tableId) {
        return findTable(catalog.tables(), catalog.groups(), tableId);
    }

    static @Nullable StoredTable findTable(Map<Long, Table> tables, Map<Long, PlacementGroup> groups, long tableId) {
        Table table = tables.get(tableId);
        if (table != null) {
            return fromTable(table, groups);
        }
        PlacementGroup group = Iterables.find(
                groups.values(), candidate -> candidate.retainedWritesByTable().containsKey(tableId), null);
        return group == null ? null : new StoredTable(tableId, group, null);
    }

    /** Returns a lazy view of the tables with ids above {@code tableId}, in ascending order. */
    public static Iterable<StoredTable> listTablesAfter(Catalog catalog, long tableId) {
        return Iterables.mergeSorted(
                List.of(
                        Iterables.transform(
                                catalog.listTablesAfter(tableId), table -> fromTable(table, catalog.groups())),
                        listDroppedTablesAfter(catalog, tableId)),
                Comparator.comparingLong(StoredTable::id));
    }

    /** Like {@link #listTablesAfter}, for the dropped tables only. */
    public static Iterable<StoredTable> listDroppedTablesAfter(Catalog catalog, long tableId) {
        List<Iterable<StoredTable>> sources = new ArrayList<>();
        for (PlacementGroup group : catalog.groups().values()) {
            Iterable<Long> droppedIds = Iterables.filter(
                    PersistentMaps.toSortedMap(group.retainedWritesByTable())
                            .tailMap(tableId, false)
                            .keySet(),
                    id -> !catalog.tables().containsKey(id));
            sources.add(Iterables.transform(droppedIds, id -> new StoredTable(id, group, null)));
        }
        return Iterables.mergeSorted(sources, Comparator.comparingLong(StoredTable::id));
    }

    public boolean isEmpty() {
        return (table == null || table.writes().isEmpty())
                && group.getRetainedWrites(id).isEmpty();
    }

    /** Returns the writes that have a file in {@code shard}, the current ones first. */
    public List<StoredWrite> listWrites(int shard) {
        List<StoredWrite> writes =
                new ArrayList<>(table == null ? List.of() : table.writes().listWrites(shard));
        for (RetainedWrite write : group.getRetainedWrites(id)) {
            if (write.hasShard(shard)) {
                writes.add(write);
            }
        }
        return writes;
    }

    /** Returns the replicas of {@code shard}, each with the current and retained files that it lacks. */
    public List<Replica> listReplicas(int shard) {
        return group.shards().get(shard).assignments().stream()
                .map(assignment -> new Replica(
                        assignment.workerIndex(),
                        assignment.isComplete()
                                ? Set.of()
                                : listWrites(shard).stream()
                                        .filter(write -> !assignment.hasFile(id, write))
                                        .map(StoredWrite::writeId)
                                        .collect(Collectors.toSet()),
                        assignment.isRetiring()))
                .toList();
    }

    private static StoredTable fromTable(Table table, Map<Long, PlacementGroup> groups) {
        return new StoredTable(table.getId(), requireNonNull(groups.get(table.groupId())), table);
    }
}
