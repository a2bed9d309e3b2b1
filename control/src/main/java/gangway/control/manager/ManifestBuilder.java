package gangway.control.manager;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.ImmutableLongArray;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.ChangeQueue;
import gangway.control.catalog.FileId;
import gangway.control.catalog.RetainedWrite;
import gangway.control.catalog.ShardPlacement;
import gangway.control.catalog.StoredTable;
import gangway.control.catalog.StoredWrite;
import gangway.control.catalog.Table;
import gangway.control.protocol.ManifestRequest;
import gangway.control.protocol.StorageManifest;
import gangway.control.protocol.StorageManifest.FilePins;
import gangway.control.protocol.StorageManifest.ShardFiles;
import gangway.control.protocol.StorageManifest.TableFiles;
import gangway.control.protocol.StorageManifest.TableRange;
import gangway.control.protocol.StorageManifest.WriteStatus;
import gangway.control.state.ClusterStateMachine;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers one {@link ManifestRequest}. The constructor captures immutable state, so any thread may build the manifest. */
final class ManifestBuilder {
    /** The number of tables plus files after which a listing takes no further table. */
    private static final int MAX_ITEM_COUNT = 4096;

    private final int workerIndex;
    private final ManifestRequest request;
    private final List<FileId> releasedFiles;
    private final long stateIndex;
    private final Catalog catalog;
    private final PlacementIndex placement;
    private final WriteStatus writes;
    private final @Nullable FilePins pins;
    private final Map<Long, TableFiles> tables = new LinkedHashMap<>();

    ManifestBuilder(ManagerContext context, int workerIndex, ManifestRequest request, List<FileId> releasedFiles) {
        this.workerIndex = workerIndex;
        this.request = request;
        this.releasedFiles = releasedFiles;
        ClusterStateMachine state = context.state;
        stateIndex = state.getStateIndex();
        catalog = state.getCatalog();
        placement = context.placementIndex;
        writes = new WriteStatus(
                state.listOpenWriteIds(), state.listAbortedWriteIds(request.stateIndex()), state.listLostWrites());
        pins = request.needsPins() || !writes.abortedWriteIds().isEmpty()
                ? new FilePins(state.listLiveGrants(workerIndex), state.listSnapshotIndexes(), context.recoveryPins)
                : null;
    }

    /** {@code seed} selects among the missing files if they do not all fit. */
    StorageManifest buildManifest(long seed) {
        List<Long> omittedTableIds = listChangedTables();
        Long comparedThroughTableId = request.comparedThroughTableId();
        TableRange comparedRange = comparedThroughTableId == null ? null : listTablesAfter(comparedThroughTableId);
        return new StorageManifest(
                workerIndex,
                stateIndex,
                catalog.version(),
                List.copyOf(tables.values()),
                comparedRange,
                omittedTableIds,
                catalog.retainsChangesAfter(request.catalogVersion()),
                new CopyPlanner(catalog, workerIndex, seed).planCopies(placement),
                writes,
                pins,
                releasedFiles,
                FileChecks.requiresVerification(catalog, workerIndex));
    }

    /** Returns the ids of the tables that did not fit. A write that only adds files needs no work of any worker. */
    private List<Long> listChangedTables() {
        Set<Long> tableIds = new LinkedHashSet<>(request.tableIds());
        releasedFiles.forEach(file -> tableIds.add(file.tableId()));
        if (catalog.retainsChangesAfter(request.catalogVersion())) {
            catalog.tableChanges().listChangesAfter(request.catalogVersion()).stream()
                    .filter(ChangeQueue.Change::removesFiles)
                    .forEach(change -> tableIds.add(change.tableId()));
        }
        Iterator<Long> remaining = tableIds.iterator();
        for (int itemCount = 0; itemCount < MAX_ITEM_COUNT && remaining.hasNext(); ) {
            long tableId = remaining.next();
            TableFiles files = listFiles(tableId);
            tables.put(tableId, files);
            itemCount += countItems(files);
        }
        return ImmutableList.copyOf(remaining);
    }

    private TableRange listTablesAfter(long afterTableId) {
        int itemCount = 0;
        for (long tableId : StoredTable.listTableIdsAfter(catalog, afterTableId)) {
            TableFiles files = listFiles(tableId);
            if (!files.shards().isEmpty()) {
                tables.put(tableId, files);
            }
            itemCount += countItems(files);
            if (itemCount >= MAX_ITEM_COUNT) {
                return new TableRange(afterTableId, tableId);
            }
        }
        return new TableRange(afterTableId, Long.MAX_VALUE);
    }

    private TableFiles listFiles(long tableId) {
        List<ShardFiles> files = new ArrayList<>();
        for (StoredTable view : StoredTable.listViews(catalog, tableId)) {
            if (!view.isEmpty()) {
                addFiles(view, files);
            }
        }
        Table table = catalog.tables().get(tableId);
        return new TableFiles(tableId, table == null ? null : table.attributes().owner(), files);
    }

    private void addFiles(StoredTable table, List<ShardFiles> files) {
        List<ShardPlacement> shards = table.group().shards();
        for (PlacementIndex.ShardAssignment replica : placement.listAssignments(shards, workerIndex)) {
            ImmutableLongArray.Builder stored = ImmutableLongArray.builder();
            ImmutableLongArray.Builder missing = ImmutableLongArray.builder(0);
            ImmutableLongArray.Builder retained = ImmutableLongArray.builder(0);
            List<StoredWrite> shardWrites = table.listWrites(replica.shard());
            for (StoredWrite write : shardWrites) {
                (replica.assignment().hasFile(table.id(), write) ? stored : missing).add(write.writeId());
                if (write instanceof RetainedWrite removed && !removed.isHeld()) {
                    retained.add(write.writeId());
                }
            }
            if (!shardWrites.isEmpty()) {
                files.add(new ShardFiles(
                        replica.shard(),
                        stored.build().toArray(),
                        missing.build().toArray(),
                        retained.build().toArray()));
            }
        }
    }

    private static int countItems(TableFiles table) {
        int itemCount = 1;
        for (ShardFiles shard : table.shards()) {
            itemCount += shard.storedWriteIds().length + shard.missingWriteIds().length;
        }
        return itemCount;
    }
}
