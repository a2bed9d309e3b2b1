package gangway.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class CatalogHistoryTest {
    private static final long TABLE_ID = 1;
    private static final QualifiedName TABLE_NAME = new QualifiedName("public", "table_1");
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private final List<String> warnings = new ArrayList<>();
    private Catalog catalog = Catalog.INITIAL;
    private HistoryExpiry.MemoryShortage memoryShortage = HistoryExpiry.MemoryShortage.NONE;
    private long elapsedMillis;
    private long lastWriteId = 100;

    @BeforeEach
    void createTable() {
        growCluster(4);
        commit(planTable(TABLE_ID, "admin"));
    }

    @ParameterizedTest
    @CsvSource({"365, 0", "-365, 0", "0, 365", "0, -365"})
    void oneWrongClockMovesNoTimestampByMoreThanASecond(long leaderErrorDays, long coordinatorErrorDays) {
        CommitClock clock = catalog.history().clock();
        for (long stepMillis = 10_000; stepMillis <= 100_000; stepMillis += 10_000) {
            long trueMillis = START_MILLIS + stepMillis;
            CommitClock next = clock.advance(
                    new CatalogChange.ProposeCommitTime((trueMillis + coordinatorErrorDays * DAY_MILLIS) * 1000, 0),
                    trueMillis + leaderErrorDays * DAY_MILLIS,
                    stepMillis);

            assertThat(next.timeMicros())
                    .isGreaterThan(clock.timeMicros())
                    .isBetween((trueMillis - 1000) * 1000, (trueMillis + 1000) * 1000);
            assertThat(next.ambiguousRanges()).isEmpty();
            clock = next;
        }
    }

    @Test
    void timestampsIncreaseWhenEveryClockStepsBack() {
        CommitClock clock = catalog.history().clock();

        CommitClock next = clock.advance(new CatalogChange.ProposeCommitTime(1_000_000, 0), 1_000, elapsedMillis);

        assertThat(next.timeMicros()).isEqualTo(clock.timeMicros() + 1);
    }

    @Test
    void timesBetweenAForwardStepAndItsLatestTimestampAreAmbiguousOnceTheClocksReturn() {
        CommitClock clock = advanceClock(catalog.history().clock(), 10_000, 0);
        clock = advanceClock(clock, 20_000, DAY_MILLIS);
        clock = advanceClock(clock, 30_000, DAY_MILLIS);
        assertThat(clock.ambiguousRanges()).isEmpty();

        clock = advanceClock(clock, 40_000, 0);
        clock = advanceClock(clock, 50_000, 0);
        clock = advanceClock(clock, DAY_MILLIS + 60_000, 0);

        assertThat(clock.ambiguousRanges()).hasSize(1);
        assertThat(clock.isAmbiguous((START_MILLIS + 15_000) * 1000)).isFalse();
        assertThat(clock.isAmbiguous((START_MILLIS + 25_000) * 1000)).isTrue();
        assertThat(clock.isAmbiguous((START_MILLIS + DAY_MILLIS) * 1000)).isTrue();
        assertThat(clock.isAmbiguous((START_MILLIS + DAY_MILLIS + 35_000) * 1000))
                .isFalse();
    }

    @Test
    void keepsABoundedNumberOfAmbiguousRangesAndForgetsNoTime() {
        CommitClock clock = catalog.history().clock();
        for (int step = 1; step <= 100; step++) {
            clock = advanceClock(clock, step * 100_000L, 30_000);
            clock = advanceClock(clock, step * 100_000L + 1000, 0);
        }

        assertThat(clock.ambiguousRanges()).hasSize(16);
        for (int step = 1; step <= 100; step++) {
            assertThat(clock.isAmbiguous((START_MILLIS + step * 100_000L + 2000) * 1000))
                    .isTrue();
        }
        assertThat(clock.isAmbiguous((START_MILLIS + 9_950_000) * 1000)).isFalse();
    }

    private static CommitClock advanceClock(CommitClock clock, long clusterTimeMillis, long errorMillis) {
        long wallTimeMillis = START_MILLIS + clusterTimeMillis + errorMillis;
        return clock.advance(
                new CatalogChange.ProposeCommitTime(wallTimeMillis * 1000, 0), wallTimeMillis, clusterTimeMillis);
    }

    @Test
    void keepsTheFilesAndTheGroupOfADroppedTableUntilTheyExpire() {
        long writeId = appendRows(TABLE_ID, 10, 0);
        long groupId = catalog.getTable(TABLE_ID).groupId();
        commit(new CatalogChange.DropRelation(TABLE_ID));
        releaseFiles();

        assertThat(listStoredWriteIds()).containsExactly(writeId);
        assertThat(planExpiry(DAY_MILLIS - 1000)).isEmpty();
        assertThat(catalog.groups()).containsKey(groupId);

        commit(planExpiry(DAY_MILLIS + 1000));
        releaseFiles();

        assertThat(catalog.groups()).isEmpty();
        assertThat(catalog.history().tables()).isEmpty();
    }

    @Test
    void droppedTableFollowsARenameOfItsSchema() {
        appendRows(TABLE_ID, 10, 0);
        QualifiedName name = catalog.getTable(TABLE_ID).definition().name();
        commit(new CatalogChange.DropRelation(TABLE_ID));

        commit(new CatalogChange.RenameSchema(name.schema(), "renamed", true));

        assertThat(catalog.history().listDroppedTableIds(name)).isEmpty();
        assertThat(catalog.history().listDroppedTableIds(new QualifiedName("renamed", name.name())))
                .containsExactly(TABLE_ID);
    }

    @Test
    @ExpectedToFail(value = "Cluster version 1 records no earlier names", withExceptions = AssertionError.class)
    void keepsTheNameBeforeARenameOfClusterVersion1() {
        appendRows(TABLE_ID, 10, 0);
        long timeMicros = catalog.history().clock().timeMicros();

        commit(new CatalogChange.AlterTable(
                catalog.getTable(TABLE_ID).definition().applyRename(new QualifiedName("public", "renamed"))));

        assertThat(PastTables.findVersion(catalog, TABLE_ID, TABLE_NAME, timeMicros)
                        .findName(timeMicros))
                .isEqualTo(TABLE_NAME);
    }

    @Test
    void aCompactionThatDiscardsDeletedRowsEndsTheHistoryOrFailsForASnapshot() {
        appendRows(TABLE_ID, 10, 0);
        long timeMicros = catalog.history().clock().timeMicros();
        commit(new CatalogChange.CreateSnapshot("close", "admin", true, List.of(), List.of()));
        appendRows(TABLE_ID, 0, 5);
        CatalogChange compaction =
                createWrite(TABLE_ID, 5, 0, catalog.getTable(TABLE_ID).writes().listSegments(0));

        assertThatThrownBy(() -> commit(compaction)).hasMessageContaining("snapshot \"close\"");
        commit(new CatalogChange.DropSnapshot("close", "admin"), compaction);
        assertThatThrownBy(() -> PastTables.findVersion(catalog, TABLE_ID, TABLE_NAME, timeMicros))
                .hasMessageContaining("no longer kept");
    }

    @Test
    void aShortageOfSegmentsTakesTheHistoryOfTheTeamThatHasMostSegments() {
        commit(planTable(2, "archive"));
        appendRows(2, 5000, 0);
        commit(new CatalogChange.DropRelation(2));
        for (int index = 0; index < 8; index++) {
            appendRows(TABLE_ID, 1, 0);
            commit(new CatalogChange.TruncateTable(TABLE_ID));
        }

        commit(planExpiry(0, new SpaceExpiry.Shortage(0, HistoryExpiry.Resource.SEGMENTS, false, 0, 0, null)));

        assertThat(catalog.history().tables()).containsKey(2L);
        assertThat(catalog.history().tables().get(TABLE_ID).byteCount()).isEqualTo(6);
    }

    @ParameterizedTest
    @CsvSource({
        // The reserve of a quarter; half of what other files leave; the largest table's need; other files exceed the
        // limit.
        "14, 40, 1, 16",
        "80, 100, 1, 10",
        "80, 100, 15, 5",
        "100, 100, 1, 20"
    })
    void aShortageOfSegmentsLeavesHistoryItsShare(
            long otherCount, long maxCount, long requiredFreeCount, long expectedCount) {
        for (int index = 0; index < 20; index++) {
            appendRows(TABLE_ID, 1, 0);
            commit(new CatalogChange.TruncateTable(TABLE_ID));
        }

        for (int round = 0; round < 10; round++) {
            // Each segment has one byte.
            long historyCount = catalog.history().tables().get(TABLE_ID).byteCount();
            var usage = new SpaceExpiry.SegmentUsage(otherCount + historyCount, maxCount, requiredFreeCount);
            commit(planExpiry(0, new SpaceExpiry.Shortage(0, HistoryExpiry.Resource.SEGMENTS, false, 0, 0, usage)));
        }

        assertThat(catalog.history().tables().get(TABLE_ID).byteCount()).isEqualTo(expectedCount);
    }

    @Test
    void aShortageTakesTheOldestUnheldHistoryOfTheTeamThatHasMost() {
        commit(planTable(2, "small"), planTable(3, "archive"));
        List<Long> times = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            appendRows(TABLE_ID, 100, 0);
            times.add(catalog.history().clock().timeMicros());
            commit(new CatalogChange.TruncateTable(TABLE_ID));
        }
        appendRows(2, 500, 0);
        appendRows(3, 5000, 0);
        commit(new CatalogChange.CreateSnapshot("close", "archive", false, List.of(), List.of(3L)));
        commit(new CatalogChange.DropRelation(2), new CatalogChange.DropRelation(3));

        commit(planExpiry(0, new SpaceExpiry.Shortage(0, HistoryExpiry.Resource.DISK, false, 100_000, 9_800, null)));

        assertThat(warnings).singleElement().asString().contains("\"admin\"");
        assertThatThrownBy(() -> PastTables.findVersion(catalog, TABLE_ID, TABLE_NAME, times.get(1)))
                .hasMessageContaining("no longer kept");
        assertThat(PastTables.findVersion(catalog, TABLE_ID, TABLE_NAME, times.get(2))
                        .table()
                        .writes()
                        .getRowCount())
                .isEqualTo(100);
        assertThat(catalog.history().tables()).containsKeys(2L, 3L);
    }

    @Test
    void countsNoFileAsHistoryWhileTheTableHasIt() {
        appendRows(TABLE_ID, 100, 0);
        commit(new CatalogChange.CreateSnapshot("close", "admin", true, List.of(), List.of()));
        TableDefinition definition = catalog.getTable(TABLE_ID).definition();
        commit(new CatalogChange.DropRelation(TABLE_ID));
        assertThat(catalog.history().heldUsage().getByteCount("admin")).isEqualTo(100);

        commit(new CatalogChange.UndropTable(catalog.planTableCreation(definition.applyRename(TABLE_NAME), "admin")));
        assertThat(catalog.history().heldUsage().getByteCount("admin")).isZero();

        commit(new CatalogChange.TruncateTable(TABLE_ID));
        assertThat(catalog.history().tables().get(TABLE_ID).byteCount()).isEqualTo(100);
    }

    @Test
    @ExpectedToFail(
            value = "A group forgets at the drop that the count was chosen",
            withExceptions = AssertionError.class)
    void keepsTheChosenShardCountOfAnUndroppedTable() {
        commit(planTable(2, "admin", 8));
        growCluster(16);
        commit(planTable(3, "admin", 8));
        appendRows(3, 100, 0);
        TableDefinition definition = catalog.getTable(3).definition();
        commit(new CatalogChange.DropRelation(3));

        commit(new CatalogChange.UndropTable(
                catalog.planTableCreation(definition.applyRename(definition.name()), "admin")));

        assertThat(ShardCountPolicy.planGrowth(catalog, 0)).containsOnlyKeys(2L);
    }

    @Test
    void boundsTheDefinitionsOfDroppedTables() {
        AttributeChange comment = new AttributeChange.SetComment(ObjectAttributes.WHOLE_OBJECT, "x".repeat(1 << 20));
        for (long tableId = 2; tableId <= 200; tableId++) {
            commit(planTable(tableId, "verbose"), new CatalogChange.AlterRelationAttributes(tableId, comment));
            commit(new CatalogChange.DropRelation(tableId));
        }

        memoryShortage = new HistoryExpiry.MemoryShortage(
                false, Map.of("verbose", StateSizes.measureValue(catalog.history()) * 3 / 4));
        commit(planExpiry(0));

        assertThat(catalog.history().tables().keySet()).hasSizeBetween(20, 66).contains(200L);
    }

    @Test
    void keepsTheLastWorkersOfADroppedTableThatASnapshotHolds() {
        appendRows(TABLE_ID, 100, 0);
        List<Integer> replicas =
                catalog.getPlacement(catalog.getTable(TABLE_ID)).getFirst().getAssignedWorkers();
        commit(new CatalogChange.CreateSnapshot("close", "admin", true, List.of(), List.of()));
        commit(new CatalogChange.DropRelation(TABLE_ID));
        replicas.forEach(index -> commit(new CatalogChange.SetWorkerAlive(index, 1, false)));
        CatalogChange drop = new CatalogChange.DropWorker("worker-" + replicas.getFirst());

        assertThatThrownBy(() -> commit(drop)).hasMessageContaining("snapshot \"close\"");
        commit(new CatalogChange.DropSnapshot("close", "admin"), drop);
        assertThat(catalog.history().tables()).isEmpty();
    }

    @Test
    void givesUpUnheldHistoryWhoseFileNoReplicaHas() {
        long writeId = appendRows(TABLE_ID, 10, 0);
        commit(new CatalogChange.TruncateTable(TABLE_ID));
        for (int workerIndex :
                catalog.getPlacement(catalog.getTable(TABLE_ID)).getFirst().getAssignedWorkers()) {
            assertThat(planExpiry(0)).isEmpty();
            commit(new CatalogChange.ReportFiles(
                    workerIndex, catalog.version(), List.of(), List.of(new FileId(TABLE_ID, 0, writeId)), List.of()));
        }

        commit(planExpiry(0));
        releaseFiles();

        assertThat(catalog.getPlacement(catalog.getTable(TABLE_ID)).getFirst().assignments())
                .allMatch(Assignment::isComplete);
    }

    /** Each commit updates 100 of 10,000 rows. The property {@code gangway.history.commits} gives their number. */
    @Test
    void theCatalogDoesNotGrowWithTheCommitsOfAFeed() {
        int commitCount = Integer.getInteger("gangway.history.commits", 100_000);
        commit(new CatalogChange.SetHistoryRetention(TABLE_ID, commitCount / 4));
        appendRows(TABLE_ID, 10_000, 0);
        List<Long> sizes = new ArrayList<>();
        for (int index = 1; index <= commitCount; index++) {
            appendRows(TABLE_ID, 100, 100);
            if (index % 100 == 0) {
                compactTable();
                commit(planExpiry(0));
                releaseFiles();
            }
            if (index % (commitCount / 10) == 0) {
                sizes.add(StateSizes.measureValue(catalog.history()) + StateSizes.measureValue(catalog.groups()));
            }
        }

        System.out.println("Estimated bytes of history in the catalog after each tenth of the commits: " + sizes);
        assertThat(catalog.history().tables().get(TABLE_ID).byteCount())
                .isBetween(commitCount * 20L, commitCount * 30L);
        assertThat(sizes.getLast())
                .isLessThan(2 * Collections.max(sizes.subList(0, 4)))
                .isLessThan(commitCount / 4);
    }

    /** Commits what the coordinator's jobs would. */
    private void compactTable() {
        Table table = catalog.getTable(TABLE_ID);
        List<Segment> inputs = table.writes().listSegments(0);
        CatalogChange.AppendWrite compaction =
                createWrite(TABLE_ID, table.writes().getRowCount(), 0, inputs);
        long deletedRowCount =
                inputs.stream().mapToLong(Segment::deletedRowCount).sum();
        commit(
                compaction,
                planHistory(inputs, false)
                        .createChange(compaction.writeId(), createWrite(TABLE_ID, deletedRowCount, 0, inputs)));
        List<Segment> merged = new HistoryMergePolicy(catalog, catalog.getTable(TABLE_ID)).selectSegments(0, false);
        if (!merged.isEmpty()) {
            commit(planHistory(merged, true)
                    .createChange(
                            0,
                            createWrite(
                                    TABLE_ID,
                                    merged.stream().mapToLong(Segment::rowCount).sum(),
                                    0,
                                    merged)));
        }
    }

    private HistoryPlan planHistory(List<Segment> inputs, boolean mergesHistory) {
        return HistoryPlan.create(
                catalog,
                catalog.getTable(TABLE_ID),
                Set.copyOf(Lists.transform(inputs, Segment::writeId)),
                mergesHistory);
    }

    private CatalogChange[] planExpiry(long delayMillis, SpaceExpiry.Shortage... shortages) {
        return new HistoryExpiry(catalog, warnings::add)
                .planExpiry(
                        catalog.history().clock().timeMicros() + delayMillis * 1000, Set.of(shortages), memoryShortage)
                .toArray(CatalogChange[]::new);
    }

    private void releaseFiles() {
        commit(new CatalogChange.ReleaseFiles(
                List.of(TABLE_ID), new VersionPins(catalog.version(), Set.of(), Map.of())));
    }

    private List<Long> listStoredWriteIds() {
        return Lists.transform(
                StoredTable.listViews(catalog, TABLE_ID).getFirst().listWrites(0), StoredWrite::writeId);
    }

    private void growCluster(int workerCount) {
        for (int index = catalog.workers().size(); index < workerCount; index++) {
            WorkerIdentity identity =
                    new WorkerIdentity("worker-" + index, 1, "address" + index, "host" + index, 64, 1);
            commit(new CatalogChange.RegisterWorker(new Worker(index, identity, 1, true, Worker.Membership.ACTIVE, 1)));
        }
    }

    private CatalogChange planTable(long tableId, String owner) {
        return planTable(tableId, owner, 1);
    }

    private CatalogChange planTable(long tableId, String owner, int shardCount) {
        return catalog.planTableCreation(
                new TableDefinition(
                        tableId,
                        new QualifiedName("public", "table_" + tableId),
                        List.of(new ColumnDefinition(0, "id", DataType.BIGINT, false)),
                        new Distribution.Hashed(List.of(0), shardCount)),
                owner);
    }

    private long appendRows(long tableId, long rowCount, long deletedRowCount) {
        commit(
                createWrite(tableId, rowCount, deletedRowCount, List.of()),
                new CatalogChange.TrimHistory(tableId, Long.MAX_VALUE));
        return lastWriteId;
    }

    /** A row takes one byte. */
    private CatalogChange.AppendWrite createWrite(
            long tableId, long rowCount, long deletedRowCount, List<Segment> inputs) {
        ShardWrite file = new ShardWrite(
                0, rowCount, deletedRowCount, rowCount, List.of(0, 1, 2, 3), Lists.transform(inputs, Segment::writeId));
        return new CatalogChange.AppendWrite(
                tableId,
                0,
                ++lastWriteId,
                !inputs.isEmpty(),
                List.of(file),
                Map.of(),
                WriteFootprint.createWithoutDeletions(catalog.version(), false));
    }

    /** Commits as the managers do, a millisecond after the previous commit. */
    private void commit(CatalogChange... changes) {
        elapsedMillis++;
        catalog = catalog.applyChanges(ImmutableList.<CatalogChange>builder()
                .add(new CatalogChange.SetCommitTime(
                        catalog.history().clock().advance(null, START_MILLIS + elapsedMillis, elapsedMillis)))
                .add(new CatalogChange.RetainFiles(catalog.version()))
                .add(changes)
                .build());
    }
}
