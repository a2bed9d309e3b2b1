package gangway.control.catalog;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;

/**
 * Finds the replicas of a pinned version's shards after they have moved. A new replica has only the files that are still
 * current, and an old one keeps the pinned files that it had.
 */
record SnapshotPlacement(Catalog snapshot, Catalog current) {
    /** Returns the groups of {@code snapshot}. Each shard that has lost a replica also gets its current replicas. */
    Map<Long, PlacementGroup> resolveGroups() {
        PMap<Long, PlacementGroup> groups = PersistentMaps.toSortedMap(snapshot.groups());
        for (PlacementGroup group : snapshot.groups().values()) {
            PlacementGroup currentGroup = current.groups().get(group.id());
            if (currentGroup != null && !currentGroup.equals(group)) {
                groups = groups.plus(group.id(), resolveGroup(group, currentGroup));
            }
        }
        return groups;
    }

    private PlacementGroup resolveGroup(PlacementGroup group, PlacementGroup currentGroup) {
        List<ShardPlacement> shards = new ArrayList<>(group.shards());
        List<Table> changedTables = null;
        for (int shard = 0; shard < shards.size(); shard++) {
            ShardPlacement currentPlacement = currentGroup.shards().get(shard);
            if (shards.get(shard).assignments().stream()
                    .anyMatch(old -> currentPlacement.findAssignment(old.workerIndex()) == null)) {
                changedTables = changedTables == null ? listChangedTables(group) : changedTables;
                shards.set(shard, resolveShard(shard, shards.get(shard), currentPlacement, changedTables));
            }
        }
        return new PlacementGroup(group.id(), group.tableCount(), shards);
    }

    @SuppressWarnings("ReferenceEquality")
    private List<Table> listChangedTables(PlacementGroup group) {
        return snapshot.tables().values().stream()
                .filter(table -> {
                    Table currentTable = current.tables().get(table.getId());
                    return table.groupId() == group.id()
                            && (currentTable == null || currentTable.writes() != table.writes());
                })
                .toList();
    }

    /** The former replicas are retiring, so they remain only if a current one lacks a file. */
    private ShardPlacement resolveShard(
            int shard, ShardPlacement placement, ShardPlacement currentPlacement, List<Table> changedTables) {
        List<Assignment> replicas = new ArrayList<>();
        for (Assignment replica : currentPlacement.assignments()) {
            Assignment old = placement.findAssignment(replica.workerIndex());
            Assignment resolved = replica;
            for (Table table : changedTables) {
                resolved = resolved.withMissingWriteIds(table.getId(), findMissingWriteIds(table, shard, replica, old));
            }
            replicas.add(resolved);
        }
        placement.assignments().stream()
                .filter(old -> currentPlacement.findAssignment(old.workerIndex()) == null)
                .forEach(old -> replicas.add(old.withRetiring(true)));
        return new ShardPlacement(replicas);
    }

    /** Returns the writes of {@code table} that {@code replica} lacks. {@code old} is its assignment in {@code snapshot}. */
    private Set<Long> findMissingWriteIds(Table table, int shard, Assignment replica, @Nullable Assignment old) {
        Table currentTable = current.tables().get(table.getId());
        Set<Long> currentWriteIds = currentTable == null
                ? Set.of()
                : Set.copyOf(Longs.asList(currentTable.writes().getWriteIds(shard)));
        Set<Long> missingWriteIds = new TreeSet<>();
        for (Write write : table.writes().listWrites(shard)) {
            boolean hasFile = currentWriteIds.contains(write.writeId())
                    ? replica.hasFile(table.getId(), write)
                    : old != null && old.hasFile(table.getId(), write);
            if (!hasFile) {
                missingWriteIds.add(write.writeId());
            }
        }
        return missingWriteIds;
    }
}
