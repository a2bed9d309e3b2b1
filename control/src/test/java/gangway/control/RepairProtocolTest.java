package gangway.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import gangway.columnar.SqlError;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.FileId;
import gangway.control.catalog.Replica;
import gangway.control.catalog.Shard;
import gangway.control.catalog.ShardPlacement;
import gangway.control.catalog.ShardWrite;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.VersionPins;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WriteFootprint;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs and drains beside full disks, lost files, open writes and snapshots. */
final class RepairProtocolTest {
    private static final int SHARD_COUNT = 48;
    private static final long TABLE_ID = 1;
    private static final long OTHER_TABLE_ID = 2;
    private static final long SNAPSHOT_REQUEST_ID = 1_000_000;

    private final ControlFixture fixture = new ControlFixture(0, 0);
    private ControlFixture.Coordinator coordinator;

    @ParameterizedTest(name = "hasMissedWrite={0}")
    @ValueSource(booleans = {true, false})
    void repairsTheReplicasOfADeadWorkerBesideAFullDisk(boolean hasMissedWrite) {
        startCluster("a", "b", "c", "d", "e", "f");
        getWorker(0).isDiskFull = true;
        if (hasMissedWrite) {
            writeTable(TABLE_ID, false);
        }
        fixture.storageWorkers.remove("worker-1");
        fixture.advanceTime(150_000);

        assertReplicaCount(getCatalog(), TABLE_ID, 3);
    }

    @Test
    void drainsAWorkerBesideAFullDisk() {
        startCluster("a", "b", "c", "d", "e", "f");
        getWorker(0).isDiskFull = true;
        drainWorker(1, 100_000);

        assertThat(getMembership(1)).isEqualTo(Worker.Membership.DRAINED);
        assertReplicaCount(getCatalog(), TABLE_ID, 3);
    }

    @ParameterizedTest(name = "workerCount={0}, isReplicated={1}")
    @CsvSource({"2, false", "2, true", "3, false", "3, true"})
    void drainWaitsForWorkersThatReturnWithEmptyDisks(int workerCount, boolean isReplicated) {
        Set<FileId> expectedFiles = startFullyReplicatedCluster(workerCount, isReplicated);
        for (int index = 1; index < workerCount; index++) {
            fixture.storageWorkers.put("worker-" + index, new StorageWorker(fixture, "worker-" + index, "a"));
            getWorker(index).dropsReports = true;
        }
        drainWorker(0, 10_000);
        assertThat(getMembership(0)).isEqualTo(Worker.Membership.DRAINING);
        fixture.storageWorkers.values().forEach(worker -> worker.dropsReports = false);
        fixture.advanceTime(10_000);

        assertThat(getMembership(0)).isEqualTo(Worker.Membership.DRAINED);
        assertThat(getWorker(1).files).isEqualTo(expectedFiles);
    }

    @ParameterizedTest(name = "isReplicated={0}")
    @ValueSource(booleans = {true, false})
    void drainRepairsTheCorruptFilesOfTheLastWorker(boolean isReplicated) {
        Set<FileId> expectedFiles = startFullyReplicatedCluster(2, isReplicated);
        getWorker(1).corruptFiles.addAll(expectedFiles);
        drainWorker(0, 20_000);

        assertThat(getMembership(0)).isEqualTo(Worker.Membership.DRAINED);
        assertThat(getWorker(1).corruptFiles).isEmpty();
        assertThat(getWorker(1).files).isEqualTo(expectedFiles);
    }

    @ParameterizedTest(name = "isReplicated={0}")
    @ValueSource(booleans = {true, false})
    void drainRepairsDamageFromItsWaitForADeadWorker(boolean isReplicated) {
        Set<FileId> expectedFiles = startFullyReplicatedCluster(3, isReplicated);
        fixture.storageWorkers.remove("worker-2");
        fixture.advanceTime(10_000);
        drainWorker(0, 20_000);

        assertDrainRepairsFilesAfterDrop(expectedFiles);
    }

    @Test
    void dropOfTheDeadDestinationOfAMoveKeepsItsSource() {
        Set<FileId> expectedFiles = startFullyReplicatedCluster(2, false);
        startWorkerWithFullDisk();
        coordinator.commitChange(
                new CatalogChange.AssignShard(getCatalog().getTable(TABLE_ID).groupId(), 0, List.of(1, 2)));
        fixture.storageWorkers.remove("worker-2");
        drainWorker(0, 10_000);
        assertThat(getCatalog()
                        .getPlacement(getCatalog().getTable(TABLE_ID))
                        .getFirst()
                        .findAssignment(0)
                        .isRetiring())
                .isTrue();

        assertDrainRepairsFilesAfterDrop(expectedFiles);
    }

    @ParameterizedTest(name = "isReplicated={0}, isDraining={1}")
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void refusesToDropALiveWorkerUntilANewWorkerHasTheSecondCopy(boolean isReplicated, boolean isDraining) {
        Set<FileId> expectedFiles = startFullyReplicatedCluster(2, isReplicated);
        startWorkerWithFullDisk();
        if (isDraining) {
            drainWorker(0, 1_000);
        }
        assertThatThrownBy(() -> getCatalog().applyChanges(List.of(createDrop(0))))
                .hasMessageContaining("has not verified its files");
        getWorker(2).isDiskFull = false;
        fixture.advanceTime(30_000);

        coordinator.commitChange(createDrop(0));

        assertThat(getLastError()).isNull();
        assertThat(getWorker(2).files).isEqualTo(expectedFiles);
    }

    @Test
    void dropOfALostTableDoesNotEndADrainOntoADeadWorker() {
        Set<FileId> expectedFiles = startFullyReplicatedCluster(2, false);
        destroyOtherTable();
        drainWorker(0, 20_000);
        fixture.storageWorkers.remove("worker-1");
        fixture.advanceTime(10_000);
        coordinator.commitChange(new CatalogChange.DropRelation(OTHER_TABLE_ID));
        fixture.advanceTime(30_000);

        assertThat(getWorker(0).files).isEqualTo(expectedFiles);
    }

    @Test
    void drainsOntoTheLastWorkerDuringConstantCompaction() {
        startCluster("a", "b");
        drainWorker(0, 0);
        for (int step = 0; step < 150; step++) {
            writeTable(TABLE_ID, true);
            fixture.advanceTime(100);
        }

        assertThat(getMembership(0)).isEqualTo(Worker.Membership.DRAINED);
        assertReplicaCount(getCatalog(), TABLE_ID, 1);
    }

    @Test
    void repairsOtherTablesBesideFilesThatNoReplicaHas() {
        startCluster("a", "b", "c", "d");
        destroyOtherTable();
        fixture.storageWorkers.remove("worker-0");
        fixture.advanceTime(90_000);

        assertReplicaCount(getCatalog(), TABLE_ID, 3);
    }

    @Test
    void drainCopiesOtherTablesBesideFilesThatNoReplicaHas() {
        startCluster("a", "b", "c", "d");
        destroyOtherTable();
        drainWorker(0, 30_000);

        assertThat(getMembership(0)).isEqualTo(Worker.Membership.DRAINING);
        coordinator.commitChange(new CatalogChange.DropWorker("worker-0"));
        assertThat(getLastError()).isNull();
        assertReplicaCount(getCatalog(), TABLE_ID, 3);
    }

    @Test
    void restoresTheSecondHostOfAShardBeforeAWriteStopsRetrying() {
        startCluster("a", "a", "b", "b");
        fixture.storageWorkers.remove("worker-3");
        fixture.advanceTime(5_000);
        assertThat(getCatalog().isAwaitingRepair(TABLE_ID)).isTrue();
        fixture.advanceTime(12_000);

        assertThat(getCatalog().isAwaitingRepair(TABLE_ID)).isFalse();
        writeTable(TABLE_ID, false);
    }

    @Test
    void defersNoCopyThatWritesWaitFor() {
        startCluster("a", "a", "b", "b");
        fixture.storageWorkers.values().forEach(worker -> worker.defersCopies = true);
        fixture.storageWorkers.remove("worker-3");
        fixture.advanceTime(17_000);

        writeTable(TABLE_ID, false);
    }

    @Test
    void keepsAMoveWhoseCopiesAreDeferred() {
        startCluster("a", "b", "c");
        fixture.storageWorkers.put("worker-3", new StorageWorker(fixture, "worker-3", "d"));
        getWorker(3).defersCopies = true;
        fixture.advanceTime(90_000);
        assertThat(getWorker(3).files).isEmpty();
        assertReplicaCount(getCatalog(), TABLE_ID, 3);
        assertThat(getCatalog().getPlacement(getCatalog().getTable(TABLE_ID)))
                .anyMatch(shard -> shard.getAssignedWorkers().contains(3));

        getWorker(3).defersCopies = false;
        fixture.advanceTime(30_000);

        assertThat(getWorker(3).files).hasSize(SHARD_COUNT * 3 / 4);
    }

    @ParameterizedTest(name = "namedCount={0}")
    @ValueSource(ints = {3, 6})
    void movesShardsOnceTheNamingOfRacksHasEnded(int namedCount) {
        startCluster("a", "b", "c", "d", "e", "f");
        var initialPlacement = getCatalog().getPlacement(getCatalog().getTable(TABLE_ID));
        for (int index = 0; index < namedCount; index++) {
            fixture.advanceTime(20_000);
            assertThat(getCatalog().getPlacement(getCatalog().getTable(TABLE_ID)))
                    .map(ShardPlacement::getAssignedWorkers)
                    .isEqualTo(Lists.transform(initialPlacement, ShardPlacement::getAssignedWorkers));
            String name = "worker-" + index;
            var restarted = new StorageWorker(
                    fixture, name, getCatalog().getWorker(index).identity().host(), null, "rack-" + index / 2);
            restarted.files.addAll(getWorker(index).files);
            fixture.storageWorkers.put(name, restarted);
        }

        fixture.advanceTime(namedCount == 6 ? 30_000 : 90_000);

        assertReplicaCount(getCatalog(), TABLE_ID, 3);
        assertThat(getCatalog().getPlacement(getCatalog().getTable(TABLE_ID)))
                .noneMatch(shard -> shard.getAssignedWorkers().containsAll(List.of(0, 1)));
    }

    @Test
    void keepsTheOnlySecondHostOfAShardDuringARestart() {
        startCluster("a", "a", "a", "b");
        fixture.storageWorkers.remove("worker-3");
        fixture.advanceTime(30_000);

        assertThat(getCatalog().getPlacement(getCatalog().getTable(TABLE_ID)))
                .allMatch(shard -> shard.getAssignedWorkers().contains(3));
    }

    @Test
    void drainsAWorkerBesideAnIdleWriteThatThenCommits() {
        startCluster("a", "b", "c", "d");
        long writeId = openWrite();
        CatalogChange write = storeFiles(TABLE_ID, writeId, false);
        drainWorker(0, 30_000);

        assertThat(getMembership(0)).isEqualTo(Worker.Membership.DRAINED);
        commitWrite(write, writeId);
    }

    @ParameterizedTest(name = "isIdle={0}")
    @ValueSource(booleans = {true, false})
    void secondMoveOfAShardWaitsForAnIdleWriteOnlyUntilTheTimeout(boolean isIdle) {
        startCluster("a", "b", "c", "d", "e");
        long ticketId = coordinator.submitTicket(ControlFixture.createRequest("a", null, true, false), 1, 1, 1, 1, 1);
        if (isIdle) {
            coordinator.releaseTicket(ticketId);
        }
        drainWorker(0, 30_000);
        drainWorker(1, 200_000);
        assertThat(getMembership(1)).isEqualTo(Worker.Membership.DRAINING);
        fixture.advanceTime(130_000);

        assertThat(getMembership(1)).isEqualTo(isIdle ? Worker.Membership.DRAINED : Worker.Membership.DRAINING);
    }

    @Test
    void snapshotReadsTheNewReplicasAfterAllOfItsWorkersAreDrained() {
        startCluster("a", "b", "c");
        Catalog snapshot = getCatalog();
        writeTable(TABLE_ID, false);
        replaceAllWorkers();

        assertReplicaCount(snapshot.withMembership(getCatalog()), TABLE_ID, 3);
    }

    @Test
    void snapshotReadsReplacedFilesOnlyWhereTheyAre() {
        startCluster("a", "b", "c", "d");
        Catalog snapshot = pinSnapshot();
        writeTable(TABLE_ID, true);
        drainWorker(0, 30_000);

        assertReplicaCount(snapshot.withMembership(getCatalog()), TABLE_ID, 2);
    }

    @Test
    void repairsFilesThatOnlyASnapshotNeeds() {
        startCluster("a", "b", "c");
        Catalog snapshot = pinSnapshot();
        writeTable(TABLE_ID, true);
        getWorker(0).files.clear();
        fixture.advanceTime(60_000);

        assertReplicaCount(snapshot.withMembership(getCatalog()), TABLE_ID, 3);
    }

    @Test
    void movesFilesThatOnlyASnapshotNeeds() {
        startCluster("a", "b", "c");
        Catalog snapshot = pinSnapshot();
        writeTable(TABLE_ID, true);
        replaceAllWorkers();

        assertReplicaCount(snapshot.withMembership(getCatalog()), TABLE_ID, 3);
    }

    @ParameterizedTest(name = "isDropped={0}")
    @ValueSource(booleans = {true, false})
    void movesTheFilesOfAnEmptiedTableUntilItsSnapshotEnds(boolean isDropped) {
        startCluster("a", "b", "c");
        Catalog snapshot = pinSnapshot();
        coordinator.commitChange(
                isDropped ? new CatalogChange.DropRelation(TABLE_ID) : new CatalogChange.TruncateTable(TABLE_ID));
        fixture.manager.restoreSnapshot(fixture.manager.createSnapshot());

        replaceAllWorkers();
        assertThat(getMembership(2)).isEqualTo(Worker.Membership.DRAINED);
        assertReplicaCount(snapshot.withMembership(coordinator.controller.getCatalog()), TABLE_ID, 3);

        // A later snapshot does not list the files.
        coordinator.performEffects(coordinator.controller.pinSnapshot(SNAPSHOT_REQUEST_ID + 1));
        releaseSnapshot();
        assertThat(fixture.storageWorkers.values()).allMatch(worker -> worker.files.isEmpty());
        assertThat(getCatalog().groups()).hasSize(isDropped ? 0 : 1);
    }

    @Test
    void replicaThatLacksOnlyRetainedFilesServesOnlyTheCurrentVersion() {
        startCluster("a", "b", "c");
        Set<FileId> replacedFiles = Set.copyOf(getWorker(0).files);
        Catalog snapshot = pinSnapshot();
        writeTable(TABLE_ID, true);

        getWorker(0).files.removeAll(replacedFiles);
        getWorker(0).isDiskFull = true;
        fixture.advanceTime(20_000);

        assertReplicaCount(getCatalog(), TABLE_ID, 3);
        assertReplicaCount(snapshot.withMembership(getCatalog()), TABLE_ID, 2);
    }

    @Test
    void drainEndsWithTheSnapshotOfFilesThatNoReplicaHas() {
        startCluster("a", "b", "c", "d");
        destroyOtherTable();
        pinSnapshot();
        coordinator.commitChange(new CatalogChange.DropRelation(OTHER_TABLE_ID));

        drainWorker(0, 30_000);
        assertReplicaCount(getCatalog(), TABLE_ID, 3);
        releaseSnapshot();

        assertThat(getMembership(0)).isEqualTo(Worker.Membership.DRAINED);
    }

    @Test
    void placesATableOnLiveWorkersIfItsGroupHasOnlyRetainedFiles() {
        startCluster("a", "b");
        pinSnapshot();
        fixture.storageWorkers.clear();
        fixture.advanceTime(10_000);
        startWorkers("c", "d", "e");
        coordinator.commitChange(new CatalogChange.DropRelation(TABLE_ID));

        createTable(OTHER_TABLE_ID);

        assertReplicaCount(getCatalog(), OTHER_TABLE_ID, 3);
    }

    @Test
    void writesARecreatedTableAfterTheLossOfOneOfTwoHosts() {
        startCluster("a", "a", "a", "b", "b", "b");
        Catalog snapshot = pinSnapshot();
        fixture.storageWorkers.keySet().removeAll(Set.of("worker-3", "worker-4", "worker-5"));
        fixture.advanceTime(10_000);
        coordinator.commitChange(new CatalogChange.DropRelation(TABLE_ID));

        createTable(OTHER_TABLE_ID);
        fixture.advanceTime(10_000);

        assertReplicaCount(getCatalog(), OTHER_TABLE_ID, 3);
        assertReplicaCount(snapshot.withMembership(getCatalog()), TABLE_ID, 3);
    }

    @Test
    void requiresADrainOfOneOfTwoLiveWorkersBesideADeadOne() {
        startCluster("a", "a", "a", "a");
        fixture.storageWorkers.remove("worker-3");
        fixture.advanceTime(90_000);
        Catalog catalog = getCatalog().applyChanges(List.of(createDrop(0)));

        assertThatThrownBy(() -> catalog.applyChanges(List.of(createDrop(1))))
                .hasMessageContaining("has not verified its files");
        assertThat(catalog.applyChanges(List.of(createDrop(3))).getWorker(3).membership())
                .isEqualTo(Worker.Membership.DROPPED);
    }

    @Test
    void keepsRetainedFilesWhenANewTableMovesTheirGroup() {
        startCluster("a", "b");
        Catalog snapshot = pinSnapshot();
        Map<String, StorageWorker> pausedWorkers = Map.copyOf(fixture.storageWorkers);
        fixture.storageWorkers.clear();
        fixture.advanceTime(10_000);
        startWorkers("c", "d", "e");
        coordinator.commitChange(new CatalogChange.DropRelation(TABLE_ID));
        createTable(OTHER_TABLE_ID);
        fixture.advanceTime(10_000);

        fixture.storageWorkers.putAll(pausedWorkers);
        fixture.advanceTime(30_000);

        assertReplicaCount(snapshot.withMembership(getCatalog()), TABLE_ID, 3);
        assertReplicaCount(getCatalog(), OTHER_TABLE_ID, 3);
    }

    @Test
    void snapshotReadsAnEmptyDroppedTableAfterItsWorkersWereReplaced() {
        startCluster("a", "b", "c");
        Catalog unpinnedVersion = getCatalog();
        coordinator.commitChange(new CatalogChange.TruncateTable(TABLE_ID));
        Catalog snapshot = pinSnapshot();
        coordinator.commitChange(new CatalogChange.DropRelation(TABLE_ID));

        replaceAllWorkers();
        fixture.storageWorkers.keySet().removeAll(Set.of("worker-0", "worker-1", "worker-2"));
        fixture.advanceTime(10_000);

        assertReplicaCount(snapshot.withMembership(getCatalog()), TABLE_ID, 1);
        assertThat(unpinnedVersion.withMembership(getCatalog()).getReadableReplicas(TABLE_ID, 0))
                .isEmpty();
    }

    @Test
    void dropsTheLostWorkersOfADroppedTableDespiteASnapshot() {
        startCluster("a", "b");
        pinSnapshot();
        fixture.storageWorkers.clear();
        fixture.advanceTime(10_000);
        startWorkers("c");
        coordinator.commitChange(new CatalogChange.DropRelation(TABLE_ID));

        for (String name : List.of("worker-0", "worker-1")) {
            coordinator.commitChange(new CatalogChange.DropWorker(name));
            assertThat(getLastError()).isNull();
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
    void snapshotsStayReadableDuringRandomMovesAndRewrites(long seed) {
        startCluster("a", "b", "c", "d", "e", "f");
        Random random = new Random(seed);
        Map<Long, Catalog> snapshots = new HashMap<>();
        for (int step = 0; step < 150; step++) {
            long requestId = SNAPSHOT_REQUEST_ID + random.nextInt(3);
            switch (random.nextInt(8)) {
                case 0, 1, 2 -> writeTable(TABLE_ID, random.nextBoolean());
                case 3 -> coordinator.commitChange(new CatalogChange.TruncateTable(TABLE_ID));
                case 4 -> {
                    coordinator.performEffects(coordinator.controller.releaseSnapshot(requestId));
                    coordinator.performEffects(coordinator.controller.pinSnapshot(requestId));
                    snapshots.put(requestId, getCatalog());
                }
                default ->
                    coordinator.commitChange(new CatalogChange.AssignShard(
                            getCatalog().getTable(TABLE_ID).groupId(),
                            random.nextInt(3),
                            random.ints(0, 6).distinct().limit(3).boxed().toList()));
            }
            fixture.advanceTime(random.nextInt(1_000));
            snapshots
                    .values()
                    .forEach(snapshot -> assertReplicaCount(snapshot.withMembership(getCatalog()), TABLE_ID, 3));
        }
    }

    @Test
    void delayedReleaseKeepsTheFilesOfALaterSnapshot() {
        startCluster("a", "b", "c");
        var release = new CatalogChange.ReleaseFiles(
                List.of(TABLE_ID), new VersionPins(getCatalog().version(), Set.of(), Map.of()));
        Catalog snapshot = pinSnapshot();
        writeTable(TABLE_ID, true);

        coordinator.commitChange(release);
        replaceAllWorkers();

        assertReplicaCount(snapshot.withMembership(getCatalog()), TABLE_ID, 3);
    }

    @Test
    void commitsAWriteAfterTheOnlyWorkerOfTheSecondHostHasRestarted() {
        startCluster("a", "a", "b");
        long writeId = openWrite();
        CatalogChange write = storeFiles(TABLE_ID, writeId, false);
        restartWorkerOfSecondHost(getWorker(2).getBootId());
        restartWorkerOfSecondHost(getWorker(2).getBootId());

        commitWrite(write, writeId);
    }

    @ParameterizedTest(name = "hasOldInventory={0}")
    @ValueSource(booleans = {true, false})
    void doesNotCountAWorkerThatHasCrashedSinceTheWrite(boolean hasOldInventory) {
        startCluster("a", "a", "b");
        Long firstBootId = getWorker(2).getBootId();
        restartWorkerOfSecondHost(firstBootId);
        long writeId = openWrite();
        CatalogChange write = storeFiles(TABLE_ID, writeId, false);

        restartWorkerOfSecondHost(hasOldInventory ? firstBootId : null);
        restartWorkerOfSecondHost(getWorker(2).getBootId());

        requestCommit(write, writeId);
        assertThat(getLastError().message()).contains("is durable on 2 of 3 replicas");
    }

    private void restartWorkerOfSecondHost(Long intactBootId) {
        StorageWorker restartedWorker = new StorageWorker(fixture, "worker-2", "b", intactBootId);
        restartedWorker.files.addAll(getWorker(2).files);
        fixture.storageWorkers.put("worker-2", restartedWorker);
        fixture.advanceTime(3_000);
    }

    private void startCluster(String... hosts) {
        startWorkers(hosts);
        coordinator = fixture.startCoordinator("coordinator");
        coordinator.createTeam("a", TeamOptions.NONE);
        createTable(TABLE_ID);
    }

    /** Returns the files of the only table, which every worker has. */
    private Set<FileId> startFullyReplicatedCluster(int workerCount, boolean isReplicated) {
        startCluster(Collections.nCopies(workerCount, "a").toArray(String[]::new));
        if (isReplicated) {
            coordinator.commitChange(new CatalogChange.DropRelation(TABLE_ID));
            createTable(OTHER_TABLE_ID, new Distribution.Replicated());
        }
        fixture.advanceTime(5_000);
        assertThat(getWorker(0).files).hasSize(isReplicated ? 1 : SHARD_COUNT);
        return Set.copyOf(getWorker(0).files);
    }

    private void startWorkers(String... hosts) {
        for (String host : hosts) {
            String name = "worker-" + getCatalog().workers().size();
            fixture.storageWorkers.put(name, new StorageWorker(fixture, name, host));
            fixture.advanceTime(1_000);
        }
    }

    private void startWorkerWithFullDisk() {
        fixture.storageWorkers.put("worker-2", new StorageWorker(fixture, "worker-2", "a"));
        getWorker(2).isDiskFull = true;
        fixture.advanceTime(3_000);
    }

    /** Corrupts the files of worker-1, and drops the dead worker-2, for which the drain of worker-0 waits. */
    private void assertDrainRepairsFilesAfterDrop(Set<FileId> expectedFiles) {
        getWorker(1).corruptFiles.addAll(expectedFiles);
        coordinator.commitChange(createDrop(2));
        assertThat(getLastError()).isNull();
        fixture.advanceTime(20_000);

        assertThat(getMembership(0)).isEqualTo(Worker.Membership.DRAINED);
        assertThat(getWorker(1).corruptFiles).isEmpty();
        assertThat(getWorker(1).files).isEqualTo(expectedFiles);
    }

    private void replaceAllWorkers() {
        startWorkers("d", "e", "f");
        for (int workerIndex = 0; workerIndex < 3; workerIndex++) {
            drainWorker(workerIndex, 60_000);
        }
    }

    private void drainWorker(int workerIndex, long durationMillis) {
        coordinator.commitChange(new CatalogChange.DrainWorker("worker-" + workerIndex));
        fixture.advanceTime(durationMillis);
    }

    private static CatalogChange createDrop(int workerIndex) {
        return new CatalogChange.DropWorker("worker-" + workerIndex, true, true, true, List.of());
    }

    private Catalog pinSnapshot() {
        coordinator.performEffects(coordinator.controller.pinSnapshot(SNAPSHOT_REQUEST_ID));
        return getCatalog();
    }

    private void releaseSnapshot() {
        coordinator.performEffects(coordinator.controller.releaseSnapshot(SNAPSHOT_REQUEST_ID));
        fixture.advanceTime(5_000);
    }

    private void createTable(long tableId) {
        createTable(tableId, new Distribution.Unkeyed(SHARD_COUNT));
    }

    private void createTable(long tableId, Distribution distribution) {
        var definition =
                new TableDefinition(tableId, new QualifiedName("public", "t" + tableId), List.of(), distribution);
        coordinator.commitChange(getCatalog().planTableCreation(definition, "a"));
        writeTable(tableId, false);
    }

    private void destroyOtherTable() {
        createTable(OTHER_TABLE_ID);
        fixture.storageWorkers
                .values()
                .forEach(worker -> worker.files.removeIf(file -> file.tableId() == OTHER_TABLE_ID));
        fixture.advanceTime(20_000);
    }

    private void writeTable(long tableId, boolean isCompaction) {
        long writeId = openWrite();
        commitWrite(storeFiles(tableId, writeId, isCompaction), writeId);
    }

    private long openWrite() {
        coordinator.releaseTicket(coordinator.submitTicket(ControlFixture.createRequest("a", null, true, false)));
        return fixture.manager.getState().listOpenWriteIds().getLast();
    }

    private CatalogChange storeFiles(long tableId, long writeId, boolean isCompaction) {
        List<ShardWrite> files = new ArrayList<>();
        for (Shard shard : getCatalog().listShards(tableId)) {
            List<Integer> workers = shard.replicas().stream()
                    .map(Replica::workerIndex)
                    .filter(index -> getWorker(index) != null && !getWorker(index).isDiskFull)
                    .toList();
            workers.forEach(index -> getWorker(index).files.add(new FileId(tableId, files.size(), writeId)));
            files.add(new ShardWrite(files.size(), 1, 0, 1, workers, Longs.asList(shard.getWriteIds())));
        }
        return new CatalogChange.AppendWrite(
                tableId,
                0,
                writeId,
                isCompaction,
                files,
                Map.of(),
                WriteFootprint.createWithoutDeletions(0, !isCompaction));
    }

    private void commitWrite(CatalogChange write, long writeId) {
        requestCommit(write, writeId);
        assertThat(getLastError()).isNull();
    }

    private void requestCommit(CatalogChange write, long writeId) {
        coordinator.performEffects(coordinator.controller.commitTransaction(
                coordinator.controller.allocateId(), List.of(write), List.of(writeId)));
    }

    /** Checks that each shard has {@code minCount} readable replicas, and that each readable replica has its files. */
    private void assertReplicaCount(Catalog catalog, long tableId, int minCount) {
        IntStream.range(0, SHARD_COUNT).forEach(shard -> {
            int[] replicas = catalog.getReadableReplicas(tableId, shard);
            assertThat(replicas).as("shard %s", shard).hasSizeGreaterThanOrEqualTo(minCount);
            for (int workerIndex : replicas) {
                for (long writeId : catalog.getShard(tableId, shard).getWriteIds()) {
                    assertThat(getWorker(workerIndex).files).contains(new FileId(tableId, shard, writeId));
                }
            }
        });
    }

    private SqlError getLastError() {
        return coordinator.getLast(CoordinatorEffect.RequestCompleted.class).error();
    }

    private Worker.Membership getMembership(int workerIndex) {
        return getCatalog().getWorker(workerIndex).membership();
    }

    private StorageWorker getWorker(int workerIndex) {
        return fixture.storageWorkers.get("worker-" + workerIndex);
    }

    private Catalog getCatalog() {
        return fixture.manager.getState().getCatalog();
    }
}
