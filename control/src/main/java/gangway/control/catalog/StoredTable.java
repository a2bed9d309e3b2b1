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
 * A view of the files of one table that the replicas of one group must hold: the current and the retained ones. A table has
 * retained files in a second group after a layout change.
 *
 * @param table null if the table has been dropped, or has left {@code group}
 */
public record StoredTable(
        long id, PlacementGroup group, @Nullable Table table) {
    public static StoredTable fromGroup(Catalog catalog, long tableId, PlacementGroup group) {
        return fromGroup(catalog.tables(), tableId, group);
    }

    static StoredTable fromGroup(Map<Long, Table> tables, long tableId, PlacementGroup group) {
        Table table = tables.get(tableId);
        return new StoredTable(tableId, group, table != null && table.groupId() == group.id() ? table : null);
    }

    /** Returns a view for the table's group, followed by one for each other group that retains files of the table. */
    public static List<StoredTable> listViews(Catalog catalog, long tableId) {
        return listViews(catalog.tables(), catalog.groups(), tableId);
    }

    static List<StoredTable> listViews(Map<Long, Table> tables, Map<Long, PlacementGroup> groups, long tableId) {
        List<StoredTable> views = new ArrayList<>(1);
        Table table = tables.get(tableId);
        if (table != null) {
            views.add(new StoredTable(tableId, requireNonNull(groups.get(table.groupId())), table));
        }
        for (PlacementGroup group : groups.values()) {
            if ((table == null || table.groupId() != group.id())
                    && group.retainedWritesByTable().containsKey(tableId)) {
                views.add(new StoredTable(tableId, group, null));
            }
        }
        return views;
    }

    /** Returns a lazy, ascending view of the ids above {@code tableId} of the tables that exist or have retained files. */
    public static Iterable<Long> listTableIdsAfter(Catalog catalog, long tableId) {
        return Iterables.mergeSorted(
                List.of(
                        Iterables.transform(catalog.listTablesAfter(tableId), Table::getId),
                        listDroppedTableIdsAfter(catalog, tableId)),
                Comparator.naturalOrder());
    }

    /** Like {@link #listTableIdsAfter}, for the dropped tables only. */
    private static Iterable<Long> listDroppedTableIdsAfter(Catalog catalog, long tableId) {
        List<Iterable<Long>> sources = new ArrayList<>();
        for (PlacementGroup group : catalog.groups().values()) {
            sources.add(Iterables.filter(
                    PersistentMaps.toSortedMap(group.retainedWritesByTable())
                            .tailMap(tableId, false)
                            .keySet(),
                    id -> !catalog.tables().containsKey(id)
                            && listViews(catalog, id).getFirst().group().id() == group.id()));
        }
        return Iterables.mergeSorted(sources, Comparator.naturalOrder());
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

    /**
     * Returns the <i>data</i> of {@code shard}: the current writes and those that history holds. The other retained files serve only
     * running transactions and the logs of absent managers, and never prevent the removal of a replica.
     */
    public List<StoredWrite> listDataWrites(int shard) {
        return listDataWrites(shard, RetainedWrite.HELD);
    }

    /** Includes the files that left the table in {@code minRemovalVersion}, because a commit marks files as held only at its end. */
    List<StoredWrite> listDataWrites(int shard, long minRemovalVersion) {
        List<StoredWrite> writes = listWrites(shard);
        writes.removeIf(
                write -> write instanceof RetainedWrite removed && removed.removalVersion() < minRemovalVersion);
        return writes;
    }

    /** Returns whether the catalog lists all data of {@code shard} as stored on {@code replica}. */
    public boolean hasData(Assignment replica, int shard) {
        return (id <= replica.copiedThroughTableId()
                        && replica.getMissingWriteIds(id).isEmpty())
                || Iterables.all(listDataWrites(shard), write -> replica.hasFile(id, write));
    }

    /** Returns whether {@code shard} has data from before the latest start at which {@code worker} may have lost files. */
    public boolean hasDataFromEarlierBoot(Worker worker, int shard) {
        return Iterables.any(listDataWrites(shard), write -> write.writeId() <= worker.durableSinceIndex());
    }

    /** Returns the views of the tables that have been dropped or have left a group, and still have files in it. */
    public static List<StoredTable> listFormerViews(Catalog catalog) {
        return catalog.groups().values().stream()
                .flatMap(group -> group.retainedWritesByTable().keySet().stream()
                        .map(tableId -> fromGroup(catalog, tableId, group)))
                .filter(view -> view.table() == null)
                .toList();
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

    boolean hasFile(FileId file) {
        return Iterables.any(listWrites(file.shard()), write -> write.writeId() == file.writeId());
    }
}
