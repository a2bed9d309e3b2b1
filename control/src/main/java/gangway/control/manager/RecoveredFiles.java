package gangway.control.manager;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import gangway.control.catalog.Assignment;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.FileId;
import gangway.control.catalog.ShardPlacement;
import gangway.control.catalog.StoredTable;
import gangway.control.catalog.StoredWrite;
import gangway.control.catalog.Worker;
import gangway.control.protocol.LostWrites;
import gangway.control.protocol.ManifestRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides about stray files: those from before a forced recovery that lie on a worker without a replica of their shard.
 * The recovered placement omits all later moves, so a stray file may be the only copy. A file that the catalog does not list
 * stays until workers have shown all that it does list, because the operator may have to recover another state instead.
 */
final class RecoveredFiles {
    /**
     * The answer to one worker's stray files.
     *
     * @param releasedFiles those that it may remove
     * @param moves make it a replica of the shards that need its files
     */
    record Decision(List<FileId> releasedFiles, Set<CatalogChange> moves) {}

    /** A boot has compared its disk with the catalog of {@code stateIndex}, which shows all of its losses. */
    private record Comparison(long bootId, long stateIndex) {}

    private final ManagerContext context;
    private final Map<Integer, Comparison> comparisonsByWorker = new HashMap<>();

    /** The index of the latest recovery whose files have all been found. */
    private long verifiedRecoveryIndex = -1;

    /** The table in which the last search for those files failed. The next one checks it first. */
    private long incompleteTableId;

    RecoveredFiles(ManagerContext context) {
        this.context = context;
    }

    void onRequest(Worker worker, ManifestRequest request) {
        if (request.hasComparedFiles()) {
            comparisonsByWorker.put(
                    worker.index(), new Comparison(worker.identity().bootId(), request.stateIndex()));
        }
    }

    Decision decideFiles(int workerIndex, List<FileId> strayFiles) {
        Catalog catalog = context.state.getCatalog();
        Decision decision = new Decision(new ArrayList<>(), new LinkedHashSet<>());
        boolean releasesUnlistedFiles = !strayFiles.isEmpty() && verifyRecoveredFiles(catalog);
        for (FileId file : strayFiles) {
            StoredTable table = Iterables.find(
                    StoredTable.listViews(catalog, file.tableId()), view -> findWrite(view, file) != null, null);
            StoredWrite write = table == null ? null : findWrite(table, file);
            if (table == null || write == null) {
                if (releasesUnlistedFiles) {
                    decision.releasedFiles().add(file);
                }
                continue;
            }
            ShardPlacement placement = table.group().shards().get(file.shard());
            List<Worker> holders = placement.assignments().stream()
                    .filter(assignment -> assignment.hasFile(table.id(), write))
                    .map(Assignment::workerIndex)
                    .map(catalog::getWorker)
                    .filter(Worker::isAlive)
                    .toList();
            List<Integer> assigned = new ArrayList<>(placement.getAssignedWorkers());
            int deadIndex = Iterables.indexOf(
                    assigned, index -> !catalog.getWorker(index).isAlive());
            if (holders.stream().filter(this::hasComparedFiles).count() >= assigned.size()) {
                decision.releasedFiles().add(file);
            } else if ((holders.isEmpty()
                            || (deadIndex >= 0 && catalog.getWorker(workerIndex).isActive()))
                    && placement.findAssignment(workerIndex) == null
                    && !table.group().isReplicated()) {
                assigned.remove(/* index */ Math.max(0, deadIndex));
                assigned.add(workerIndex);
                decision.moves().add(new CatalogChange.AssignShard(table.group().id(), file.shard(), assigned));
            }
        }
        return decision;
    }

    /** Returns whether each file from before the latest recovery that the catalog lists has been found on a replica. */
    private boolean verifyRecoveredFiles(Catalog catalog) {
        long recoveryIndex = LostWrites.getRecoveryIndex(context.state.listLostWrites());
        if (verifiedRecoveryIndex != recoveryIndex) {
            Iterable<Long> tableIds = Iterables.concat(
                    List.of(incompleteTableId), StoredTable.listTableIdsAfter(catalog, Long.MIN_VALUE));
            Streams.stream(tableIds)
                    .filter(tableId -> Iterables.any(
                            StoredTable.listViews(catalog, tableId),
                            table -> lacksRecoveredFile(catalog, table, recoveryIndex)))
                    .findFirst()
                    .ifPresentOrElse(
                            tableId -> incompleteTableId = tableId, () -> verifiedRecoveryIndex = recoveryIndex);
        }
        return verifiedRecoveryIndex == recoveryIndex;
    }

    private boolean lacksRecoveredFile(Catalog catalog, StoredTable table, long recoveryIndex) {
        List<ShardPlacement> placements = table.group().shards();
        for (int shard = 0; shard < placements.size(); shard++) {
            List<Assignment> replicas = placements.get(shard).assignments().stream()
                    .filter(assignment -> hasComparedFiles(catalog.getWorker(assignment.workerIndex())))
                    .toList();
            for (StoredWrite write : table.listDataWrites(shard)) {
                if (write.writeId() <= recoveryIndex
                        && replicas.stream().noneMatch(replica -> replica.hasFile(table.id(), write))) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean hasComparedFiles(Worker worker) {
        Comparison comparison = comparisonsByWorker.get(worker.index());
        return comparison != null
                && worker.isBoot(comparison.bootId())
                && comparison.stateIndex() >= LostWrites.getRecoveryIndex(context.state.listLostWrites());
    }

    /** Returns the write of a file that the table or its history lists. No reader from before the recovery needs any other. */
    private static @Nullable StoredWrite findWrite(StoredTable table, FileId file) {
        return Iterables.find(table.listDataWrites(file.shard()), write -> write.writeId() == file.writeId(), null);
    }
}
