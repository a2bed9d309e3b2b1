package gangway.control.catalog;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The placement groups of a {@link CatalogDraft}. A transaction copies the shard list of a group at most once. */
final class GroupsDraft {
    private final MapDraft<Long, PlacementGroup> groups;
    /** The lists behind the {@code shards} of the groups that this transaction has changed. */
    private final Map<Long, List<ShardPlacement>> changedShardsByGroup = new HashMap<>();

    GroupsDraft(Map<Long, PlacementGroup> groups) {
        this.groups = new MapDraft<>(groups);
    }

    Map<Long, PlacementGroup> asMap() {
        return groups.asMap();
    }

    PlacementGroup getGroup(long groupId) {
        return requireNonNull(groups.get(groupId), "groupId");
    }

    /** Counts a new table in its group, and creates or moves the group if this is its only table. */
    void addTable(CatalogChange.CreateTable create, CatalogDraft draft) {
        List<Worker> workers = draft.getWorkers();
        long catalogVersion = draft.version;
        TableDefinition table = create.definition();
        PlacementGroup group = groups.get(create.groupId());
        if (group == null) {
            group = new PlacementGroup(create.groupId(), 0, createShards(create, workers, catalogVersion));
        } else if (group.tableCount() == 0 && !group.isReplicated()) {
            List<ShardPlacement> planned = createShards(create, workers, catalogVersion);
            for (int shard = 0; shard < planned.size(); shard++) {
                List<Integer> workerIndexes = planned.get(shard).getAssignedWorkers();
                // The new replicas lack the retained files, but not the writes of this commit.
                mapShard(
                        group.id(),
                        shard,
                        placement -> draft.usesRulesOf(2)
                                ? placement.assignWorkers(
                                        keepReplicaCount(placement, workerIndexes), catalogVersion - 1)
                                : removeDeadReplicas(placement, workers)
                                        .assignWorkers(workerIndexes, catalogVersion - 1));
            }
            group = getGroup(group.id());
        }
        checkArgument(
                group.shards().size() == table.getShardCount(),
                "group %s has %s shards, but table %s has %s",
                group.id(),
                group.shards().size(),
                table.name(),
                table.getShardCount());
        groups.put(group.id(), group.addTable(table.id(), create.hasDefaultShardCount()));
    }

    /** Counts a table whose files the group already has. */
    void countTable(long groupId) {
        groups.put(groupId, getGroup(groupId).withTableCount(getGroup(groupId).tableCount() + 1));
    }

    void removeTable(Table table) {
        putOrRemoveGroup(getGroup(table.groupId()).removeTable(table.getId()));
    }

    void removeGroup(long groupId) {
        groups.remove(groupId);
        changedShardsByGroup.remove(groupId);
    }

    void setRetainedWrites(long groupId, long tableId, List<RetainedWrite> writes) {
        putOrRemoveGroup(getGroup(groupId).withRetainedWrites(tableId, writes));
    }

    /** Records that no replica needs the files of {@code writes} any more. */
    void clearMissingWrites(long groupId, Long tableId, List<? extends StoredWrite> writes) {
        List<ShardPlacement> placements = getGroup(groupId).shards();
        BitSet shards = new BitSet();
        writes.forEach(write -> shards.or(BitSet.valueOf(write.shardBitmap())));
        for (int shard : shards.stream().toArray()) {
            if (Iterables.any(
                    placements.get(shard).assignments(),
                    assignment -> assignment.missingWriteIdsByTable().containsKey(tableId))) {
                List<Long> writeIds = writes.stream()
                        .filter(write -> write.hasShard(shard))
                        .map(StoredWrite::writeId)
                        .toList();
                mapAssignments(groupId, shard, assignment -> assignment.removeMissingWrites(tableId, writeIds));
            }
        }
    }

    void mapAssignments(long groupId, int shard, UnaryOperator<Assignment> function) {
        mapShard(groupId, shard, placement -> placement.mapAssignments(function));
    }

    /** Has no effect if the group no longer exists. */
    void mapShard(long groupId, int shard, UnaryOperator<ShardPlacement> function) {
        PlacementGroup group = groups.get(groupId);
        if (group == null) {
            return;
        }
        List<ShardPlacement> shards = changedShardsByGroup.get(groupId);
        if (shards == null) {
            shards = new ArrayList<>(group.shards());
            changedShardsByGroup.put(groupId, shards);
            groups.put(groupId, group.withShards(Collections.unmodifiableList(shards)));
        }
        shards.set(shard, function.apply(shards.get(shard)));
    }

    /** Adds to {@code workerIndexes} the workers that have no replacement. As in a repair, they may return with the only good copy. */
    private static List<Integer> keepReplicaCount(ShardPlacement placement, List<Integer> workerIndexes) {
        List<Integer> current = placement.getTargetWorkers();
        return Stream.concat(workerIndexes.stream(), current.stream())
                .distinct()
                .limit(Math.max(workerIndexes.size(), current.size()))
                .toList();
    }

    /** The rule before cluster version 2, which trusts one live replica with all retained files. */
    private static ShardPlacement removeDeadReplicas(ShardPlacement placement, List<Worker> workers) {
        List<Assignment> liveReplicas = placement.assignments().stream()
                .filter(replica -> workers.get(replica.workerIndex()).isAlive())
                .toList();
        return liveReplicas.stream().anyMatch(replica -> replica.isComplete() && !replica.isRetiring())
                ? new ShardPlacement(liveReplicas)
                : placement;
    }

    private static List<ShardPlacement> createShards(
            CatalogChange.CreateTable create, List<Worker> workers, long catalogVersion) {
        List<ShardPlacement> shards = new ArrayList<>();
        for (int[] workerIndexes : create.workersByShard()) {
            List<Assignment> assignments = new ArrayList<>();
            for (int workerIndex : workerIndexes) {
                Worker worker = workers.get(workerIndex);
                if (create.omitsDrainedWorkers()
                        ? worker.acceptsReplicas()
                        : worker.membership() != Worker.Membership.DROPPED) {
                    assignments.add(Assignment.createComplete(workerIndex, catalogVersion));
                }
            }
            if (assignments.isEmpty()) {
                throw new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "the workers of shard %s of table %s were drained or dropped concurrently"
                                .formatted(shards.size(), create.definition().name()));
            }
            shards.add(new ShardPlacement(assignments));
        }
        return List.copyOf(shards);
    }

    private void putOrRemoveGroup(PlacementGroup group) {
        if (group.tableCount() == 0 && group.retainedWritesByTable().isEmpty()) {
            removeGroup(group.id());
        } else {
            groups.put(group.id(), group);
        }
    }
}
