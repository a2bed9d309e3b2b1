package gangway.control.catalog;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Removes the replicas of a dropped worker, unless a shard would lose a current file or its last live source. A live
 * worker's replica is removed only in favor of two complete replicas, or of one with verified checksums.
 */
record ReplicaRemoval(CatalogDraft draft, Worker worker, CatalogChange.DropWorker drop) {
    void removeReplicas() {
        for (PlacementGroup group : draft.groups.asMap().values()) {
            for (int shard = 0; shard < group.shards().size(); shard++) {
                Assignment removed = group.shards().get(shard).findAssignment(worker.index());
                if (removed != null) {
                    new HeldFiles(draft).checkRemoval(group, shard, removed);
                    removeReplica(group, shard, removed);
                }
            }
        }
    }

    private void removeReplica(PlacementGroup group, int shard, Assignment removed) {
        List<Assignment> others = group.shards().get(shard).assignments().stream()
                .filter(assignment -> assignment.workerIndex() != worker.index())
                .toList();
        List<Assignment> replacements = others.stream()
                .filter(other -> canReplace(other, removed, shard))
                .toList();
        if (replacements.isEmpty()) {
            if (group.tableCount() == 0) {
                // Retained files alone never prevent the removal of a worker.
                new HeldFiles(draft).forgetGroup(group);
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
        boolean isLastReplicaUnverified = drop.protectsLastReplica()
                && replacements.size() == 1
                && !drop.verifiedWorkerIndexes()
                        .contains(replacements.getFirst().workerIndex());
        if (isLastReplicaUnverified && worker.isAlive() && group.tableCount() > 0) {
            throw createUnverifiedError(worker.getName());
        }
        List<Assignment> remaining = isLastReplicaUnverified && !removed.isRetiring() ? cancelMove(others) : others;
        draft.groups.mapShard(group.id(), shard, _ -> new ShardPlacement(remaining));
    }

    static SqlException createUnverifiedError(String workerName) {
        return new SqlException(
                SqlState.OBJECT_IN_USE,
                "cannot drop worker \"%s\" because a shard would keep only one live, in-sync replica, on a worker that has not verified its files"
                        .formatted(workerName),
                "Drain it first with ALTER NODE ... DRAIN in a separate transaction, and wait until it is drained. Start or drop any dead worker.");
    }

    /** Reassigns one live, retiring replica, which {@link ShardPlacement} would remove along with the move's destination. */
    private List<Assignment> cancelMove(List<Assignment> replicas) {
        List<Assignment> remaining = new ArrayList<>(replicas);
        replicas.stream()
                .filter(replica -> replica.isRetiring() && isAlive(replica))
                .max(Comparator.comparing(Assignment::isComplete))
                .ifPresent(source -> Collections.replaceAll(remaining, source, source.withRetiring(false)));
        return remaining;
    }

    private boolean isAlive(Assignment replica) {
        return draft.getWorkers().get(replica.workerIndex()).isAlive();
    }

    private boolean canReplace(Assignment other, Assignment removed, int shard) {
        return !other.isRetiring()
                && !other.isCopying()
                && isAlive(other)
                && findIncompleteTables(other, removed, shard).findAny().isEmpty();
    }

    /** Returns the tables of which {@code other} needs a file before {@code removed} may go. */
    private Stream<Table> findIncompleteTables(Assignment other, Assignment removed, int shard) {
        return other.missingWriteIdsByTable().keySet().stream()
                .filter(draft.tables.asMap()::containsKey)
                .map(draft::requireTable)
                .filter(table -> !other.isInSync(table, shard))
                .filter(table -> !drop.ignoresLostFiles()
                        || table.writes().listWrites(shard).stream()
                                .anyMatch(write ->
                                        removed.hasFile(table.getId(), write) && !other.hasFile(table.getId(), write)));
    }
}
