package gangway.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import gangway.columnar.SqlException;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the placement, the repair planner and the commit rule on catalogs with racks. Each worker has its own host. */
final class RackPlacementTest {
    private static final long TABLE_ID = 1;
    private static final int MAX_ROUND_COUNT = 200;

    private Catalog catalog = Catalog.INITIAL;
    private long lastWriteId = 100;
    private int copiedReplicaCount;

    @ParameterizedTest
    @CsvSource({
        "1 1 1, 3",
        "2 1 1, 3",
        "6 1 1, 3",
        "8 8 8, 3",
        "10 10 4, 3",
        "16 8 4 4, 3",
        "134 133 133, 3",
        "6 6, 2",
        "10 2, 2"
    })
    void placesEachShardInAllRacksUpToThree(String rackSizes, int expectedRackCount) {
        registerWorkers(listRacks(rackSizes));
        createTables();

        assertRackCount(expectedRackCount);
        runRepairs();
        assertRackCount(expectedRackCount);
        assertBalancedWithinRacks();
    }

    @ParameterizedTest
    @CsvSource({
        "8 8 8, false, 3",
        "8 8 8, true, 3",
        "10 10 4, false, 3",
        "12 12, false, 2",
        "134 133 133, false, 3",
        "134 133 133, true, 3",
        "40 40 40 40 40 40 40 40 40 40, false, 3",
        "40 40 40 40 40 40 40 40 40 40, true, 3",
        "60 50 45 40 30 20, false, 3"
    })
    void movesReplicasWhenRacksAreFirstNamed(String rackSizes, boolean isShuffled, int expectedRackCount) {
        List<@Nullable String> racks = listRacks(rackSizes);
        registerWorkers(Collections.nCopies(racks.size(), null));
        createTables();
        if (isShuffled) {
            Collections.shuffle(racks, new Random(1));
        }

        registerWorkers(racks);
        runRepairs();

        assertRackCount(expectedRackCount);
        assertBalancedWithinRacks();
        assertThat(listReplicaSets())
                .hasSizeLessThanOrEqualTo(isShuffled ? racks.size() * 5 / 2 : racks.size() * 4 / 3);
        assertThat(copiedReplicaCount).isLessThan(3 * listShards().size());
    }

    @Test
    void limitsTheLoadOfTheFirstWorkerOfANewRack() {
        List<@Nullable String> racks = listRacks("30 30");
        registerWorkers(racks);
        createTable(TABLE_ID, 61);
        racks.add("new");
        registerWorkers(racks);
        createTable(TABLE_ID + 1, 122);

        runRepairs();

        assertThat(countShards(TABLE_ID, 60)).isEqualTo(9);
        assertThat(countShards(TABLE_ID + 1, 60)).isEqualTo(18);
        assertThat(listShards()).allMatch(workers -> countRacks(workers) >= 2);
    }

    @Test
    void countsTheHostOfAWorkerWithoutARackAsARack() {
        List<@Nullable String> racks = listRacks("4 4");
        racks.addAll(Collections.nCopies(4, null));
        registerWorkers(racks);
        createTables();
        runRepairs();

        assertRackCount(3);
    }

    @Test
    void movesTheShardsOfAWorkerThatChangesItsRack() {
        List<@Nullable String> racks = listRacks("4 4 4");
        registerWorkers(racks);
        createTables();
        racks.set(0, "rack-1");

        registerWorkers(racks);
        runRepairs();

        assertRackCount(3);
        assertBalancedWithinRacks();
    }

    @ParameterizedTest
    @CsvSource({"8 8 8, 2", "134 133 133, 2", "40 40 40 40 40 40 40 40 40 40, 3"})
    void repairsALostRackAndRestoresDiversityWhenItReturns(String rackSizes, int rackCountDuringOutage) {
        registerWorkers(listRacks(rackSizes));
        createTables();
        runRepairs();
        int setCount = listReplicaSets().size();

        setRackAlive("rack-1", false);
        runRepairs();
        assertThat(listShards()).allMatch(workers -> workers.stream().allMatch(this::isAlive));
        assertRackCount(rackCountDuringOutage);
        IntSummaryStatistics counts = summarizeShardCounts(this::isAlive);
        assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1);

        setRackAlive("rack-1", true);
        runRepairs();
        assertRackCount(3);
        assertBalancedWithinRacks();
        assertThat(listReplicaSets()).hasSizeLessThanOrEqualTo(setCount * 3 / 2);
    }

    @Test
    void cancelsTheRepairsOfARackThatReturnsDuringThem() {
        registerWorkers(listRacks("2 2 2"));
        createTable(TABLE_ID, 6);
        Set<Set<Integer>> expectedSets = listReplicaSets();
        setRackAlive("rack-2", false);
        planRound(Set.of());
        assertRackCount(2);

        setRackAlive("rack-2", true);
        planRound(Set.of());

        assertThat(listReplicaSets()).isEqualTo(expectedSets);
        assertThat(getPlacement(TABLE_ID)).allMatch(shard -> shard.assignments().size() == 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"3 3 3", "3 3 3 3"})
    void drainKeepsThreeRacks(String rackSizes) {
        registerWorkers(listRacks(rackSizes));
        createTables();
        applyChange(new CatalogChange.DrainWorker("worker-0"));

        for (int round = 0; round < 10; round++) {
            planRound(Set.of());
            assertRackCount(3);
            finishCopies();
        }

        assertThat(catalog.getWorker(0).membership()).isEqualTo(Worker.Membership.DRAINED);
    }

    @Test
    void drainWaitsForTheOnlyOtherWorkerOfTheSecondRack() {
        registerWorkers(listRacks("3 2"));
        createTable(TABLE_ID, 5);
        applyChange(new CatalogChange.SetWorkerAlive(4, 1, false));
        applyChange(new CatalogChange.DrainWorker("worker-3"));

        BitSet none = new BitSet();
        catalog = catalog.applyChanges(
                RepairPlanner.planRepairs(catalog, new RepairPlanner.Failures(none, none, none, none), Set.of()));
        assertRackCount(2);

        applyChange(new CatalogChange.SetWorkerAlive(4, 1, true));
        runRepairs();
        assertRackCount(2);
        assertThat(catalog.getWorker(3).membership()).isEqualTo(Worker.Membership.DRAINED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitNeedsTwoRacks(boolean isReplicated) {
        registerWorkers(listRacks("2 1"));
        createTable(TABLE_ID, isReplicated ? new Distribution.Replicated() : new Distribution.Unkeyed(1));

        assertThatThrownBy(() -> commitWrite(List.of(0, 1))).isInstanceOf(SqlException.class);
        assertThat(DurabilityRule.findRequiredWorkers(catalog, catalog.getTable(TABLE_ID), 0))
                .containsExactly(2);
        commitWrite(List.of(0, 2));
        assertThat(catalog.getRowCount(TABLE_ID)).isEqualTo(1);
    }

    @Test
    void commitsWhileTheLastWorkerOfARackRestartsToNameIt() {
        List<@Nullable String> racks = listRacks("2");
        racks.add(null);
        registerWorkers(racks);
        createTable(TABLE_ID, 1);

        commitWrite(List.of(0, 1));

        assertThat(catalog.getReadableReplicas(TABLE_ID, 0)).containsExactlyInAnyOrder(0, 1);
    }

    @Test
    void replacesTheOnlyReplicaOfTheSecondRackOnceItIsSilent() {
        registerWorkers(listRacks("2 2"));
        createTable(TABLE_ID, 4);
        applyChange(new CatalogChange.SetWorkerAlive(0, 1, false));
        assertThat(DurabilityRule.isWritable(catalog, catalog.getTable(TABLE_ID)))
                .isFalse();

        catalog = catalog.applyChanges(RepairPlanner.planRepairs(
                catalog,
                new RepairPlanner.Failures(new BitSet(), findDeadWorkers(), new BitSet(), new BitSet()),
                Set.of()));
        finishCopies();

        assertThat(DurabilityRule.isWritable(catalog, catalog.getTable(TABLE_ID)))
                .isTrue();
    }

    @Test
    void commitsAWriteThatBeganBeforeItsShardLeftASingleRack() {
        List<Integer> origin = startMoveFromSingleRack();
        finishCopies();
        planRound(Set.of(new RepairPlanner.ShardId(catalog.getTable(TABLE_ID).groupId(), 0)));

        commitWrite(origin);
        planRound(Set.of());

        assertRackCount(3);
        assertThatThrownBy(() -> commitWrite(origin)).isInstanceOf(SqlException.class);
        assertThat(catalog.getReadableReplicas(TABLE_ID, 0)).hasSize(3);
    }

    @Test
    void cancelsAStagedMoveWhoseTargetDies() {
        List<Integer> origin = startMoveFromSingleRack();
        applyChange(new CatalogChange.SetWorkerAlive(
                getPlacement(TABLE_ID).getFirst().getTargetWorkers().getLast(), 1, false));

        planRound(Set.of());

        assertThat(getPlacement(TABLE_ID).getFirst().assignments())
                .map(Assignment::workerIndex)
                .containsExactlyInAnyOrderElementsOf(origin);
    }

    @Test
    void hidesLeavingReplicasUnlessTheShardNeedsThem() {
        List<Integer> origin = startMoveFromSingleRack();
        int stayingWorker = listShards().getFirst().getFirst();
        int[] readable = LeavingReplicas.hideReplicas(catalog, Set.of()).getReadableReplicas(TABLE_ID, 0);

        assertThat(readable).containsExactly(stayingWorker);
        assertThat(LeavingReplicas.hideReplicas(catalog, Set.of(stayingWorker)).getReadableReplicas(TABLE_ID, 0))
                .hasSameSizeAs(origin);
        runRepairs();
        assertThat(catalog.getReadableReplicas(TABLE_ID, 0)).contains(readable);
    }

    /** Returns the workers of the only shard before the move. */
    private List<Integer> startMoveFromSingleRack() {
        registerWorkers(listRacks("3"));
        createTable(TABLE_ID, 1);
        List<Integer> origin = listShards().getFirst();
        commitWrite(origin);
        registerWorkers(listRacks("3 1 1"));
        planRound(Set.of());
        assertRackCount(3);
        return origin;
    }

    private static List<@Nullable String> listRacks(String rackSizes) {
        List<@Nullable String> racks = new ArrayList<>();
        List<String> sizes = Splitter.on(' ').splitToList(rackSizes);
        for (int rack = 0; rack < sizes.size(); rack++) {
            racks.addAll(Collections.nCopies(Integer.parseInt(sizes.get(rack)), "rack-" + rack));
        }
        return racks;
    }

    private void registerWorkers(List<@Nullable String> racks) {
        for (int index = 0; index < racks.size(); index++) {
            String name = "worker-" + index;
            WorkerIdentity identity =
                    new WorkerIdentity(name, 1, name, "host-%04d".formatted(index), 256, 1).withRack(racks.get(index));
            applyChange(
                    new CatalogChange.RegisterWorker(new Worker(index, identity, 1, true, Worker.Membership.ACTIVE)));
        }
    }

    private void setRackAlive(String rack, boolean isAlive) {
        catalog.workers().stream()
                .filter(worker -> rack.equals(worker.identity().rack()))
                .forEach(worker -> applyChange(new CatalogChange.SetWorkerAlive(worker.index(), 1, isAlive)));
    }

    /** Creates a table with a shard for each worker, one with twice as many, and a narrow one. */
    private void createTables() {
        int workerCount = catalog.workers().size();
        createTable(TABLE_ID, workerCount);
        createTable(TABLE_ID + 1, 2 * workerCount);
        createTable(TABLE_ID + 2, Math.ceilDiv(workerCount, 10));
    }

    private void createTable(long tableId, int shardCount) {
        createTable(tableId, new Distribution.Unkeyed(shardCount));
    }

    private void createTable(long tableId, Distribution distribution) {
        applyChange(catalog.planTableCreation(
                new TableDefinition(tableId, new QualifiedName("public", "table_" + tableId), List.of(), distribution),
                "owner"));
    }

    private void commitWrite(List<Integer> durableWorkers) {
        applyChange(new CatalogChange.AppendWrite(
                TABLE_ID,
                0,
                ++lastWriteId,
                false,
                List.of(new ShardWrite(0, 1, 0, 1, durableWorkers, List.of())),
                Map.of(),
                WriteFootprint.createWithoutDeletions(0, false)));
    }

    /** Alternates rounds of the planner with the workers' copies, until the planner proposes nothing. */
    private void runRepairs() {
        for (int round = 0; round < MAX_ROUND_COUNT; round++) {
            long version = catalog.version();
            planRound(Set.of());
            finishCopies();
            if (catalog.version() == version) {
                return;
            }
        }
        throw new AssertionError("shards still move after %s rounds".formatted(MAX_ROUND_COUNT));
    }

    private void planRound(Set<RepairPlanner.ShardId> frozenShards) {
        BitSet deadWorkers = findDeadWorkers();
        catalog = catalog.applyChanges(RepairPlanner.planRepairs(
                catalog,
                new RepairPlanner.Failures(deadWorkers, deadWorkers, new BitSet(), new BitSet()),
                frozenShards));
    }

    private BitSet findDeadWorkers() {
        BitSet deadWorkers = new BitSet();
        catalog.workers().forEach(worker -> deadWorkers.set(worker.index(), !worker.isAlive()));
        return deadWorkers;
    }

    private void finishCopies() {
        List<CatalogChange> reports = new ArrayList<>();
        for (PlacementGroup group : catalog.groups().values()) {
            for (int shard = 0; shard < group.shards().size(); shard++) {
                for (Assignment replica : group.shards().get(shard).assignments()) {
                    if (replica.isCopying()) {
                        reports.add(new CatalogChange.ReportFiles(
                                replica.workerIndex(),
                                catalog.version(),
                                List.of(),
                                List.of(),
                                List.of(new CopyProgress(group.id(), shard, Long.MAX_VALUE))));
                    }
                }
            }
        }
        copiedReplicaCount += reports.size();
        catalog = catalog.applyChanges(reports);
    }

    private void assertRackCount(int expectedCount) {
        assertThat(listShards()).allMatch(workers -> workers.size() == 3 && countRacks(workers) == expectedCount);
    }

    private void assertBalancedWithinRacks() {
        for (String rack : new HashSet<>(Lists.transform(catalog.workers(), FailureDomains::getRack))) {
            IntSummaryStatistics counts = summarizeShardCounts(
                    index -> FailureDomains.getRack(catalog.getWorker(index)).equals(rack));
            assertThat(counts.getMax() - counts.getMin()).as(rack).isLessThanOrEqualTo(1);
        }
    }

    private IntSummaryStatistics summarizeShardCounts(IntPredicate isIncluded) {
        return IntStream.range(0, catalog.workers().size())
                .filter(isIncluded)
                .map(index -> countShards(TABLE_ID, index))
                .summaryStatistics();
    }

    private int countShards(long tableId, int workerIndex) {
        return (int) getPlacement(tableId).stream()
                .filter(shard -> shard.findAssignment(workerIndex) != null)
                .count();
    }

    private long countRacks(List<Integer> workerIndexes) {
        return workerIndexes.stream()
                .map(index -> catalog.getWorker(index).identity())
                .map(identity -> identity.rack() == null ? identity.host() : identity.rack())
                .distinct()
                .count();
    }

    private boolean isAlive(int workerIndex) {
        return catalog.getWorker(workerIndex).isAlive();
    }

    private Set<Set<Integer>> listReplicaSets() {
        return listShards().stream().map(Set::copyOf).collect(Collectors.toSet());
    }

    private List<List<Integer>> listShards() {
        return catalog.groups().values().stream()
                .flatMap(group -> group.shards().stream())
                .map(ShardPlacement::getTargetWorkers)
                .toList();
    }

    private List<ShardPlacement> getPlacement(long tableId) {
        return catalog.getPlacement(catalog.getTable(tableId));
    }

    private void applyChange(CatalogChange change) {
        catalog = catalog.applyChanges(List.of(change));
    }
}
