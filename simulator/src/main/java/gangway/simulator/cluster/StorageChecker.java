package gangway.simulator.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Epoch;
import gangway.control.catalog.FileId;
import gangway.control.catalog.Replica;
import gangway.control.catalog.Segment;
import gangway.control.catalog.Shard;
import gangway.control.catalog.Table;
import gangway.control.catalog.TableHistory;
import gangway.control.catalog.Worker;
import gangway.control.ticket.Grant;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks P6: a confirmed write stays whole, a refused one stays invisible, and no needed file is deleted. */
final class StorageChecker {
    private record Commit(Grant grant, CatalogChange.AppendWrite write) {}

    private final Simulation simulation;
    private final Map<Long, Commit> commitsByWriteId = new LinkedHashMap<>();
    private final Map<Long, Boolean> answersByWriteId = new HashMap<>();
    private final Set<FileId> damagedFiles = new HashSet<>();
    private long confirmedRowCount;

    StorageChecker(Simulation simulation) {
        this.simulation = simulation;
    }

    long getConfirmedRowCount() {
        return confirmedRowCount;
    }

    void onCommitRequested(Grant grant, CatalogChange.AppendWrite write) {
        commitsByWriteId.put(write.writeId(), new Commit(grant, write));
    }

    void onCommitAnswered(long writeId, @Nullable SqlError error) {
        if (error == null) {
            CatalogChange.AppendWrite write =
                    requireNonNull(commitsByWriteId.get(writeId)).write();
            confirmedRowCount += write.isCompaction()
                    ? 0
                    : write.shards().stream()
                            .mapToLong(file -> file.rowCount() - file.deletedRowCount())
                            .sum();
            checkRackCount(write);
            simulation.incrementCounter(write.isCompaction() ? Counter.COMPACTIONS : Counter.COMMITTED_WRITES);
        }
        if (error == null || error.state() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
            answersByWriteId.put(writeId, error == null);
        }
    }

    void checkFreshness(Catalog catalog, long minRowCount) {
        if (minRowCount > 0 && catalog.getRowCount(QueryModel.TABLE_ID) < minRowCount) {
            throw new PromiseViolation(
                    "P6",
                    "a query sees %s rows, but %s were confirmed before it"
                            .formatted(catalog.getRowCount(QueryModel.TABLE_ID), minRowCount));
        }
    }

    void onFileDamaged(FileId file) {
        damagedFiles.add(file);
    }

    /** In a scenario that loses racks, the only placement group is in two racks at all times. A compaction may skip shards. */
    private void checkRackCount(CatalogChange.AppendWrite write) {
        Scenario scenario = simulation.scenario;
        if (scenario.faults().contains(Fault.RACK_LOSS)
                && !scenario.changesLayout()
                && !write.isCompaction()
                && write.shards().stream()
                        .anyMatch(file ->
                                countRacks(file.durableWorkers().stream().map(simulation.getCatalog()::getWorker))
                                        < 2)) {
            throw new PromiseViolation("P6", "a write was confirmed in one rack: " + write.shards());
        }
    }

    void checkHistoryFilesExist() {
        for (FileId file : listHistoryFiles()) {
            if (simulation.workers.stream().noneMatch(worker -> worker.files.contains(file))) {
                throw new PromiseViolation("P6", "no worker has the history file " + file);
            }
        }
    }

    /** Checks that each committed file, current or of an ended epoch, would survive the loss of {@code rack}. */
    void checkFilesExistOutside(@Nullable String rack) {
        List<FileId> files = listHistoryFiles();
        List<Shard> shards = simulation.getCatalog().listShards(QueryModel.TABLE_ID);
        for (int shard = 0; shard < shards.size(); shard++) {
            for (Segment segment : shards.get(shard).segments()) {
                files.add(new FileId(QueryModel.TABLE_ID, shard, segment.writeId()));
            }
        }
        for (FileId file : files) {
            if (simulation.workers.stream()
                    .noneMatch(worker -> !Objects.equals(worker.rack, rack) && worker.files.contains(file))) {
                throw new PromiseViolation(
                        "P6", "no worker outside %s has the committed file %s".formatted(rack, file));
            }
        }
    }

    void onFileDeleted(SimulatedWorker worker, FileId file) {
        Catalog catalog = simulation.getCatalog();
        if (file.shard() >= catalog.getTable(file.tableId()).definition().getShardCount()) {
            return;
        }
        Shard shard = catalog.getShard(file.tableId(), file.shard());
        boolean isCommitted = shard.segments().stream().anyMatch(segment -> segment.writeId() == file.writeId());
        if (isCommitted
                && shard.replicas().stream()
                        .anyMatch(replica -> getNode(replica).equals(worker) && replica.hasWrite(file.writeId()))) {
            throw new PromiseViolation(
                    "P6", "%s deleted %s, which the catalog lists for it".formatted(worker.name, file));
        }
    }

    void onReadFailed(SimulatedWorker worker, TaskMessage.Start start) {
        for (FileId file : start.readFiles()) {
            if (!worker.files.contains(file)
                    && !damagedFiles.contains(file)
                    // A layout change reads its own open writes, which a lease expiry may have aborted.
                    && !simulation
                            .ledgerChecker
                            .reference
                            .listAbortedWriteIds(0)
                            .contains(file.writeId())
                    && simulation.ledgerChecker.isLive(start.grant().grantIndex())) {
                throw new PromiseViolation(
                        "P6",
                        "%s lacks %s, which live grant %s reads"
                                .formatted(worker.name, file, start.grant().grantIndex()));
            }
        }
    }

    /** Returns why the disks do not yet hold exactly the committed files on the intended replicas, or null. */
    @Nullable
    String findPendingRepair() {
        if (!simulation.scenario.hasStorage()) {
            return null;
        }
        Catalog catalog = simulation.getCatalog();
        long replicaCount =
                Math.min(3, catalog.workers().stream().filter(Worker::isActive).count());
        List<Shard> shards = catalog.listShards(QueryModel.TABLE_ID);
        long rackCount =
                catalog.workers().stream().allMatch(worker -> worker.identity().rack() != null)
                        ? Math.min(3, countRacks(catalog.workers().stream().filter(Worker::isActive)))
                        : 0;
        long expectedFileCount = 0;
        for (int shardIndex = 0; shardIndex < shards.size(); shardIndex++) {
            Shard shard = shards.get(shardIndex);
            if (countRacks(shard.replicas().stream().map(Replica::workerIndex).map(catalog::getWorker)) < rackCount) {
                return "shard %s is in fewer than %s racks: %s".formatted(shardIndex, rackCount, shard.replicas());
            }
            for (Replica replica : shard.replicas()) {
                if (shard.replicas().size() != replicaCount
                        || !replica.isInSync()
                        || !catalog.getWorker(replica.workerIndex()).isActive()) {
                    return "shard " + shardIndex + " has replicas " + shard.replicas();
                }
                for (Segment segment : shard.segments()) {
                    if (!getNode(replica)
                            .files
                            .contains(new FileId(QueryModel.TABLE_ID, shardIndex, segment.writeId()))) {
                        return getNode(replica).name + " lacks write " + segment.writeId() + " of shard " + shardIndex;
                    }
                }
                expectedFileCount += shard.segments().size();
            }
        }
        long fileCount = simulation.workers.stream()
                .mapToLong(worker -> worker.files.size())
                .sum();
        return fileCount == expectedFileCount ? null : (fileCount - expectedFileCount) + " unreferenced files remain";
    }

    void checkFinalState() {
        if (!simulation.scenario.hasStorage()) {
            return;
        }
        List<Shard> shards = simulation.getCatalog().listShards(QueryModel.TABLE_ID);
        List<CatalogChange.AppendWrite> committedWrites = new ArrayList<>();
        commitsByWriteId.forEach((writeId, commit) -> {
            Ticket ticket = simulation.ticketChecker.getTicket(commit.grant().ticketId());
            boolean isCommitted = ticket.state() == TicketState.SUCCEEDED
                    && ticket.attempt() == commit.grant().attempt();
            if (answersByWriteId.getOrDefault(writeId, isCommitted) != isCommitted) {
                throw new PromiseViolation(
                        "P6", "the answer to the commit of write %s contradicts %s".formatted(writeId, ticket));
            }
            if (isCommitted && !commit.write().isCompaction()) {
                committedWrites.add(commit.write());
            }
        });
        if (simulation.scenario.changesLayout()) {
            simulation.rowModel.checkRows(
                    simulation.getCatalog().getTable(QueryModel.TABLE_ID),
                    Lists.transform(committedWrites, CatalogChange.AppendWrite::writeId));
            return;
        }
        long[] expectedRowCounts = new long[shards.size()];
        committedWrites.forEach(
                write -> write.shards().forEach(file -> expectedRowCounts[file.shard()] += file.rowCount()));
        long[] rowCounts = shards.stream().mapToLong(Shard::getRowCount).toArray();
        if (!Arrays.equals(rowCounts, expectedRowCounts)) {
            throw new PromiseViolation(
                    "P6",
                    "the shards have %s rows, but %s were committed"
                            .formatted(Arrays.toString(rowCounts), Arrays.toString(expectedRowCounts)));
        }
    }

    private List<FileId> listHistoryFiles() {
        List<FileId> files = new ArrayList<>();
        for (TableHistory history : simulation.getCatalog().history().tables().values()) {
            for (Epoch epoch : history.epochs()) {
                Table table = epoch.table();
                for (int shard = 0; table != null && shard < table.definition().getShardCount(); shard++) {
                    for (long writeId : table.writes().getWriteIds(shard)) {
                        files.add(new FileId(table.getId(), shard, writeId));
                    }
                }
            }
        }
        return files;
    }

    private static long countRacks(Stream<Worker> workers) {
        return workers.map(worker -> worker.identity().rack()).distinct().count();
    }

    private SimulatedWorker getNode(Replica replica) {
        return (SimulatedWorker) simulation.network.getNode(
                simulation.getCatalog().getWorker(replica.workerIndex()).getAddress());
    }
}
