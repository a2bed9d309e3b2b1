package gangway.control.manager;

import com.google.common.collect.FluentIterable;
import gangway.control.catalog.Assignment;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CopyProgress;
import gangway.control.catalog.DurabilityRule;
import gangway.control.catalog.FileId;
import gangway.control.catalog.PlacementGroup;
import gangway.control.catalog.ShardPlacement;
import gangway.control.catalog.StoredTable;
import gangway.control.catalog.StoredWrite;
import gangway.control.catalog.Worker;
import gangway.control.protocol.StorageManifest;
import gangway.control.protocol.StorageManifest.CopyTask;
import gangway.control.protocol.StorageManifest.MissingFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** Chooses the next files that one worker copies. */
final class CopyPlanner {
    private static final int MAX_SOURCE_COUNT = 3;
    private static final int MAX_REPLICA_COUNT = 32;
    private static final int MAX_VISITED_TABLE_COUNT = 4096;

    private record IncompleteReplica(PlacementGroup group, int shard, Assignment assignment) {}

    private final Catalog catalog;
    private final int workerIndex;
    /** Varies the selection, so that files without a source do not keep the others waiting. */
    private final SplittableRandom random;

    CopyPlanner(Catalog catalog, int workerIndex, long seed) {
        this.catalog = catalog;
        this.workerIndex = workerIndex;
        random = new SplittableRandom(seed);
    }

    List<CopyTask> planCopies(PlacementIndex placement) {
        List<IncompleteReplica> replicas = new ArrayList<>();
        for (PlacementGroup group : catalog.groups().values()) {
            for (PlacementIndex.ShardAssignment replica : placement.listAssignments(group.shards(), workerIndex)) {
                if (!replica.assignment().isComplete()) {
                    replicas.add(new IncompleteReplica(group, replica.shard(), replica.assignment()));
                }
            }
        }
        List<CopyTask> tasks = new ArrayList<>();
        int maxFileCount = StorageManifest.MAX_REPORTED_FILE_COUNT / Math.clamp(replicas.size(), 1, MAX_REPLICA_COUNT);
        for (IncompleteReplica replica : selectElements(replicas, MAX_REPLICA_COUNT)) {
            if (!replica.assignment().missingWriteIdsByTable().isEmpty()) {
                tasks.add(planRepair(replica, maxFileCount));
            }
            if (replica.assignment().isCopying()) {
                tasks.add(planInitialCopy(replica, maxFileCount));
            }
        }
        return tasks;
    }

    private CopyTask planRepair(IncompleteReplica replica, int maxFileCount) {
        List<MissingFile> files = new ArrayList<>();
        for (Map.Entry<Long, Set<Long>> missing :
                selectElements(replica.assignment().missingWriteIdsByTable().entrySet(), maxFileCount)) {
            Set<Long> writeIds = new HashSet<>(selectElements(missing.getValue(), maxFileCount - files.size()));
            addFiles(
                    replica,
                    StoredTable.fromGroup(catalog, missing.getKey(), replica.group()),
                    write -> writeIds.contains(write.writeId()),
                    files);
        }
        return new CopyTask(files, null);
    }

    private CopyTask planInitialCopy(IncompleteReplica replica, int maxFileCount) {
        List<MissingFile> files = new ArrayList<>();
        long throughTableId = replica.assignment().copiedThroughTableId();
        Iterator<Long> tableIds =
                StoredTable.listTableIdsAfter(catalog, throughTableId).iterator();
        for (int count = 0;
                count < MAX_VISITED_TABLE_COUNT && files.size() < maxFileCount && tableIds.hasNext();
                count++) {
            StoredTable table = StoredTable.fromGroup(catalog, tableIds.next(), replica.group());
            throughTableId = table.id();
            addFiles(replica, table, write -> replica.assignment().isUncopied(table.id(), write), files);
        }
        return new CopyTask(
                files,
                new CopyProgress(
                        replica.group().id(), replica.shard(), tableIds.hasNext() ? throughTableId : Long.MAX_VALUE));
    }

    private void addFiles(
            IncompleteReplica replica, StoredTable table, Predicate<StoredWrite> isSelected, List<MissingFile> files) {
        for (StoredWrite write : table.listWrites(replica.shard())) {
            if (isSelected.test(write)) {
                ShardPlacement shard = replica.group().shards().get(replica.shard());
                files.add(new MissingFile(
                        new FileId(table.id(), replica.shard(), write.writeId()),
                        listSources(shard, table.id(), write),
                        isUrgent(shard, table.id(), write)));
            }
        }
    }

    private boolean isUrgent(ShardPlacement shard, long tableId, StoredWrite write) {
        List<Worker> holders = shard.assignments().stream()
                .filter(replica -> replica.hasFile(tableId, write))
                .map(replica -> catalog.getWorker(replica.workerIndex()))
                .toList();
        return holders.size() == 1
                || !DurabilityRule.isRedundant(
                        holders.stream().filter(Worker::isAlive).toList(), holders);
    }

    /** Each destination starts at a different replica, which spreads the copies of a replicated table. */
    private List<String> listSources(ShardPlacement shard, long tableId, StoredWrite write) {
        List<String> addresses = new ArrayList<>();
        List<Assignment> sources = shard.assignments();
        for (int offset = 0; offset < sources.size() && addresses.size() < MAX_SOURCE_COUNT; offset++) {
            Assignment source = sources.get((workerIndex + offset) % sources.size());
            Worker worker = catalog.getWorker(source.workerIndex());
            if (worker.isAlive() && source.hasFile(tableId, write)) {
                addresses.add(worker.getAddress());
            }
        }
        return addresses;
    }

    /** Returns up to {@code maxCount} consecutive elements from a random index on, continuing at the start. */
    private <T> List<T> selectElements(Collection<T> elements, int maxCount) {
        if (elements.size() <= maxCount) {
            return List.copyOf(elements);
        }
        return FluentIterable.concat(elements, elements)
                .skip(random.nextInt(elements.size()))
                .limit(maxCount)
                .toList();
    }
}
