package gangway.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.FileId;
import gangway.control.catalog.HistoryExpiry;
import gangway.control.catalog.Replica;
import gangway.control.catalog.ShardWrite;
import gangway.control.catalog.SpaceExpiry;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WriteFootprint;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.protocol.ManagerMessage;
import gangway.control.state.ClusterSnapshot;
import gangway.control.state.ClusterStateMachine;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Files that only history holds, beside dead and dropped workers, forced recoveries, full disks and clock steps. Each table has one shard. */
final class HistoryFilesTest {
    private static final long TABLE_ID = 1;
    private static final long DISK_BYTES = 80_000;
    private static final long RESERVE_BYTES = DISK_BYTES / 10;
    private static final long RECOVERY_TIME_MILLIS = 1_800_000_000_000L;
    private static final CatalogChange SNAPSHOT =
            new CatalogChange.CreateSnapshot("close", "a", true, List.of(), List.of());

    private final ControlFixture fixture = ControlFixture.createAtNewestVersion(0, 0);
    private final Map<Integer, StorageWorker> stoppedWorkers = new HashMap<>();
    private ControlFixture.Coordinator coordinator;

    @ParameterizedTest(name = "workerCount={0}, isOneCommit={1}")
    @CsvSource({"3, false", "4, false", "6, false", "6, true"})
    void keepsTheDeadReplicasOfASnapshotWhenATableJoinsTheirGroup(int workerCount, boolean isOneCommit) {
        startCluster(workerCount);
        FileId file = writeFile(TABLE_ID, 100);
        List<Integer> replicas = listReplicas(TABLE_ID);
        commitChanges(SNAPSHOT);
        CatalogChange drop = new CatalogChange.DropRelation(TABLE_ID);
        CatalogChange creation = planCreation(getCatalog().applyChanges(List.of(drop)), 2, "a");
        stopWorkers(replicas.subList(1, 3));

        if (isOneCommit) {
            commitChanges(drop, creation);
        } else {
            commitChanges(drop);
            commitChanges(planCreation(getCatalog(), 2, "a"));
        }
        assertThat(listReplicas(2)).containsAll(replicas);

        // The only live replica loses its disk before it is copied.
        startWorker(replicas.getFirst());
        fixture.advanceTime(10_000);
        restartStoppedWorkers();
        fixture.advanceTime(60_000);

        assertThat(countCopies(file)).isGreaterThanOrEqualTo(3);
    }

    @Test
    void writesANewTableBesideTheDeadReplicasOfHistory() {
        startCluster(6);
        writeFile(TABLE_ID, 100);
        stopWorkers(listReplicas(TABLE_ID));
        commitChanges(new CatalogChange.DropRelation(TABLE_ID));
        commitChanges(planCreation(getCatalog(), 2, "a"));

        assertThat(countCopies(writeFile(2, 100))).isEqualTo(3);
    }

    @ParameterizedTest(name = "hasSnapshot={0}, isDropped={1}")
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void refusesToDropADeadWorkerWhileNoLiveReplicaHasTheHistory(boolean hasSnapshot, boolean isDropped) {
        startCluster(3);
        stopWorkers(List.of(2));
        FileId file = writeFile(TABLE_ID, 100);
        if (hasSnapshot) {
            commitChanges(SNAPSHOT);
        }
        commitChanges(isDropped ? new CatalogChange.DropRelation(TABLE_ID) : new CatalogChange.TruncateTable(TABLE_ID));
        stopWorkers(List.of(0, 1));
        restartWorker(2);

        SqlError error = tryCommitChanges(createDrop(0));

        assertThat(error).isNotNull();
        assertThat(error.state()).isEqualTo(SqlState.OBJECT_IN_USE);
        assertThat(error.message()).contains("history of table public.t1");
        restartWorker(1);
        commitChanges(createDrop(0));
        assertThat(getWorker(2).files).contains(file);
    }

    @Test
    void refusesToDropADeadWorkerInTheCommitThatTruncatesItsTable() {
        startCluster(3);
        stopWorkers(List.of(2));
        writeFile(TABLE_ID, 100);
        commitChanges(SNAPSHOT);
        stopWorkers(List.of(0, 1));
        restartWorker(2);

        assertThat(tryCommitChanges(new CatalogChange.TruncateTable(TABLE_ID), createDrop(0)))
                .isNotNull();
    }

    @Test
    void refusesToDropALiveWorkerInFavorOfOneUnverifiedCopyOfHistory() {
        startCluster(3);
        writeFile(TABLE_ID, 100);
        commitChanges(new CatalogChange.DropRelation(TABLE_ID));
        stopWorkers(List.of(2));

        assertThat(tryCommitChanges(createDrop(0)))
                .isNotNull()
                .extracting(SqlError::message)
                .asString()
                .contains("has not verified its files");
    }

    @ParameterizedTest(name = "isErased={0}")
    @ValueSource(booleans = {true, false})
    void dropsLostWorkersOnceTheirHistoryIsErasedOrReportedLost(boolean isErased) {
        startCluster(4);
        writeFile(TABLE_ID, 100);
        List<Integer> replicas = listReplicas(TABLE_ID);
        stopWorkers(replicas);
        commitChanges(new CatalogChange.DropRelation(TABLE_ID));
        assertThat(tryCommitChanges(createDrop(replicas.getFirst()))).isNotNull();

        if (isErased) {
            commitChanges(new CatalogChange.EraseHistory(TABLE_ID));
        } else {
            replicas.forEach(this::startWorker);
            fixture.advanceTime(10_000);
        }

        replicas.forEach(index -> commitChanges(createDrop(index)));
        assertThat(getCatalog().history().tables()).isEmpty();
    }

    @Test
    void dropsADrainingWorkerBesideASnapshotsFileThatNoReplicaHas() {
        startCluster(4);
        FileId file = writeFile(TABLE_ID, 100);
        int drainedIndex = listReplicas(TABLE_ID).getFirst();
        commitChanges(SNAPSHOT);
        commitChanges(new CatalogChange.DropRelation(TABLE_ID));
        fixture.storageWorkers.values().forEach(worker -> worker.files.remove(file));
        fixture.advanceTime(20_000);
        commitChanges(new CatalogChange.DrainWorker("worker-" + drainedIndex));
        fixture.advanceTime(20_000);

        commitChanges(createDrop(drainedIndex));

        assertThat(getCatalog().getWorker(drainedIndex).membership()).isEqualTo(Worker.Membership.DROPPED);
    }

    @Test
    void findsHistoryOnWorkersThatRegisterLateAfterAForcedRecovery() {
        startCluster(3);
        FileId file = writeFile(TABLE_ID, 100);
        commitChanges(new CatalogChange.DropRelation(TABLE_ID));
        ClusterSnapshot recoveryPoint = fixture.manager.createSnapshot();
        IntStream.range(3, 6).forEach(this::startWorker);
        IntStream.range(0, 3).forEach(index -> commitChanges(new CatalogChange.DrainWorker("worker-" + index)));
        fixture.advanceTime(60_000);
        stopWorkers(List.of(3, 4, 5));

        coordinator.setConnected(false);
        fixture.manager.restoreSnapshot(new ClusterStateMachine(recoveryPoint)
                .createRecoverySnapshot(RECOVERY_TIME_MILLIS + fixture.getNowMillis()));
        IntStream.range(0, 3).forEach(this::startWorker);
        fixture.advanceTime(10_000);
        restartStoppedWorkers();
        fixture.advanceTime(60_000);

        assertThat(getCatalog().history().tables()).containsKey(TABLE_ID);
        assertThat(countCopies(file)).isGreaterThanOrEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"DISK", "SEGMENTS"})
    void keepsTheHistoryThatIsNotOnTheWorkerWithTheShortage(HistoryExpiry.Resource resource) {
        startCluster(4);
        writeHistory(TABLE_ID, 4, 5000);
        List<Integer> replicas = listReplicas(TABLE_ID);
        int otherIndex = IntStream.range(0, 4)
                .filter(index -> !replicas.contains(index))
                .findFirst()
                .orElseThrow();

        reportShortage(otherIndex, resource, RESERVE_BYTES - 100, 60);

        assertThat(getHistoryBytes(TABLE_ID)).isEqualTo(20_000);
    }

    /** The reserve is 8,000 bytes, and writes are about to fail below 1,000. */
    @ParameterizedTest(name = "freeBytes={0}")
    @CsvSource({"7950, 700, 300", "7400, 300, 200", "2000, 800, 300", "750, 500, 300"})
    void expiresOnlyWhatEndsAShortageFromTheTeamThatHasMost(long freeBytes, long expectedBytes, long otherBytes) {
        startCluster(3);
        coordinator.createTeam("b", TeamOptions.NONE);
        commitChanges(planCreation(getCatalog(), 2, "b"));
        writeHistory(2, 3, 100);
        writeHistory(TABLE_ID, 8, 100);

        for (int second = 0; second < 60; second++) {
            long freedBytes = 100L * (11 - getWorker(0).files.size());
            if (freeBytes + freedBytes < RESERVE_BYTES) {
                reportShortage(0, HistoryExpiry.Resource.DISK, freeBytes + freedBytes, 1);
            }
        }

        assertThat(List.of(getHistoryBytes(TABLE_ID), getHistoryBytes(2))).containsExactly(expectedBytes, otherBytes);
    }

    @Test
    void expiresNoMoreHistoryWhileATransactionPinsTheExpiredFiles() {
        startCluster(3);
        writeHistory(TABLE_ID, 8, 100);
        coordinator.performEffects(coordinator.controller.pinSnapshot(1_000_000));

        reportShortage(0, HistoryExpiry.Resource.DISK, RESERVE_BYTES - 150, 60);

        assertThat(getHistoryBytes(TABLE_ID)).isEqualTo(600);
    }

    @Test
    void expiresAnUrgentExcessOfSegmentsOnceWhileATransactionPinsThem() {
        startCluster(3);
        writeHistory(TABLE_ID, 8, 100);
        coordinator.performEffects(coordinator.controller.pinSnapshot(1_000_000));
        Worker worker = getCatalog().getWorker(0);
        // 2 of 16 segments are free, and the reserve is 4.
        var shortage = new ManagerMessage.SpaceShortage(
                worker.getName(),
                worker.identity().bootId(),
                List.of(HistoryExpiry.Resource.SEGMENTS),
                /* isUrgent= */ true,
                new SpaceExpiry.SegmentUsage(14, 16, 1));

        for (int second = 0; second < 20; second++) {
            fixture.sendToManager(worker.getAddress(), shortage);
            fixture.advanceTime(1000);
        }

        assertThat(getHistoryBytes(TABLE_ID)).isEqualTo(600);
    }

    @Test
    void keepsAnEpochWhoseFilesTheTableStillHas() {
        startCluster(3);
        writeFile(TABLE_ID, 5000);
        TableDefinition definition = getCatalog().getTable(TABLE_ID).definition();
        commitChanges(new CatalogChange.DropRelation(TABLE_ID));
        commitChanges(new CatalogChange.UndropTable(
                getCatalog().planTableCreation(definition.applyRename(definition.name()), "a")));

        reportShortage(0, HistoryExpiry.Resource.DISK, RESERVE_BYTES - 100, 10);

        assertThat(getCatalog().history().tables().get(TABLE_ID).epochs()).hasSize(2);
    }

    @Test
    void measuresRetentionWithoutTheForwardStepsOfAllClocks() {
        startCluster(3);
        commitChanges(new CatalogChange.SetHistoryRetention(TABLE_ID, 60_000));
        writeHistory(TABLE_ID, 1, 100);

        stepClocks(Duration.ofDays(2));
        fixture.advanceTime(20_000);
        stepClocks(Duration.ofMinutes(5));
        writeHistory(TABLE_ID, 1, 10);
        fixture.advanceTime(35_000);
        assertThat(getHistoryBytes(TABLE_ID)).isEqualTo(110);

        fixture.advanceTime(10_000);
        assertThat(getHistoryBytes(TABLE_ID)).isEqualTo(10);
    }

    @Test
    @ExpectedToFail(value = "LK2", withExceptions = AssertionError.class)
    void readsATimeThatPassedOnceAfterAllClocksReturnedFromAForwardStep() {
        startCluster(3);
        stepClocks(Duration.ofDays(1));
        stepClocks(Duration.ofDays(-1));
        fixture.advanceTime(10_000);
        stepClocks(Duration.ZERO);

        assertThat(getCatalog().history().clock().isAmbiguous((fixture.getNowMillis() - 5_000) * 1000))
                .isFalse();
    }

    /** Steps the clocks of the leader and of the coordinator, which then commits. */
    private void stepClocks(Duration step) {
        fixture.wallClockOffsetMillis += step.toMillis();
        commitChanges(new CatalogChange.ProposeCommitTime(
                (fixture.getNowMillis() + fixture.wallClockOffsetMillis) * 1000, 0));
    }

    private void reportShortage(int workerIndex, HistoryExpiry.Resource resource, long freeBytes, int secondCount) {
        Worker worker = getCatalog().getWorker(workerIndex);
        long bootId = worker.identity().bootId();
        for (int second = 0; second < secondCount; second++) {
            fixture.sendToManager(
                    worker.getAddress(),
                    new ManagerMessage.DiskReport(worker.getName(), bootId, DISK_BYTES, freeBytes));
            fixture.sendToManager(
                    worker.getAddress(),
                    new ManagerMessage.SpaceShortage(worker.getName(), bootId, List.of(resource), false, null));
            fixture.advanceTime(1000);
        }
    }

    private void startCluster(int workerCount) {
        IntStream.range(0, workerCount).forEach(this::startWorker);
        coordinator = fixture.startCoordinator("coordinator");
        coordinator.createTeam("a", TeamOptions.NONE);
        commitChanges(new CatalogChange.ProposeCommitTime(fixture.getNowMillis() * 1000, 0));
        commitChanges(planCreation(getCatalog(), TABLE_ID, "a"));
    }

    private void startWorker(int index) {
        startWorker(index, Set.of());
    }

    private void startWorker(int index, Set<FileId> files) {
        StorageWorker worker = new StorageWorker(fixture, "worker-" + index, "host-" + index);
        worker.files.addAll(files);
        fixture.storageWorkers.put("worker-" + index, worker);
        fixture.advanceTime(500);
    }

    /** Closes their connections, so that they are dead before any repair starts. */
    private void stopWorkers(List<Integer> indexes) {
        for (int index : indexes) {
            stoppedWorkers.put(index, fixture.storageWorkers.remove("worker-" + index));
            fixture.manager.onConnectionLost(getCatalog().getWorker(index).getAddress(), fixture.getNowMillis());
        }
        fixture.advanceTime(500);
        assertThat(indexes).noneMatch(index -> getCatalog().getWorker(index).isAlive());
    }

    private void restartWorker(int index) {
        startWorker(index, stoppedWorkers.remove(index).files);
        fixture.advanceTime(5_000);
    }

    private void restartStoppedWorkers() {
        List.copyOf(stoppedWorkers.keySet()).forEach(this::restartWorker);
    }

    private static CatalogChange planCreation(Catalog catalog, long tableId, String owner) {
        return catalog.planTableCreation(
                new TableDefinition(
                        tableId,
                        new QualifiedName("public", "t" + tableId),
                        List.of(new ColumnDefinition(0, "id", DataType.BIGINT, false)),
                        new Distribution.Hashed(List.of(0), 1)),
                owner);
    }

    private static CatalogChange createDrop(int workerIndex) {
        return new CatalogChange.DropWorker("worker-" + workerIndex, true, false, true, List.of());
    }

    private void writeHistory(long tableId, int epochCount, long epochBytes) {
        for (int index = 0; index < epochCount; index++) {
            writeFile(tableId, epochBytes);
            commitChanges(new CatalogChange.TruncateTable(tableId));
        }
    }

    private FileId writeFile(long tableId, long byteCount) {
        coordinator.releaseTicket(coordinator.submitTicket(ControlFixture.createRequest("a", null, true, false)));
        FileId file = new FileId(
                tableId, 0, fixture.manager.getState().listOpenWriteIds().getLast());
        List<Integer> workerIndexes = listReplicas(tableId).stream()
                .filter(index -> getWorker(index) != null)
                .toList();
        workerIndexes.forEach(index -> getWorker(index).files.add(file));
        CatalogChange write = new CatalogChange.AppendWrite(
                tableId,
                0,
                file.writeId(),
                false,
                List.of(new ShardWrite(0, 1, 0, byteCount, workerIndexes, List.of())),
                Map.of(),
                WriteFootprint.createWithoutDeletions(0, true));
        assertThat(tryCommit(List.of(write), List.of(file.writeId()))).isNull();
        return file;
    }

    private void commitChanges(CatalogChange... changes) {
        assertThat(tryCommitChanges(changes)).isNull();
    }

    private SqlError tryCommitChanges(CatalogChange... changes) {
        return tryCommit(List.of(changes), List.of());
    }

    private SqlError tryCommit(List<CatalogChange> changes, List<Long> writeIds) {
        coordinator.performEffects(
                coordinator.controller.commitTransaction(coordinator.controller.allocateId(), changes, writeIds));
        return coordinator.getLast(CoordinatorEffect.RequestCompleted.class).error();
    }

    private long countCopies(FileId file) {
        return fixture.storageWorkers.values().stream()
                .filter(worker -> worker.files.contains(file))
                .count();
    }

    private List<Integer> listReplicas(long tableId) {
        return Lists.transform(getCatalog().getShard(tableId, 0).replicas(), Replica::workerIndex);
    }

    private long getHistoryBytes(long tableId) {
        return getCatalog().history().tables().get(tableId).byteCount();
    }

    private StorageWorker getWorker(int workerIndex) {
        return fixture.storageWorkers.get("worker-" + workerIndex);
    }

    private Catalog getCatalog() {
        return fixture.manager.getState().getCatalog();
    }
}
