package gangway.migration;

import com.google.common.collect.Lists;
import gangway.control.catalog.Assignment;
import gangway.control.catalog.PlacementGroup;
import gangway.control.catalog.ShardPlacement;
import gangway.migration.v2.catalog.Replica;
import gangway.migration.v2.catalog.Segment;
import gangway.migration.v2.catalog.Shard;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Merges the replicas of 0.2.0's tables into placement groups. A group's shard gets every worker that has a replica of it
 * for any table, so no stored file loses its reference. A worker lacks all files of the tables for which it had none.
 */
final class PlacementConverter {
    private record Table(long id, List<Shard> shards) {}

    private final Map<List<List<Integer>>, Long> unkeyedGroupIdsByPlacement = new HashMap<>();
    private final Map<Long, List<Table>> tablesByGroupId = new TreeMap<>();

    /** Returns the id of the table's group. Tables without a key share one only if they have the same workers. */
    long addTable(TableDefinition definition, List<Shard> shards) {
        Table table = new Table(definition.id(), shards);
        long groupId = definition.distribution() instanceof Distribution.Unkeyed
                ? unkeyedGroupIdsByPlacement.computeIfAbsent(
                        table.shards().stream()
                                .map(PlacementConverter::listAssignedWorkers)
                                .toList(),
                        _ -> definition.id())
                : PlacementGroup.getDefaultId(definition);
        tablesByGroupId.computeIfAbsent(groupId, _ -> new ArrayList<>()).add(table);
        return groupId;
    }

    Map<Long, PlacementGroup> buildGroups() {
        Map<Long, PlacementGroup> groups = new TreeMap<>();
        tablesByGroupId.forEach((groupId, tables) -> {
            List<ShardPlacement> shards = IntStream.range(
                            0, tables.getFirst().shards().size())
                    .mapToObj(shard -> mergeReplicas(tables, shard))
                    .toList();
            groups.put(groupId, new PlacementGroup(groupId, tables.size(), shards));
        });
        return groups;
    }

    /** The first table decides which workers stay, as it did for the repairs of 0.2.0. */
    private static ShardPlacement mergeReplicas(List<Table> tables, int shard) {
        List<Integer> assignedWorkers =
                listAssignedWorkers(tables.getFirst().shards().get(shard));
        return new ShardPlacement(tables.stream()
                .flatMap(table -> table.shards().get(shard).replicas().stream())
                .map(Replica::workerIndex)
                .distinct()
                .map(worker -> new Assignment(
                        worker,
                        !assignedWorkers.contains(worker),
                        0,
                        Long.MAX_VALUE,
                        findMissingWrites(tables, shard, worker),
                        0))
                .toList());
    }

    private static Map<Long, Set<Long>> findMissingWrites(List<Table> tables, int shardIndex, int workerIndex) {
        Map<Long, Set<Long>> missingWriteIdsByTable = new TreeMap<>();
        for (Table table : tables) {
            Shard shard = table.shards().get(shardIndex);
            Set<Long> missingWriteIds = new TreeSet<>(Lists.transform(shard.segments(), Segment::writeId));
            shard.replicas().stream()
                    .filter(replica -> replica.workerIndex() == workerIndex)
                    .forEach(replica -> missingWriteIds.retainAll(replica.missingWriteIds()));
            if (!missingWriteIds.isEmpty()) {
                missingWriteIdsByTable.put(table.id(), missingWriteIds);
            }
        }
        return missingWriteIdsByTable;
    }

    private static List<Integer> listAssignedWorkers(Shard shard) {
        return shard.replicas().stream()
                .filter(replica -> !replica.isRetiring())
                .map(Replica::workerIndex)
                .toList();
    }
}
