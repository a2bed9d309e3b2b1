package gangway.control.catalog;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Removes the replicas of a dropped worker, unless a shard would lose {@linkplain StoredTable#listDataWrites data} or its last live
 * source. A live worker's replica is removed only in favor of two complete replicas, or of one with verified checksums.
 */
record ReplicaRemoval(CatalogDraft draft, Worker worker, CatalogChange.DropWorker drop) {
    void removeReplicas() {
        for (PlacementGroup group : draft.groups.asMap().values()) {
            for (int shard = 0; shard < group.shards().size(); shard++) {
                Assignment removed = group.shards().get(shard).findAssignment(worker.index());
                if (removed != null) {
                    if (!countsHistory()) {
                        new HeldFiles(draft).checkRemoval(group, shard, removed);
                    }
                    removeReplica(group, shard, removed);
                }
            }
        }
    }

    /** Before cluster version 2, only the coordinator's own check counts the files of history. */
    private boolean countsHistory() {
        return draft.history.isOpenTransaction() || draft.usesRulesOf(2);
    }

    private void removeReplica(PlacementGroup group, int shard, Assignment removed) {
        List<Assignment> others = group.shards().get(shard).assignments().stream()
                .filter(assignment -> assignment.workerIndex() != worker.index())
                .toList();
        List<Assignment> replacements = others.stream()
                .filter(other -> canReplace(group, other, removed, shard))
                .toList();
        if (replacements.isEmpty()) {
            if (isNeeded(group, shard)) {
                throw createLastReplicaError(group, shard, removed, others);
            }
            removeUnneededReplica(group, shard);
            return;
        }
        boolean isLastReplicaUnverified = drop.protectsLastReplica()
                && replacements.size() == 1
                && !drop.verifiedWorkerIndexes()
                        .contains(replacements.getFirst().workerIndex());
        if (isLastReplicaUnverified && worker.isAlive() && isNeeded(group, shard)) {
            throw createUnverifiedError(worker.getName());
        }
        List<Assignment> remaining = isLastReplicaUnverified && !removed.isRetiring() ? cancelMove(others) : others;
        draft.groups.mapShard(group.id(), shard, _ -> new ShardPlacement(remaining));
    }

    private boolean isNeeded(PlacementGroup group, int shard) {
        return group.tableCount() > 0
                || (countsHistory()
                        && findTablesWithData(group, shard).findAny().isPresent());
    }

    private Stream<StoredTable> findTablesWithData(PlacementGroup group, int shard) {
        return group.retainedWritesByTable().keySet().stream()
                .map(tableId -> StoredTable.fromGroup(draft.tables.asMap(), tableId, group))
                .filter(table -> !table.listDataWrites(shard, draft.version).isEmpty());
    }

    /** The group goes with the replica, unless another of its shards has data. */
    private void removeUnneededReplica(PlacementGroup group, int shard) {
        if (IntStream.range(0, group.shards().size()).noneMatch(other -> isNeeded(group, other))) {
            new HeldFiles(draft).forgetGroup(group);
            draft.groups.removeGroup(group.id());
            return;
        }
        List<Integer> successors = draft.getWorkers().stream()
                .filter(other -> other.isActive() && other.index() != worker.index())
                .map(Worker::index)
                .limit(1)
                .toList();
        draft.groups.mapShard(group.id(), shard, placement -> {
            ShardPlacement remaining = placement.removeWorker(worker.index());
            return remaining.assignments().isEmpty() ? remaining.assignWorkers(successors, draft.version) : remaining;
        });
    }

    private SqlException createLastReplicaError(
            PlacementGroup group, int shard, Assignment removed, List<Assignment> others) {
        StoredTable stored = Streams.concat(
                        others.stream().flatMap(other -> findIncompleteTables(group, other, removed, shard)),
                        findTablesWithData(group, shard).filter(_ -> group.tableCount() == 0),
                        draft.tables.asMap().values().stream()
                                .filter(member -> member.groupId() == group.id())
                                .map(member -> new StoredTable(member.getId(), group, member)))
                .findFirst()
                .orElseThrow();
        Table table = stored.table();
        boolean isHistory = table == null
                || (Iterables.any(others, other -> !stored.hasData(other, shard))
                        && Iterables.all(others, other -> other.isInSync(table, shard)));
        return new SqlException(
                SqlState.OBJECT_IN_USE,
                "cannot drop worker \"%s\" because shard %s of %stable %s, or of a table co-located with it, has no other live, in-sync replica"
                        .formatted(worker.getName(), shard, isHistory ? "the history of " : "", findName(stored.id())),
                worker.isAlive()
                        ? "Drain it first with ALTER NODE ... DRAIN."
                        : isHistory
                                ? "Start the workers again, with empty directories if their disks are lost. Or drop the table's snapshots, and erase its history with VACUUM."
                                : "Start the worker again or, if its disk is lost, use DROP TABLE ... PURGE on the tables that gangway.shards shows as unavailable.");
    }

    private String findName(long tableId) {
        Table table = draft.tables.get(tableId);
        if (table != null) {
            return table.definition().name().toString();
        }
        TableHistory history = draft.history.tables.get(tableId);
        return history != null && history.drop() != null ? history.drop().name().toString() : "with id " + tableId;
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

    private boolean canReplace(PlacementGroup group, Assignment other, Assignment removed, int shard) {
        return !other.isRetiring()
                && !other.isCopying()
                && isAlive(other)
                && findIncompleteTables(group, other, removed, shard).findAny().isEmpty();
    }

    /** Returns the tables of which {@code other} needs a file before {@code removed} may go. */
    private Stream<StoredTable> findIncompleteTables(
            PlacementGroup group, Assignment other, Assignment removed, int shard) {
        Stream<Long> tableIds = other.missingWriteIdsByTable().keySet().stream();
        if (countsHistory()) {
            return tableIds.map(tableId -> StoredTable.fromGroup(draft.tables.asMap(), tableId, group))
                    .filter(table -> Iterables.any(
                            table.listDataWrites(shard, draft.version),
                            write -> removed.hasFile(table.id(), write) && !other.hasFile(table.id(), write)));
        }
        return tableIds.filter(draft.tables.asMap()::containsKey)
                .map(draft::requireTable)
                .filter(table -> !other.isInSync(table, shard))
                .filter(table -> !drop.ignoresLostFiles()
                        || table.writes().listWrites(shard).stream()
                                .anyMatch(write ->
                                        removed.hasFile(table.getId(), write) && !other.hasFile(table.getId(), write)))
                .map(table -> StoredTable.fromGroup(draft.tables.asMap(), table.getId(), group));
    }
}
