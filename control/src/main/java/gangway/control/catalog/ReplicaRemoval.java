package gangway.control.catalog;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.List;
import java.util.stream.Stream;

/** Removes the replicas of a dropped worker, unless a shard would lose a current file or its last live source. */
record ReplicaRemoval(CatalogDraft draft, Worker worker, boolean ignoresLostFiles) {
    void removeReplicas() {
        for (PlacementGroup group : draft.groups.asMap().values()) {
            for (int shard = 0; shard < group.shards().size(); shard++) {
                Assignment removed = group.shards().get(shard).findAssignment(worker.index());
                if (removed != null) {
                    removeReplica(group, shard, removed);
                }
            }
        }
    }

    private void removeReplica(PlacementGroup group, int shard, Assignment removed) {
        List<Assignment> others = group.shards().get(shard).assignments().stream()
                .filter(assignment -> assignment.workerIndex() != worker.index())
                .toList();
        if (others.stream().noneMatch(other -> canReplace(other, removed, shard))) {
            if (group.tableCount() == 0) {
                // Retained files alone never prevent the removal of a worker.
                draft.groups.removeGroup(group.id());
                return;
            }
            Table table = others.stream()
                    .flatMap(other -> findIncompleteTables(other, removed, shard))
                    .findFirst()
                    .orElseGet(() ->
                            Iterables.find(draft.tables.asMap().values(), member -> member.groupId() == group.id()));
            throw new SqlException(
                    SqlState.OBJECT_IN_USE,
                    "cannot drop worker \"%s\" because shard %s of table %s, or of a table co-located with it, has no other live, in-sync replica"
                            .formatted(
                                    worker.getName(), shard, table.definition().name()),
                    worker.isAlive()
                            ? "Drain it first with ALTER NODE ... DRAIN."
                            : "Start the worker again or, if its disk is lost, truncate or drop the tables that gangway.shards shows as unavailable.");
        }
        draft.groups.mapShard(group.id(), shard, _ -> new ShardPlacement(others));
    }

    private boolean canReplace(Assignment other, Assignment removed, int shard) {
        return !other.isRetiring()
                && !other.isCopying()
                && draft.getWorkers().get(other.workerIndex()).isAlive()
                && findIncompleteTables(other, removed, shard).findAny().isEmpty();
    }

    /** Returns the tables of which {@code other} needs a file before {@code removed} may go. */
    private Stream<Table> findIncompleteTables(Assignment other, Assignment removed, int shard) {
        return other.missingWriteIdsByTable().keySet().stream()
                .filter(draft.tables.asMap()::containsKey)
                .map(draft::requireTable)
                .filter(table -> !other.isInSync(table, shard))
                .filter(table -> !ignoresLostFiles
                        || table.writes().listWrites(shard).stream()
                                .anyMatch(write ->
                                        removed.hasFile(table.getId(), write) && !other.hasFile(table.getId(), write)));
    }
}
