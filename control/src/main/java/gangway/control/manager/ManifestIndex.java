package gangway.control.manager;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.FileId;
import gangway.control.catalog.Replica;
import gangway.control.catalog.Segment;
import gangway.control.catalog.Shard;
import gangway.control.catalog.Table;
import gangway.control.catalog.Worker;
import gangway.control.protocol.LiveGrants;
import gangway.control.protocol.LostWrites;
import gangway.control.protocol.StorageManifest;
import gangway.control.state.ClusterStateMachine;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of each worker as of one state index. It serves all heartbeats of an interval, so that a manifest costs
 * time in proportion to one worker's files and not to the catalog.
 */
final class ManifestIndex {
    private static final int MAX_SOURCE_COUNT = 3;

    private record Assignment(long tableId, int shardIndex, Shard shard, Replica replica) {}

    private final long stateIndex;
    private final Catalog catalog;
    private final List<Long> openWriteIds;
    private final List<LostWrites> lostWrites;
    private final List<List<Assignment>> assignmentsByWorker;
    private final BitSet workersWithMissingFiles;

    ManifestIndex(ClusterStateMachine state, @Nullable ManifestIndex previous) {
        stateIndex = state.getStateIndex();
        catalog = state.getCatalog();
        openWriteIds = state.listOpenWriteIds();
        lostWrites = state.listLostWrites();
        if (previous != null && previous.catalog.version() == catalog.version()) {
            assignmentsByWorker = previous.assignmentsByWorker;
            workersWithMissingFiles = previous.workersWithMissingFiles;
            return;
        }
        assignmentsByWorker = Stream.<List<Assignment>>generate(ArrayList::new)
                .limit(catalog.workers().size())
                .toList();
        workersWithMissingFiles = new BitSet();
        for (Table table : catalog.tables().values()) {
            for (int shardIndex = 0; shardIndex < table.shards().size(); shardIndex++) {
                Shard shard = table.shards().get(shardIndex);
                for (Replica replica : shard.replicas()) {
                    assignmentsByWorker
                            .get(replica.workerIndex())
                            .add(new Assignment(table.getId(), shardIndex, shard, replica));
                    if (!replica.isInSync()) {
                        workersWithMissingFiles.set(replica.workerIndex());
                    }
                }
            }
        }
    }

    long getStateIndex() {
        return stateIndex;
    }

    boolean hasMissingFiles(int workerIndex) {
        return workersWithMissingFiles.get(workerIndex);
    }

    /** Returns the worker's manifest. {@code liveGrants} must be at least as new as this index. */
    StorageManifest createManifest(int workerIndex, LiveGrants liveGrants, long replicatedStateIndex) {
        List<FileId> storedFiles = new ArrayList<>();
        List<StorageManifest.MissingFile> missingFiles = new ArrayList<>();
        for (Assignment assignment : assignmentsByWorker.get(workerIndex)) {
            for (Segment segment : assignment.shard().segments()) {
                FileId file = new FileId(assignment.tableId(), assignment.shardIndex(), segment.writeId());
                if (assignment.replica().hasWrite(segment.writeId())) {
                    storedFiles.add(file);
                } else {
                    missingFiles.add(new StorageManifest.MissingFile(
                            file, listSources(assignment.shard(), segment.writeId(), workerIndex)));
                }
            }
        }
        long oldestGrantIndex = liveGrants.grantIndexes().length == 0
                ? liveGrants.stateIndex() + 1
                : liveGrants.grantIndexes()[0];
        return new StorageManifest(
                workerIndex,
                stateIndex,
                catalog.version(),
                storedFiles,
                missingFiles,
                openWriteIds,
                Math.min(oldestGrantIndex, replicatedStateIndex + 1),
                lostWrites);
    }

    /** Each destination starts at a different replica, which spreads the copies of a replicated table. */
    private List<String> listSources(Shard shard, long writeId, int destinationWorker) {
        List<String> addresses = new ArrayList<>();
        List<Replica> replicas = shard.replicas();
        for (int offset = 0; offset < replicas.size() && addresses.size() < MAX_SOURCE_COUNT; offset++) {
            Replica replica = replicas.get((destinationWorker + offset) % replicas.size());
            Worker worker = catalog.getWorker(replica.workerIndex());
            if (worker.isAlive() && replica.hasWrite(writeId)) {
                addresses.add(worker.getAddress());
            }
        }
        return addresses;
    }
}
