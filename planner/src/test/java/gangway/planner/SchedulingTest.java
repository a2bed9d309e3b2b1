package gangway.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.plan.DistributedPlan;
import gangway.plan.ResourceVector;
import gangway.plan.Stage;
import gangway.plan.StreamGroup;
import gangway.plan.Task;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.TableConstraint;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode.Aggregate;
import gangway.planner.scheduling.PlanResizer;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchedulingTest {
    private static final String SHUFFLE_QUERY = """
            SELECT e.delay, count(DISTINCT s.customer_id) FROM events e JOIN shipments s USING (shipment_id)
            JOIN events f ON f.shipment_id = e.trip_id GROUP BY 1 ORDER BY 2""";

    @AutoClose
    private final Planner planner = new Planner();

    @Test
    void touchesOnlyShardsOfListedKeys() {
        FakeCatalog catalog = FakeCatalog.createFreight(400);
        Set<Integer> expectedShards = Stream.of(3L, 50L, 700L, 9000L)
                .map(key -> KeyHash.getPartition(KeyHash.hashLong(key), 400))
                .collect(Collectors.toSet());

        DistributedPlan plan = catalog.planQuery(
                planner,
                "SELECT sum(amount) FROM shipments s JOIN charges USING (shipment_id) WHERE s.shipment_id IN (3, 50, 700.0, 9000)");

        assertThat(getScannedShards(plan, catalog.getTable("charges")))
                .containsExactlyInAnyOrderElementsOf(expectedShards);
        assertThat(plan.vector().getWorkerCount()).isLessThanOrEqualTo(4);
        assertThat(plan.vector().getMaxThreads()).isEqualTo(1);
    }

    @Test
    void fusesStagesOfTinyQueryIntoOneTask() {
        DistributedPlan plan = FakeCatalog.createFreight(3)
                .planQuery(
                        planner,
                        "SELECT amount, count(*) FROM charges WHERE shipment_id IN (1, 2, 3, 4) GROUP BY 1 ORDER BY 1");

        assertThat(plan.tasks()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 64, 1000})
    void spreadsLargeScanEvenly(int workerCount) {
        FakeCatalog catalog = createCharges(workerCount, 10_000_000);
        int shardCount = catalog.getTable("charges").getShardCount();

        DistributedPlan plan = catalog.planQuery(planner, "SELECT amount FROM charges");

        assertThat(plan.tasks())
                .hasSize(workerCount)
                .allMatch(task -> task.scans().getFirst().shards().length == shardCount / workerCount);
        assertThat(getScannedShards(plan, catalog.getTable("charges")))
                .hasSize(shardCount)
                .doesNotHaveDuplicates();
        assertThat(plan.vector().runs()).hasSize(1);
    }

    @Test
    void combinesTheShortTasksOfAWideScanOnIdleWorkers() {
        DistributedPlan plan = createCharges(1000, 80_000).planQuery(planner, "SELECT avg(amount) FROM charges");

        assertThat(plan.stages()).extracting(stage -> stage.workers().length).containsExactly(334, 1);
    }

    @Test
    void invalidatesAPlanWhoseWorkerLosesAReplicatedTable() {
        FakeCatalog catalog = FakeCatalog.createFreight(4);
        DistributedPlan plan = catalog.planQuery(planner, "SELECT region FROM shipments JOIN lanes USING (lane_id)");
        assertThat(plan.isValid(catalog)).isTrue();

        catalog.setReplicas("lanes", 0, 0, 1, 3);

        assertThat(plan.isValid(catalog)).isFalse();
    }

    @Test
    void scalesEstimateByWorkFactorAndVectorOnlyByLargeOne() {
        FakeCatalog catalog = FakeCatalog.createFreight(4);
        BoundQuery query = catalog.bindQuery(planner, "SELECT sum(amount) FROM charges");
        DoubleFunction<DistributedPlan> planWithFactor =
                factor -> query.planDistributed(new ExecutionTarget(catalog, 48).withWorkFactor(_ -> factor));
        DistributedPlan original = planWithFactor.apply(1);

        assertThat(planWithFactor.apply(3).estimatedCpuNanos() / original.estimatedCpuNanos())
                .isBetween(2L, 3L);
        assertThat(planWithFactor.apply(3).vector().getMaxThreads())
                .isEqualTo(original.vector().getMaxThreads());
        assertThat(planWithFactor.apply(1000).vector().getMaxThreads())
                .isGreaterThan(original.vector().getMaxThreads());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void resizesPlanOnTheSameWorkers(int maxThreadCount) {
        FakeCatalog catalog = FakeCatalog.createFreight(4);
        DistributedPlan preferred =
                catalog.bindQuery(planner, SHUFFLE_QUERY).planDistributed(new ExecutionTarget(catalog, 48));

        DistributedPlan resized = PlanResizer.limitThreads(preferred, maxThreadCount);

        assertThat(preferred.vector().getMaxThreads()).isGreaterThan(maxThreadCount);
        assertThat(resized.vector().getWorkers()).isEqualTo(preferred.vector().getWorkers());
        assertThat(resized.tasks().stream()
                        .collect(Collectors.groupingBy(
                                task -> List.of(
                                        task.worker(),
                                        resized.stages().get(task.stageId()).phase()),
                                Collectors.summingInt(task -> task.threadCount()))))
                .allSatisfy((key, threadCount) -> assertThat(threadCount)
                        .isBetween(
                                1,
                                Math.max(
                                        PlanResizer.countMinThreads(preferred),
                                        resized.vector().getThreads(key.getFirst()))));
        assertThat(resized.vector().getMaxThreads()).isEqualTo(maxThreadCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void lowersVectorToThreadLimit(int threadLimit) {
        FakeCatalog catalog = FakeCatalog.createFreight(4);
        BoundQuery query = catalog.bindQuery(planner, SHUFFLE_QUERY);
        assertThat(query.planDistributed(new ExecutionTarget(catalog, 48))
                        .vector()
                        .getMaxThreads())
                .isGreaterThan(threadLimit);

        DistributedPlan plan = query.planDistributed(new ExecutionTarget(catalog, threadLimit));

        assertThat(plan.vector().getMaxThreads()).isLessThanOrEqualTo(threadLimit);
        int[] expectedThreads = new int[4];
        plan.tasks().stream()
                .collect(Collectors.groupingBy(
                        task -> List.of(
                                task.worker(), plan.stages().get(task.stageId()).phase()),
                        Collectors.summingInt(Task::threadCount)))
                .forEach((key, threadCount) ->
                        expectedThreads[key.getFirst()] = Math.max(expectedThreads[key.getFirst()], threadCount));
        assertThat(plan.vector()).isEqualTo(ResourceVector.of(expectedThreads));
        assertThat(plan.stages().subList(0, plan.stages().size() - 1))
                .allMatch(stage -> stage.phase()
                        <= plan.stages().get(stage.consumerStageId()).phase());
    }

    @Test
    void spreadsSmallQueriesOverAllWorkers() {
        FakeCatalog catalog = FakeCatalog.createFreight(4);
        int[] shardCounts = new int[4];

        for (int count = 0; count < 1000; count++) {
            for (Task task : catalog.planQuery(planner, "SELECT customer_id FROM customers WHERE name = 'x'")
                    .tasks()) {
                shardCounts[task.worker()] += task.scans().getFirst().shards().length;
            }
        }

        assertThat(Ints.asList(shardCounts))
                .allSatisfy(shardCount -> assertThat(shardCount).isBetween(750, 1250));
    }

    @Test
    void mergesWideGatherInTree() {
        DistributedPlan plan = createCharges(900, 50_000_000).planQuery(planner, "SELECT avg(amount) FROM charges");

        assertThat(plan.stages()).extracting(stage -> stage.workers().length).containsExactly(900, 30, 1);
        assertThat(plan.stages().get(1).root())
                .isInstanceOfSatisfying(
                        Aggregate.class,
                        aggregate -> assertThat(aggregate.step()).isEqualTo(Aggregate.Step.INTERMEDIATE));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a.id FROM facts a FULL JOIN facts b ON a.parent_id = b.id",
                "SELECT parent_id, count(*) FROM facts GROUP BY 1 ORDER BY 2 LIMIT 5",
                "INSERT INTO facts SELECT parent_id, id FROM facts"
            })
    void connectsWideExchangeOnlyAlongRowsAndColumns(String sql) {
        int sideLength = 33;
        FakeCatalog catalog = createFacts(sideLength * sideLength, 10_000_000_000L);

        List<Stage> stages = catalog.planQuery(planner, sql).stages();

        assertThat(stages)
                .filteredOn(stage -> stage.workers().length == sideLength * sideLength)
                .hasSize(3);
        for (Stage stage : stages.subList(0, stages.size() - 1)) {
            for (StreamGroup group : stage.streamGroups()) {
                List<Integer> workers = Ints.asList(Ints.concat(group.producers(), group.consumers()));
                assertThat(workers)
                        .satisfiesAnyOf(
                                _ -> assertThat(workers)
                                        .allMatch(worker -> worker / sideLength == workers.getFirst() / sideLength),
                                _ -> assertThat(workers)
                                        .allMatch(worker -> worker % sideLength == workers.getFirst() % sideLength));
            }
        }
    }

    @Test
    void forwardsWideCopyWithOneThreadPerTask() {
        FakeCatalog catalog = FakeCatalog.createFreight(400);

        DistributedPlan plan = Planner.planCopy(catalog.getTable("charges"), new ExecutionTarget(catalog, 48));

        assertThat(plan.stages()).extracting(stage -> stage.workers().length).containsExactly(1, 20, 400);
        assertThat(plan.tasks()).filteredOn(task -> task.stageId() == 1).allMatch(task -> task.threadCount() == 1);
    }

    @Test
    void combinesShortTasksOnBusyCluster() {
        FakeCatalog catalog = FakeCatalog.createFreight(400);
        BoundQuery query = catalog.bindQuery(planner, "SELECT amount FROM charges");

        DistributedPlan plan =
                query.planDistributed(new ExecutionTarget(catalog, 48, Set.of(), worker -> worker == 5 ? 1e20 : 1e8));

        assertThat(plan.vector().getWorkers()).hasSizeLessThan(200).doesNotContain(5);
        assertThat(getScannedShards(plan, catalog.getTable("charges")))
                .hasSize(400)
                .doesNotHaveDuplicates();
        assertThat(plan.isValid(catalog)).isTrue();
    }

    @Test
    void spreadsTheShardsOfMissingWorkersOverConsecutivePlans() {
        FakeCatalog catalog = FakeCatalog.createFreight(24);
        BoundQuery query = catalog.bindQuery(planner, "SELECT amount FROM charges");
        double[] plannedNanos = new double[24];
        ExecutionTarget target = new ExecutionTarget(
                catalog,
                48,
                Set.of(0, 8, 16),
                _ -> 1e9,
                worker -> plannedNanos[worker],
                /* allowsRemoteWriters= */ false,
                _ -> 1);

        for (int count = 0; count < 100; count++) {
            DistributedPlan plan = query.planDistributed(target);
            assertThat(plan.isValid(catalog)).isTrue();
            assertThat(getScannedShards(plan, catalog.getTable("charges")))
                    .hasSize(24)
                    .doesNotHaveDuplicates();
            plan.tasks()
                    .forEach(task -> plannedNanos[task.worker()] +=
                            (double) task.estimatedCpuNanos() / catalog.getCoreCount(task.worker()));
        }

        double meanNanos = Arrays.stream(plannedNanos).sum() / 21;
        assertThat(Arrays.stream(plannedNanos).max().orElseThrow()).isLessThan(1.15 * meanNanos);
        assertThat(new double[] {plannedNanos[0], plannedNanos[8], plannedNanos[16]})
                .containsOnly(0);
    }

    @Test
    void movesNoShardOfAMissingWorkerToASlowOneThatPlansHaveSpared() {
        FakeCatalog catalog = FakeCatalog.createFreight(24);
        BoundQuery query = catalog.bindQuery(planner, "SELECT amount FROM charges");
        ExecutionTarget target = new ExecutionTarget(
                catalog,
                48,
                Set.of(0),
                worker -> worker == 12 ? 20e9 : 1e9,
                worker -> worker == 12 ? 0 : 5e9,
                /* allowsRemoteWriters= */ false,
                _ -> 1);

        for (int count = 0; count < 20; count++) {
            assertThat(query.planDistributed(target).vector().getThreads(12)).isZero();
        }
    }

    @Test
    void keepsOtherShardsAndConsumersOffTheWorkersOfALargeShard() {
        FakeCatalog catalog = FakeCatalog.createFreight(24);
        catalog.setShardRowCount("events", 9, 8_000_000);
        BoundQuery query = catalog.bindQuery(planner, "SELECT shipment_id, max(delay) FROM events GROUP BY 1");
        ExecutionTarget target = new ExecutionTarget(catalog, 48, Set.of(), worker -> switch (worker) {
            case 9, 11 -> 20e9;
            case 10 -> 10e9;
            default -> 1e9;
        });

        int sharedTaskCount = 0;
        for (int count = 0; count < 200; count++) {
            Task task = Iterables.getOnlyElement(Iterables.filter(
                    query.planDistributed(target).tasks(), other -> other.worker() >= 9 && other.worker() <= 11));
            assertThat(task.worker()).isEqualTo(10);
            assertThat(task.scans().getFirst().shards()).contains(9);
            sharedTaskCount += task.scans().getFirst().shards().length > 1 ? 1 : 0;
        }

        // Each plan adds noise to the loads, which gives that worker a second shard in about one of 800 plans.
        assertThat(sharedTaskCount).isLessThanOrEqualTo(6);
    }

    @Test
    void givesTheWorkerOfALargeShardNoOtherShards() {
        FakeCatalog catalog = FakeCatalog.createFreight(4);
        catalog.setShardRowCount("charges", 9, 8_000_000);

        DistributedPlan plan = catalog.planQuery(planner, "SELECT amount FROM charges");

        assertThat(plan.tasks())
                .map(task -> Ints.asList(task.scans().getFirst().shards()))
                .contains(List.of(9));
    }

    @Test
    void keepsAFullWidthConsumerOffAnOverloadedWorker() {
        FakeCatalog catalog = createFacts(24, 2_000_000_000L);

        DistributedPlan plan = catalog.bindQuery(planner, "SELECT parent_id, count(*) FROM facts GROUP BY 1")
                .planDistributed(new ExecutionTarget(catalog, 48, Set.of(), worker -> worker == 5 ? 1e9 : 1e8));

        assertThat(plan.getRootStage().workers()).hasSize(23).doesNotContain(5);
    }

    @Test
    void keepsTheFullWidthOfLongTasksOnBusyCluster() {
        FakeCatalog catalog = createFacts(24, 2_000_000_000L);

        DistributedPlan plan = catalog.bindQuery(planner, "SELECT a.id FROM facts a JOIN facts b ON a.parent_id = b.id")
                .planDistributed(new ExecutionTarget(catalog, 48, Set.of(), _ -> 5e9));

        assertThat(plan.stages()).allMatch(stage -> stage.workers().length == 24);
    }

    @Test
    void forwardsAShuffleOnAFullMeshOnlyIfItsStreamsCostMoreThanItsRows() {
        String sql = "INSERT INTO facts SELECT parent_id, id FROM facts";

        assertThat(createFacts(400, 10_000_000_000L).planQuery(planner, sql).stages())
                .hasSize(2);
        assertThat(createFacts(400, 1_000_000L).planQuery(planner, sql).stages())
                .hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"400, 600000000, 2", "1024, 10000000000, 2", "1025, 10000000000, 3"})
    void shufflesLongStreamsDirectlyUnlessWorkersWouldHaveTooManyPeers(int workerCount, long rowCount, int stageCount) {
        DistributedPlan plan = createFacts(workerCount, rowCount)
                .planQuery(planner, "INSERT INTO facts SELECT parent_id, id FROM facts");

        assertThat(plan.stages()).hasSize(stageCount);
    }

    @Test
    void boundsTheBytesOfAConsumerOnBusyCluster() throws IOException {
        FakeCatalog catalog = FullClose.createCatalog(400, /* scale= */ 4, /* spreadsHotKeys= */ false);

        DistributedPlan plan = catalog.bindQuery(
                        planner, "SELECT consignee_name, count(*) FROM consignments GROUP BY 1")
                .planDistributed(new ExecutionTarget(catalog, 48, Set.of(), _ -> 5e9));

        assertThat(plan.stages().getFirst().estimatedOutputBytes()
                        / plan.getRootStage().workers().length)
                .isBetween(32e6, 68e6);
    }

    @Test
    void opensFewShortStreamsOnIdleCluster() throws IOException {
        DistributedPlan plan = FullClose.createCatalog(400, /* scale= */ 4, /* spreadsHotKeys= */ false)
                .planQuery(
                        planner,
                        "SELECT lag(event_time) OVER (PARTITION BY consignment_id ORDER BY scan_id) FROM scan_events");

        assertThat(plan.stages()).hasSize(2);
        assertThat(plan.stages().getFirst().workers().length
                        * plan.getRootStage().workers().length)
                .isBetween(5000, 10_500);
    }

    @Test
    void mergesALargeTopNInATree() {
        DistributedPlan plan = createFacts(225, 2_000_000_000L)
                .planQuery(planner, "SELECT *, id + 1, id + 2 FROM facts ORDER BY parent_id LIMIT 100000");

        assertThat(plan.stages()).extracting(stage -> stage.workers().length).containsExactly(225, 15, 1);
    }

    @Test
    void prefersASuspectedReplicaToAnUnreachableOne() {
        FakeCatalog catalog = FakeCatalog.createFreight(3);
        ExecutionTarget target = new ExecutionTarget(
                catalog, 48, Set.of(0, 1, 2), worker -> worker == 1 ? Double.POSITIVE_INFINITY : Double.NaN);

        assertThat(catalog.bindQuery(planner, "SELECT sum(amount) FROM charges")
                        .planDistributed(target)
                        .vector()
                        .getWorkers())
                .containsExactly(0, 2);
    }

    @Test
    void sendsLookupsToTheReplicasWithoutBacklog() {
        FakeCatalog catalog = FakeCatalog.createFreight(3);
        BoundQuery query = catalog.bindQuery(planner, "SELECT name FROM customers WHERE customer_id = 1");
        ExecutionTarget target = new ExecutionTarget(catalog, 48, Set.of(), worker -> worker == 1 ? 1e8 : worker * 1e6);

        assertThat(IntStream.range(0, 200)
                        .map(_ -> query.planDistributed(target).vector().getWorkers()[0]))
                .containsOnly(0, 2);
    }

    @Test
    void givesMoreThreadsToTheTaskOfALargeShard() {
        FakeCatalog catalog = createCharges(64, 400_000);
        catalog.setShardRowCount("charges", 9, 4_000_000);

        DistributedPlan plan = catalog.planQuery(planner, "SELECT max(amount * amount) FROM charges");

        assertThat(plan.tasks())
                .filteredOn(task -> task.threadCount() > 1)
                .singleElement()
                .satisfies(task -> assertThat(task.scans().getFirst().shards()).containsExactly(9));
    }

    @Test
    void shufflesDirectlyBetweenCombinedTasksAndAggregatesHotKeysFirst() {
        FakeCatalog catalog = new FakeCatalog(400);
        catalog.addTable(
                "sales",
                new Distribution.Hashed(List.of(0), 400),
                90_000_000,
                new FakeCatalog.Column("id", DataType.BIGINT, 4_000_000),
                new FakeCatalog.Column("buyer_id", DataType.BIGINT, 1_600_000, 0.04),
                new FakeCatalog.Column("item_id", DataType.BIGINT, 4_000_000));
        catalog.addTable(
                "buyers",
                new Distribution.Hashed(List.of(0), 40),
                1_600_000,
                new FakeCatalog.Column("id", DataType.BIGINT, 1_600_000),
                new FakeCatalog.Column("code", DataType.BIGINT, 1_600_000));

        Stage shuffle = catalog.planQuery(planner, "SELECT item_id, count(*) FROM sales GROUP BY 1")
                .stages()
                .getFirst();
        List<Stage> skewedStages = catalog.planQuery(
                        planner,
                        "SELECT b.id, code, sum(item_id) FROM sales JOIN buyers b ON b.id = buyer_id GROUP BY 1, 2")
                .stages();

        assertThat(shuffle.workers()).hasSizeLessThan(200);
        assertThat(shuffle.streamGroups()).hasSize(1);
        assertThat(skewedStages.getFirst().root()).isInstanceOf(Aggregate.class);
    }

    @Test
    void movesShardsOnlyFromWorkersWithLongDelay() {
        FakeCatalog catalog = createCharges(64, 1_000_000);
        BoundQuery query = catalog.bindQuery(planner, "SELECT amount FROM charges");

        DistributedPlan plan =
                query.planDistributed(new ExecutionTarget(catalog, 48, Set.of(), worker -> switch (worker) {
                    case 5 -> 1e20;
                    case 20 -> 5e6;
                    case 30 -> Double.NaN;
                    default -> 0;
                }));

        assertThat(plan.vector().getWorkers()).hasSize(63).doesNotContain(5);
        assertThat(getScannedShards(plan, catalog.getTable("charges")))
                .hasSize(64)
                .doesNotHaveDuplicates();
        assertThat(plan.isValid(catalog)).isTrue();
    }

    @Test
    void usesAvoidedWorkerOnlyForShardWithoutOtherReplica() {
        FakeCatalog catalog = FakeCatalog.createFreight(4);
        catalog.setReplicas("charges", 5, 2);

        DistributedPlan plan = catalog.bindQuery(planner, "SELECT sum(amount) FROM charges")
                .planDistributed(new ExecutionTarget(catalog, 48, Set.of(2), _ -> Double.NaN));

        assertThat(plan.tasks())
                .filteredOn(task -> task.worker() == 2)
                .singleElement()
                .satisfies(task -> assertThat(task.scans().getFirst().shards()).containsExactly(5));
    }

    @Test
    void usesExchangeWhenColocatedShardsHaveNoCommonReplica() {
        FakeCatalog catalog = FakeCatalog.createFreight(4);
        catalog.setReplicas("shipments", 0, 0);
        catalog.setReplicas("charges", 0, 1);

        DistributedPlan plan =
                catalog.planQuery(planner, "SELECT lane_id, amount FROM shipments JOIN charges USING (shipment_id)");

        assertThat(plan.stages()).hasSize(2);
        assertThat(plan.isValid(catalog)).isTrue();
    }

    @Test
    void refusesShardWithoutReplica() {
        FakeCatalog catalog = FakeCatalog.createFreight(4);
        catalog.setReplicas("charges", 3);

        assertThatThrownBy(() -> catalog.planQuery(planner, "SELECT count(*) FROM charges"))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        exception -> assertThat(exception.getState()).isEqualTo(SqlState.IO_ERROR))
                .hasMessage("shard 3 of table \"public.charges\" has no readable replica");
    }

    @Test
    void invalidatesPlanWhenSkippedShardReceivesRows() {
        FakeCatalog catalog = new FakeCatalog(64);
        catalog.addTable("notes", new Distribution.Unkeyed(64), 0, new FakeCatalog.Column("note", DataType.TEXT, 1));
        DistributedPlan plan = catalog.planQuery(planner, "SELECT note FROM notes");
        assertThat(plan.tasks()).hasSize(1);
        assertThat(plan.isValid(catalog)).isTrue();

        catalog.setShardRowCount("notes", 9, 1);

        assertThat(plan.isValid(catalog)).isFalse();
    }

    @Test
    void givesFewRowsOfManyShardsToFewWriters() {
        FakeCatalog catalog = FakeCatalog.createFreight(400);
        TableDefinition table = catalog.getTable("charges");
        Batch rows = createCharges(table, 1000);

        DistributedPlan plan = Planner.planInsert(table, List.of(rows), new ExecutionTarget(catalog, 48));

        assertThat(plan.stages()).hasSize(2);
        assertThat(plan.vector().getWorkerCount()).isEqualTo(20);
    }

    @Test
    void looksUpKeysOnlyOnReplicasOfTheirShards() {
        FakeCatalog catalog = FakeCatalog.createFreight(400);
        TableConstraint key = new TableConstraint.Key("key", List.of(0), TableConstraint.KeyKind.PRIMARY_KEY, true);
        TableDefinition table = catalog.getTable("charges").withConstraints(List.of(key), List.of());
        catalog.replaceTable(table);
        Batch rows = createCharges(table, 1000);
        ExecutionTarget target = new ExecutionTarget(catalog, 48);

        DistributedPlan insertion = Planner.planInsert(table, List.of(rows), target);
        DistributedPlan change = Planner.planChanges(table, List.of(), table.getColumnTypes(), rows, target);

        assertThat(insertion.isValid(catalog)).isTrue();
        assertThat(change.isValid(catalog)).isTrue();
    }

    @Test
    void spreadsTheLookupsOfABatchOverAllWorkers() {
        FakeCatalog catalog = FakeCatalog.createFreight(4);
        TableDefinition table = catalog.getTable("charges");

        DistributedPlan plan = Planner.planChanges(
                table, List.of(), table.getColumnTypes(), createCharges(table, 4000), new ExecutionTarget(catalog, 48));

        assertThat(plan.vector().getWorkerCount()).isEqualTo(4);
    }

    private static Batch createCharges(TableDefinition table, int rowCount) {
        return Batch.fromRows(
                table.getColumnTypes(),
                LongStream.range(0, rowCount)
                        .mapToObj(id -> List.<Object>of(id, new BigDecimal("1.00")))
                        .toList());
    }

    @Test
    void writesOnlyToShardsOfAffectedRows() {
        FakeCatalog catalog = FakeCatalog.createFreight(64);
        TableDefinition table = catalog.getTable("charges");
        ExecutionTarget target = new ExecutionTarget(catalog, 48);
        Batch row = Batch.fromRows(table.getColumnTypes(), List.of(List.of(7L, new BigDecimal("1.00"))));

        assertThat(Planner.planInsert(table, List.of(row), target).tasks()).hasSize(1);
        assertThat(catalog.planQuery(planner, "DELETE FROM charges WHERE shipment_id = 7")
                        .tasks())
                .hasSize(1);
        assertThat(catalog.planQuery(planner, "UPDATE charges SET amount = 1 WHERE shipment_id = 7")
                        .tasks())
                .hasSize(1);
        assertThat(Planner.planCopy(table, target).getRootStage().workers()).hasSize(64);
    }

    private static FakeCatalog createCharges(int workerCount, long rowsPerShard) {
        FakeCatalog catalog = FakeCatalog.createFreight(workerCount);
        for (int shard = 0; shard < catalog.getTable("charges").getShardCount(); shard++) {
            catalog.setShardRowCount("charges", shard, rowsPerShard);
        }
        return catalog;
    }

    private static FakeCatalog createFacts(int workerCount, long rowCount) {
        FakeCatalog catalog = new FakeCatalog(workerCount);
        catalog.addTable(
                "facts",
                new Distribution.Hashed(List.of(0), workerCount),
                rowCount,
                new FakeCatalog.Column("id", DataType.BIGINT, 4_000_000),
                new FakeCatalog.Column("parent_id", DataType.BIGINT, 4_000_000));
        return catalog;
    }

    private static List<Integer> getScannedShards(DistributedPlan plan, TableDefinition table) {
        return plan.tasks().stream()
                .flatMap(task -> task.scans().stream())
                .filter(scan -> scan.tableId() == table.id())
                .flatMap(scan -> Arrays.stream(scan.shards()).boxed())
                .toList();
    }
}
