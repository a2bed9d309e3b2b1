package gangway.control;

import static com.google.common.base.Verify.verify;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.Assignment;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.CatalogChunk;
import gangway.control.catalog.FileId;
import gangway.control.catalog.HistoryExpiry;
import gangway.control.catalog.PlacementGroup;
import gangway.control.catalog.Replica;
import gangway.control.catalog.RetainedWrite;
import gangway.control.catalog.Shard;
import gangway.control.catalog.ShardPlacement;
import gangway.control.catalog.ShardWrite;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WriteFootprint;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.manager.ManagerController;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.LogRecord;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.RecoveryPins;
import gangway.control.protocol.StorageManifest;
import gangway.control.protocol.Timeouts;
import gangway.control.state.ClusterSnapshot;
import gangway.control.state.ClusterStateMachine;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the managers' and the workers' sides of repair and file deletion against each other. */
final class StorageProtocolTest {
    private static final long RECOVERY_TIME_MILLIS = 1_800_000_000_000L;
    private static final int SHARD_COUNT = 4;
    /** Enough for several pages of each kind. */
    private static final int LARGE_TABLE_COUNT = 3_000;

    private static final byte[] LARGE_ID_SET = new byte[4 << 20];

    private final ControlFixture fixture = new ControlFixture(0, 0);
    private ControlFixture.Coordinator coordinator;

    @BeforeEach
    void startCluster() {
        IntStream.range(0, 3).forEach(this::startWorker);
        coordinator = fixture.startCoordinator("coordinator");
        coordinator.createTeam("a", TeamOptions.NONE);
    }

    @ParameterizedTest
    @CsvSource({"false, 12", "true, 6"})
    void expiresHistoryEverySecondOnlyDuringAnUrgentShortage(boolean isUrgent, int remainingTableCount) {
        commitChanges(List.of(new CatalogChange.ProposeCommitTime(fixture.getNowMillis() * 1000, 0)), List.of());
        createTables(16);
        LongStream.rangeClosed(1, 16)
                .forEach(tableId -> commitChanges(List.of(new CatalogChange.DropRelation(tableId)), List.of()));
        var worker = getCatalog().getWorker(0);

        for (int second = 0; second < 3; second++) {
            fixture.sendToManager(
                    worker.getAddress(),
                    new ManagerMessage.SpaceShortage(
                            worker.getName(),
                            worker.identity().bootId(),
                            List.of(HistoryExpiry.Resource.SEGMENTS),
                            isUrgent,
                            null));
            fixture.advanceTime(1000);
        }

        assertThat(getCatalog().history().tables()).hasSize(remainingTableCount);
    }

    @Test
    void keepsOldReplicaUntilAllTablesOfTheGroupAreCopied() {
        createTables(LARGE_TABLE_COUNT);
        startWorker(3);
        coordinator.commitChange(new CatalogChange.DrainWorker("worker-0"));
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 40; step++) {
            writeTable(1 + random.nextInt(LARGE_TABLE_COUNT), random.nextBoolean());
            fixture.advanceTime(500);
            assertStoredFilesExist();
            assertThat(getCatalog().getReadableReplicas(LARGE_TABLE_COUNT, 0)).hasSizeGreaterThanOrEqualTo(3);
        }

        assertThat(getCatalog().getWorker(0).membership()).isEqualTo(Worker.Membership.DRAINED);
        fixture.advanceTime(40_000);
        assertDisksMatchCatalog();
        assertThat(getWorker(0).files).isEmpty();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void neverListsAnAbsentFileDespiteMovesLossesAndReplayedMessages(long seed) {
        int tableCount = 1_200;
        createTables(tableCount);
        IntStream.range(3, 6).forEach(this::startWorker);
        Random random = new Random(seed);
        List<Integer> workerIndexes = Lists.newArrayList(0, 1, 2, 3, 4, 5);
        for (int step = 0; step < 100; step++) {
            Collections.shuffle(workerIndexes, random);
            StorageWorker worker = getWorker(workerIndexes.getFirst());
            long tableId = 1L + random.nextInt(tableCount);
            switch (random.nextInt(8)) {
                case 0, 1 ->
                    writeTable(tableId, random.nextBoolean() && getCatalog().getRowCount(tableId) > 0);
                case 2 -> coordinator.commitChange(new CatalogChange.TruncateTable(tableId));
                case 3, 4 ->
                    coordinator.commitChange(new CatalogChange.AssignShard(
                            getCatalog().getTable(tableId).groupId(),
                            random.nextInt(SHARD_COUNT),
                            List.copyOf(workerIndexes.subList(0, 3))));
                case 5 -> worker.dropsReports = !worker.dropsReports;
                case 6 ->
                    worker.deliveries
                            .get(random.nextInt(worker.deliveries.size()))
                            .run();
                default -> {
                    getWorker(3)
                            .destroyedFiles
                            .addAll(getWorker(3).listFiles(new StorageManifest.TableRange(tableId, tableId + 200)));
                    getWorker(3).files.removeAll(getWorker(3).destroyedFiles);
                }
            }
            fixture.advanceTime(random.nextInt(1_000));
            assertStoredFilesExist();
        }

        fixture.storageWorkers.values().forEach(worker -> worker.dropsReports = false);
        fixture.advanceTime(90_000);
        assertDisksMatchCatalog();
    }

    static LongStream generateSeeds() {
        return LongStream.range(0, Long.getLong("gangway.seedCount", 2));
    }

    @Test
    void ignoresOldReportsAndManifestsAfterAShardHasMovedAwayAndBack() {
        createTables(1);
        // A write that stays open suspends rebalancing after its first round.
        openWrite();
        StorageWorker worker = startWorker(3);
        fixture.advanceTime(15_000);
        long groupId = getCatalog().getTable(1).groupId();
        for (int thirdWorker : List.of(3, 2)) {
            coordinator.commitChange(new CatalogChange.AssignShard(groupId, 0, List.of(0, 1, thirdWorker)));
            fixture.advanceTime(15_000);
        }
        assertThat(worker.files).noneMatch(file -> file.shard() == 0);
        List<Runnable> oldDeliveries = List.copyOf(worker.deliveries);
        coordinator.commitChange(new CatalogChange.AssignShard(groupId, 0, List.of(0, 1, 3)));
        oldDeliveries.forEach(Runnable::run);
        assertStoredFilesExist();

        fixture.advanceTime(15_000);
        for (Runnable delivery : oldDeliveries) {
            delivery.run();
            worker.onTick();
            assertStoredFilesExist();
        }
        assertThat(worker.files).anyMatch(file -> file.shard() == 0);
    }

    @Test
    void keepsFilesForAReaderThatStartsAfterTheirShardHasMovedAwayAndBack() {
        createTables(1);
        // A write that stays open suspends rebalancing after its first round.
        openWrite();
        StorageWorker worker = startWorker(3);
        fixture.advanceTime(15_000);
        long groupId = getCatalog().getTable(1).groupId();
        FileId file = new FileId(1, 0, getCatalog().getTable(1).writes().getWriteIds(0)[0]);
        long firstSnapshotId = coordinator.controller.allocateId();
        coordinator.performEffects(coordinator.controller.pinSnapshot(firstSnapshotId));
        for (int thirdWorker : List.of(3, 2)) {
            coordinator.commitChange(new CatalogChange.AssignShard(groupId, 0, List.of(0, 1, thirdWorker)));
            fixture.advanceTime(15_000);
        }
        coordinator.commitChange(new CatalogChange.AssignShard(groupId, 0, List.of(0, 1, 3)));
        fixture.advanceTime(1_500);
        assertThat(getCatalog().getReadableReplicas(1, 0)).contains(3);

        coordinator.performEffects(coordinator.controller.pinSnapshot(coordinator.controller.allocateId()));
        writeTable(1, /* isCompaction= */ true);
        coordinator.performEffects(coordinator.controller.releaseSnapshot(firstSnapshotId));
        fixture.advanceTime(15_000);

        assertThat(worker.files).contains(file);
    }

    @Test
    void refillsAnEmptyDiskInBoundedPages() {
        createTables(LARGE_TABLE_COUNT);
        StorageWorker replacement = startWorker(1);
        fixture.advanceTime(30_000);

        assertDisksMatchCatalog();
        assertThat(replacement.files).hasSize(LARGE_TABLE_COUNT * SHARD_COUNT);
        assertThat(replacement.maxListedFileCount).isBetween(1, replacement.files.size() / 2);
    }

    @Test
    void copiesLaterTablesPastAFileThatNoReplicaHas() {
        createTables(2);
        FileId destroyed = new FileId(1, 0, getCatalog().getTable(1).writes().getWriteIds(0)[0]);
        fixture.storageWorkers.values().forEach(worker -> worker.files.remove(destroyed));
        startWorker(3);
        coordinator.commitChange(
                new CatalogChange.AssignShard(getCatalog().getTable(1).groupId(), 0, List.of(1, 2, 3)));
        fixture.advanceTime(15_000);

        assertThat(getCatalog().getReadableReplicas(1, 0)).isEmpty();
        assertThat(getCatalog().getReadableReplicas(2, 0)).containsExactlyInAnyOrder(0, 1, 2, 3);
    }

    @Test
    void dropsAWorkerThatLacksAFileThatNoReplicaHas() {
        createTables(2);
        FileId destroyed = new FileId(1, 0, getCatalog().getTable(1).writes().getWriteIds(0)[0]);
        getWorker(1).files.remove(destroyed);
        getWorker(2).files.remove(destroyed);
        StorageWorker lastHolder = fixture.storageWorkers.remove("worker-0");
        fixture.advanceTime(15_000);
        coordinator.commitChange(new CatalogChange.DropWorker("worker-0"));
        assertThat(getLastError().state()).isEqualTo(SqlState.OBJECT_IN_USE);

        lastHolder.files.remove(destroyed);
        fixture.storageWorkers.put("worker-0", lastHolder);
        fixture.advanceTime(15_000);
        commitChanges(List.of(new CatalogChange.DropWorker("worker-0")), List.of());

        assertThat(getCatalog().getReadableReplicas(1, 0)).isEmpty();
        assertThat(getCatalog().getReadableReplicas(2, 0)).containsExactlyInAnyOrder(1, 2);
    }

    @Test
    void refusesACommitThatIsTooLargeForTheLogAndAbortsItsWrites() {
        createTables(1);
        List<Long> writeIds =
                LongStream.generate(this::openWrite).limit(70).boxed().toList();
        List<CatalogChange> changes = Lists.transform(writeIds, writeId -> createLargeDeletion(1, writeId));

        coordinator.performEffects(
                coordinator.controller.commitTransaction(coordinator.controller.allocateId(), changes, writeIds));

        assertThat(getLastError().state()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
        assertThat(fixture.manager.getState().listOpenWriteIds()).isEmpty();
    }

    @Test
    void boundsChunksAndEventBatchesByTheSizeOfDeletedIds() {
        int tableCount = 5;
        createTables(tableCount);
        coordinator.performEffects(coordinator.controller.pinSnapshot(coordinator.controller.allocateId()));
        ControlFixture.Coordinator lagging = fixture.startCoordinator("lagging");
        lagging.canReceive = false;
        for (long tableId = 1; tableId <= tableCount; tableId++) {
            long writeId = openWrite();
            commitChanges(List.of(createLargeDeletion(tableId, writeId)), List.of(writeId));
        }
        List<CoordinatorMessage> messages = new ArrayList<>();
        fixture.isDropped = message -> !messages.add(message);
        lagging.canReceive = true;
        fixture.advanceTime(2_000);

        assertThat(lagging.controller.getCatalog().version())
                .isEqualTo(getCatalog().version());
        assertThat(Iterables.filter(messages, CoordinatorMessage.EventBatch.class))
                .extracting(batch -> batch.events().size())
                .containsOnly(0, 1);
        assertThat(CatalogChunk.splitCatalog(getCatalog()))
                .extracting(chunk -> chunk.tables().size())
                .containsOnly(0, 1);
    }

    @Test
    void deletesFilesOfDroppedTableWithoutAFullComparison() {
        createTables(LARGE_TABLE_COUNT);
        coordinator.commitChange(new CatalogChange.DropRelation(LARGE_TABLE_COUNT));
        fixture.advanceTime(2_000);

        assertDisksMatchCatalog();
    }

    @Test
    void pinsOnlyTheTableAndVersionThatAGrantReads() {
        createTables(2);
        Set<FileId> readFiles = getWorker(0).listFiles(new StorageManifest.TableRange(0, 1));
        long readTicketId = startRead(1);
        for (int count = 0; count < 3; count++) {
            writeTable(1, /* isCompaction= */ true);
            writeTable(2, /* isCompaction= */ true);
        }
        fixture.advanceTime(2_000);

        assertThat(Sets.difference(getWorker(0).files, listFilesByWorker(true).get(getWorker(0))))
                .isEqualTo(readFiles);
        coordinator.releaseTicket(readTicketId);
        fixture.advanceTime(2_000);
        assertDisksMatchCatalog();
    }

    @Test
    void keepsOnlyTheFilesOfAnAbsentManagerAmongThoseOfExpiredStates() {
        createTables(1);
        Set<FileId> expectedFiles = Set.copyOf(getWorker(0).files);
        ClusterSnapshot absentState = fixture.manager.createSnapshot();
        fixture.manager.setRecoveryPins(
                new RecoveryPins(absentState.stateIndex(), Long.MAX_VALUE, absentState.stateIndex()));
        for (int count = 0; count < 10; count++) {
            writeTable(1, /* isCompaction= */ true);
            fixture.advanceTime(10_000);
        }

        assertThat(Sets.difference(getWorker(0).files, listFilesByWorker(true).get(getWorker(0))))
                .isNotEmpty()
                .isEqualTo(expectedFiles);
        recoverCluster(absentState);
        fixture.advanceTime(30_000);
        assertThat(getWorker(0).files).isEqualTo(expectedFiles);
        assertDisksMatchCatalog();
    }

    /** A manager grants nothing while it applies an entry. CPU time excludes the waits of a loaded machine. */
    @Test
    @ExpectedToFail(value = "KC10: a huge commit is applied in one step", withExceptions = AssertionError.class)
    void appliesAHugeCommitInShortSteps() {
        int tableCount = 400_000;
        List<CatalogChange> changes = LongStream.rangeClosed(1, tableCount)
                .mapToObj(this::planTableCreation)
                .toList();
        coordinator.performEffects(
                coordinator.controller.commitTransaction(coordinator.controller.allocateId(), changes, List.of()));
        fixture.advanceTime(2_000);
        verify(getCatalog().tables().size() == tableCount, "the commit failed: %s", getLastError());

        ManagerController follower = new ManagerController("follower", _ -> {}, _ -> {});
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long maxStepNanos = 0;
        for (LogEntry entry : fixture.log) {
            long startNanos = threads.getCurrentThreadCpuTime();
            follower.applyEntry(entry, 0);
            maxStepNanos = Math.max(maxStepNanos, threads.getCurrentThreadCpuTime() - startNanos);
        }

        assertThat(Duration.ofNanos(maxStepNanos)).isLessThan(Duration.ofMillis(100));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsFilesOfASnapshotUntilItsReleaseOrTheEndOfItsLease(boolean isReleased) {
        createTables(2);
        Set<FileId> pinnedFiles = Set.copyOf(getWorker(0).files);
        long requestId = coordinator.controller.allocateId();
        coordinator.performEffects(coordinator.controller.pinSnapshot(requestId));
        for (int count = 0; count < 4; count++) {
            writeTable(1 + count % 2, /* isCompaction= */ true);
        }
        fixture.manager.restoreSnapshot(fixture.manager.createSnapshot());
        fixture.advanceTime(12_000);
        assertThat(Sets.difference(getWorker(0).files, listFilesByWorker(true).get(getWorker(0))))
                .isEqualTo(pinnedFiles);

        coordinator.setConnected(isReleased);
        coordinator.performEffects(coordinator.controller.releaseSnapshot(requestId));
        fixture.advanceTime(10_000);
        assertDisksMatchCatalog();
    }

    @Test
    void loadsCatalogInChunksWhileItChanges() {
        createTables(2 * LARGE_TABLE_COUNT);
        assertThat(CatalogChunk.splitCatalog(getCatalog())).hasSizeGreaterThan(1);
        fixture.isDropped = message -> message instanceof CoordinatorMessage.CatalogReply reply && reply.isLast();
        ControlFixture.Coordinator late = fixture.startCoordinator("late");
        late.submitQuery(ControlFixture.createRequest("a", null, false, false), 1);
        writeTable(1, /* isCompaction= */ false);
        // The manager discards the version that it was sending, so the download starts again with a newer one.
        late.setConnected(false);
        fixture.advanceTime(8_000);
        writeTable(1, /* isCompaction= */ false);
        late.setConnected(true);
        fixture.advanceTime(2_000);
        writeTable(1, /* isCompaction= */ false);
        assertThat(late.listEffects(CoordinatorEffect.CatalogUpdated.class)).isEmpty();

        fixture.isDropped = _ -> false;
        fixture.advanceTime(2_000);
        Catalog loaded = late.getLast(CoordinatorEffect.TicketGranted.class).catalog();
        assertThat(loaded.version()).isEqualTo(getCatalog().version());
        assertThat(loaded.tables()).hasSize(2 * LARGE_TABLE_COUNT);
        assertThat(loaded.relationIds()).isEqualTo(getCatalog().relationIds());
        assertThat(loaded.getShardRowCount(1, 0)).isEqualTo(4);
    }

    @Test
    void deletesAbortedWriteDespiteAReaderOfItsTable() {
        createTables(1);
        long writeId = openWrite();
        storeFiles(1, writeId, /* isCompaction= */ false);
        startRead(1);
        fixture.advanceTime(12_000);
        assertThat(getWorker(0).files).contains(new FileId(1, 0, writeId));

        coordinator.performEffects(coordinator.controller.abortWrites(List.of(writeId), ControlFixture.CANCELLED));
        fixture.advanceTime(1_200);
        assertDisksMatchCatalog();
    }

    @Test
    void acceptsWritesSoonAfterTwoReplicasOfAShardAreLost() {
        startWorker(3);
        startWorker(4);
        createTables(1);
        Arrays.stream(getCatalog().getReadableReplicas(1, 0))
                .limit(2)
                .forEach(index -> fixture.storageWorkers.remove("worker-" + index));
        fixture.advanceTime(8_000);

        writeTable(1, /* isCompaction= */ false);
        assertThat(getCatalog().getShardRowCount(1, 0)).isEqualTo(2);
    }

    @Test
    void movesNoReplicaBeforeTwoWorkersOfAShardHaveTimedOut() {
        startWorker(3);
        createTables(1);
        ShardPlacement initialPlacement = getFirstShardPlacement();
        for (int workerIndex : initialPlacement.getAssignedWorkers().subList(0, 2)) {
            Worker worker = getCatalog().getWorker(workerIndex);
            fixture.storageWorkers.remove(worker.getName());
            fixture.manager.onConnectionLost(worker.getAddress(), fixture.getNowMillis());
        }

        fixture.advanceTime(Timeouts.WORKER_TIMEOUT_MILLIS - Timeouts.HEARTBEAT_INTERVAL_MILLIS);
        assertThat(getCatalog().getLiveWorkers()).hasSize(2);
        assertThat(getFirstShardPlacement().getAssignedWorkers()).isEqualTo(initialPlacement.getAssignedWorkers());
        fixture.advanceTime(3 * Timeouts.HEARTBEAT_INTERVAL_MILLIS);
        assertThat(getFirstShardPlacement().getAssignedWorkers()).isNotEqualTo(initialPlacement.getAssignedWorkers());
    }

    private ShardPlacement getFirstShardPlacement() {
        return getCatalog().groups().values().stream()
                .filter(group -> group.shards().size() == SHARD_COUNT)
                .findFirst()
                .orElseThrow()
                .shards()
                .getFirst();
    }

    @ParameterizedTest(name = "returnsEmpty={0}")
    @ValueSource(booleans = {false, true})
    void findsTheFilesOfReplacedWorkersAfterAForcedRecovery(boolean returnsEmpty) {
        createTables(2);
        ClusterSnapshot recoveryPoint = fixture.manager.createSnapshot();
        IntStream.range(3, 9).forEach(this::startWorker);
        IntStream.range(0, 3)
                .forEach(index -> coordinator.commitChange(new CatalogChange.DrainWorker("worker-" + index)));
        fixture.advanceTime(30_000);
        IntStream.range(0, 3).forEach(index -> fixture.storageWorkers.remove("worker-" + index));

        recoverCluster(recoveryPoint);
        if (returnsEmpty) {
            IntStream.range(0, 3).forEach(this::startWorker);
        }
        fixture.advanceTime(15_000);

        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            assertThat(getCatalog().getReadableReplicas(2, shard)).hasSize(3);
        }
        fixture.advanceTime(90_000);
        assertDisksMatchCatalog();
    }

    @ParameterizedTest(name = "isDropped={0}")
    @ValueSource(booleans = {false, true})
    void recoversFromAnAbsentManagerAfterEachWorkerWasLostInTurn(boolean isDropped) {
        createTables(1);
        ClusterSnapshot recoveryPoint = fixture.manager.createSnapshot();
        fixture.manager.setRecoveryPins(new RecoveryPins(recoveryPoint.stateIndex(), 0, 0));
        writeTable(1, /* isCompaction= */ true);
        if (isDropped) {
            coordinator.commitChange(new CatalogChange.DropRelation(1));
        }

        assertRecoveryAfterLossOfEachWorker(recoveryPoint);
    }

    @Test
    void recoversFromAManagerThatStoppedDuringItsCatchUpAfterEachWorkerWasLost() {
        createTables(1);
        fixture.manager.setRecoveryPins(
                new RecoveryPins(fixture.manager.getState().getStateIndex(), 0, 0));
        writeTable(1, /* isCompaction= */ true);
        fixture.advanceTime(30_000);
        writeTable(1, /* isCompaction= */ true);
        ClusterSnapshot recoveryPoint = fixture.manager.createSnapshot();
        writeTable(1, /* isCompaction= */ true);

        assertRecoveryAfterLossOfEachWorker(recoveryPoint);
    }

    @ParameterizedTest(name = "isCompaction={0}")
    @ValueSource(booleans = {false, true})
    void recoversWithoutAnAbortedCommitAfterARecoveryWithItLackedFiles(boolean isCompaction) {
        createTables(1);
        long writeId = openWrite();
        LogRecord commit = new LogRecord.ChangeCatalog(List.of(storeFiles(1, writeId, isCompaction)));
        ClusterSnapshot stateBeforeCommit = fixture.manager.createSnapshot();
        ClusterStateMachine oldLeader = new ClusterStateMachine(stateBeforeCommit);
        fixture.manager.setRecoveryPins(new RecoveryPins(oldLeader.getStateIndex(), 0, 0));
        var _ = oldLeader.applyEntry(new LogEntry(oldLeader.getClusterTimeMillis(), 0, List.of(commit)));
        coordinator.performEffects(coordinator.controller.abortWrites(List.of(writeId), ControlFixture.CANCELLED));
        replaceEachWorker();

        assertSecondRecovery(oldLeader.createSnapshot(), stateBeforeCommit);
    }

    @Test
    void recoversWithAConfirmedCommitAfterARecoveryWithoutItLackedFiles() {
        createTables(1);
        ClusterSnapshot stateBeforeCommit = fixture.manager.createSnapshot();
        writeTable(1, /* isCompaction= */ true);
        ClusterSnapshot stateAfterCommit = fixture.manager.createSnapshot();
        fixture.advanceTime(90_000);

        assertSecondRecovery(stateBeforeCommit, stateAfterCommit);
    }

    private void assertSecondRecovery(ClusterSnapshot firstRecoveryPoint, ClusterSnapshot secondRecoveryPoint) {
        recoverCluster(firstRecoveryPoint);
        fixture.manager.setRecoveryPins(RecoveryPins.NONE);
        fixture.advanceTime(90_000);
        assertThat(getCatalog().getReadableReplicas(1, 0)).isEmpty();

        assertRecovery(secondRecoveryPoint);

        assertThat(getCatalog().getRowCount(1)).isEqualTo(SHARD_COUNT);
        assertDisksMatchCatalog();
    }

    private void assertRecoveryAfterLossOfEachWorker(ClusterSnapshot recoveryPoint) {
        replaceEachWorker();
        assertRecovery(recoveryPoint);
    }

    private void replaceEachWorker() {
        for (int index = 0; index < 3; index++) {
            fixture.storageWorkers.remove("worker-" + index);
            startWorker(index + 3);
            fixture.advanceTime(90_000);
        }
    }

    private void assertRecovery(ClusterSnapshot recoveryPoint) {
        recoverCluster(recoveryPoint);
        fixture.advanceTime(90_000);

        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            assertThat(getCatalog().getReadableReplicas(1, shard)).hasSize(3);
        }
        assertStoredFilesExist();
    }

    @Test
    void retainsOneOldCopyOfATableForEachManagerThatIsDown() {
        createTables(1);
        List<Long> recoveryIndexes = new ArrayList<>();
        List<Long> expectedWriteIds = new ArrayList<>();
        for (int managerCount = 1; managerCount <= 2; managerCount++) {
            fixture.advanceTime(2_000);
            expectedWriteIds.add(getLastGrantIndex());
            recoveryIndexes.add(fixture.manager.getState().getStateIndex());
            fixture.manager.setRecoveryPins(
                    new RecoveryPins(recoveryIndexes.getFirst(), 0, 0, List.copyOf(recoveryIndexes)));
            coordinator.commitChange(new CatalogChange.TruncateTable(1));
            fixture.advanceTime(10_000);
            // The leader has now logged the manager as absent.
            fixture.manager.setRecoveryPins(new RecoveryPins(
                    recoveryIndexes.getFirst(),
                    Long.MAX_VALUE,
                    fixture.manager.getState().getStateIndex(),
                    List.copyOf(recoveryIndexes)));
            for (int count = 0; count < 5; count++) {
                fixture.advanceTime(15_000);
                writeTable(1, /* isCompaction= */ true);
            }
        }
        fixture.advanceTime(2_000);

        assertThat(Iterables.getOnlyElement(getCatalog().groups().values())
                        .retainedWritesByTable()
                        .get(1L))
                .extracting(RetainedWrite::writeId)
                .containsExactlyInAnyOrderElementsOf(expectedWriteIds);
    }

    @Test
    void completesADrainOnlyWhenTheLogOfEveryManagerHasItsMoves() {
        createTables(1);
        fixture.manager.setRecoveryPins(
                new RecoveryPins(fixture.manager.getState().getStateIndex(), 0, 0));
        writeTable(1, /* isCompaction= */ true);
        startWorker(3);
        coordinator.commitChange(new CatalogChange.DrainWorker("worker-0"));
        fixture.advanceTime(30_000);
        assertThat(getCatalog().getWorker(0).membership()).isEqualTo(Worker.Membership.DRAINING);

        fixture.manager.setRecoveryPins(
                new RecoveryPins(fixture.manager.getState().getStateIndex(), 0, 0));
        fixture.advanceTime(3_000);
        assertThat(getCatalog().getWorker(0).membership()).isEqualTo(Worker.Membership.DRAINED);
    }

    @Test
    void keepsAnAbortedWriteWhileTheLogOfAManagerMayEndWithItsCommit() {
        createTables(1);
        long writeId = openWrite();
        storeFiles(1, writeId, /* isCompaction= */ false);
        fixture.manager.setRecoveryPins(
                new RecoveryPins(fixture.manager.getState().getStateIndex(), 0, 0));

        coordinator.performEffects(coordinator.controller.abortWrites(List.of(writeId), ControlFixture.CANCELLED));
        fixture.advanceTime(25_000);
        assertThat(getWorker(0).files).contains(new FileId(1, 0, writeId));

        fixture.manager.setRecoveryPins(
                new RecoveryPins(fixture.manager.getState().getStateIndex(), 0, 0));
        fixture.advanceTime(1_200);
        assertDisksMatchCatalog();
    }

    @Test
    void deletesObsoleteFilesOfTheRecoveryPoint() {
        createTables(2);
        recoverCluster(fixture.manager.createSnapshot());

        startWorker(3);
        coordinator.commitChange(new CatalogChange.DropRelation(1));
        coordinator.commitChange(new CatalogChange.DrainWorker("worker-0"));
        fixture.advanceTime(30_000);

        assertThat(getWorker(0).files).isEmpty();
        assertDisksMatchCatalog();
    }

    /** Forces a recovery, and restarts the coordinator, and the workers with their files. */
    private void recoverCluster(ClusterSnapshot recoveryPoint) {
        coordinator.setConnected(false);
        fixture.manager.restoreSnapshot(new ClusterStateMachine(recoveryPoint)
                .createRecoverySnapshot(RECOVERY_TIME_MILLIS + fixture.getNowMillis()));
        fixture.storageWorkers.replaceAll((name, stopped) -> {
            StorageWorker restarted = new StorageWorker(fixture, name);
            restarted.files.addAll(stopped.files);
            return restarted;
        });
        coordinator = fixture.startCoordinator("restarted");
        fixture.advanceTime(1_000);
    }

    private StorageWorker startWorker(int index) {
        StorageWorker worker = new StorageWorker(fixture, "worker-" + index);
        fixture.storageWorkers.put("worker-" + index, worker);
        fixture.advanceTime(500);
        return worker;
    }

    /** Creates tables with the ids from 1 to {@code tableCount}, and one row in each shard. */
    private void createTables(int tableCount) {
        List<Long> tableIds = LongStream.rangeClosed(1, tableCount).boxed().toList();
        commitChanges(Lists.transform(tableIds, this::planTableCreation), List.of());
        long writeId = openWrite();
        commitChanges(Lists.transform(tableIds, tableId -> storeFiles(tableId, writeId, false)), List.of(writeId));
    }

    private CatalogChange planTableCreation(long tableId) {
        QualifiedName name = new QualifiedName("public", "t" + tableId);
        return getCatalog()
                .planTableCreation(
                        new TableDefinition(tableId, name, List.of(), new Distribution.Unkeyed(SHARD_COUNT)), "a");
    }

    private void writeTable(long tableId, boolean isCompaction) {
        long writeId = openWrite();
        commitChanges(List.of(storeFiles(tableId, writeId, isCompaction)), List.of(writeId));
    }

    /** Starts a read on the first worker, and returns its ticket id. */
    private long startRead(long tableId) {
        long ticketId = coordinator.submitRead("a", 1);
        getWorker(0).readTableIdsByGrant.put(getLastGrantIndex(), tableId);
        return ticketId;
    }

    private long openWrite() {
        coordinator.releaseTicket(coordinator.submitTicket(ControlFixture.createRequest("a", null, true, false)));
        return getLastGrantIndex();
    }

    private long getLastGrantIndex() {
        return coordinator
                .getLast(CoordinatorEffect.TicketGranted.class)
                .grant()
                .grantIndex();
    }

    private CatalogChange storeFiles(long tableId, long writeId, boolean isCompaction) {
        return storeFiles(tableId, writeId, isCompaction, 1);
    }

    private CatalogChange storeFiles(long tableId, long writeId, boolean isCompaction, long shardBytes) {
        List<ShardWrite> files = new ArrayList<>();
        for (Shard shard : getCatalog().listShards(tableId)) {
            List<Integer> workers = shard.replicas().stream()
                    .map(Replica::workerIndex)
                    .filter(index -> getWorker(index) != null)
                    .toList();
            workers.forEach(index -> getWorker(index).files.add(new FileId(tableId, files.size(), writeId)));
            files.add(new ShardWrite(
                    files.size(),
                    isCompaction ? shard.getRowCount() : 1,
                    0,
                    shardBytes,
                    workers,
                    Longs.asList(shard.getWriteIds())));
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

    private CatalogChange createLargeDeletion(long tableId, long writeId) {
        return new CatalogChange.AppendWrite(
                tableId,
                0,
                writeId,
                false,
                List.of(),
                Map.of(),
                new WriteFootprint(getCatalog().version(), Map.of(0, LARGE_ID_SET), false, null, null, false));
    }

    private SqlError getLastError() {
        return coordinator.getLast(CoordinatorEffect.RequestCompleted.class).error();
    }

    private void commitChanges(List<CatalogChange> changes, List<Long> writeIds) {
        coordinator.performEffects(
                coordinator.controller.commitTransaction(coordinator.controller.allocateId(), changes, writeIds));
        assertThat(getLastError()).isNull();
    }

    private void assertStoredFilesExist() {
        listFilesByWorker(/* includesMissing= */ false)
                .forEach((worker, files) -> assertThat(
                                Sets.difference(files, Sets.union(worker.files, worker.destroyedFiles)))
                        .isEmpty());
    }

    private void assertDisksMatchCatalog() {
        assertThat(getCatalog().groups().values())
                .flatMap(PlacementGroup::shards)
                .flatMap(ShardPlacement::assignments)
                .allMatch(Assignment::isComplete);
        listFilesByWorker(true)
                .forEach((worker, files) -> assertThat(Sets.symmetricDifference(files, worker.files))
                        .isEmpty());
    }

    private Map<StorageWorker, Set<FileId>> listFilesByWorker(boolean includesMissing) {
        Map<StorageWorker, Set<FileId>> filesByWorker =
                Maps.toMap(fixture.storageWorkers.values(), _ -> new HashSet<>());
        for (long tableId : getCatalog().tables().keySet()) {
            for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
                Shard shard = getCatalog().getShard(tableId, shardIndex);
                for (Replica replica : shard.replicas()) {
                    for (long writeId : shard.getWriteIds()) {
                        if (getWorker(replica.workerIndex()) != null
                                && (includesMissing || replica.hasWrite(writeId))) {
                            filesByWorker
                                    .get(getWorker(replica.workerIndex()))
                                    .add(new FileId(tableId, shardIndex, writeId));
                        }
                    }
                }
            }
        }
        return filesByWorker;
    }

    private StorageWorker getWorker(int workerIndex) {
        return fixture.storageWorkers.get(getCatalog().getWorkerName(workerIndex));
    }

    private Catalog getCatalog() {
        return fixture.manager.getState().getCatalog();
    }
}
