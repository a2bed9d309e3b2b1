package gangway.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.TaskResources;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.OperatorStatistics;
import gangway.plan.Partitioning;
import gangway.plan.node.PlanNode;
import gangway.plan.node.SortKey;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Memory that grows with the plan or the width of the rows is counted, and bounded where it can be. */
final class MemoryAccountingTest {
    private static final ColumnReference ID = new ColumnReference(0, DataType.BIGINT);

    private final TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);

    @Test
    void leavesMemoryForTheBuffersOfSeveralDriversWithoutHoldingIt() {
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        host.memory.softLimit = 16 << 20;
        TaskResources resources = new TaskResources(host);
        resources.addDriver();
        resources.addDriver();
        MemoryReservation table = resources.createReservation();

        assertThat(table.tryResize(12 << 20)).isTrue();
        assertThat(table.tryResize(13 << 20)).isFalse();
        assertThat(host.memory.usedBytes).isEqualTo(12 << 20);
    }

    @Test
    @ExpectedToFail(value = "BS2: the first 1 MiB of each driver is not counted", withExceptions = AssertionError.class)
    void countsTheBuffersOfManyDrivers() {
        try (TaskResources resources = new TaskResources(host)) {
            for (int index = 0; index < 100; index++) {
                resources.addDriver();
                Stream.generate(resources::createReservation).limit(8).forEach(buffer -> {
                    var _ = buffer.tryResize(128 << 10);
                });
            }

            assertThat(host.memory.usedBytes).isGreaterThan(50L << 20);
        }
    }

    @Test
    void countsManySmallStructuresTogether() {
        try (TaskResources resources = new TaskResources(host)) {
            List<MemoryReservation> reservations =
                    Stream.generate(resources::createReservation).limit(1000).toList();
            reservations.forEach(
                    reservation -> assertThat(reservation.tryResize(128 << 10)).isTrue());
            assertThat(host.memory.usedBytes).isBetween(120L << 20, 125L << 20);
            reservations.forEach(MemoryReservation::release);
            assertThat(host.memory.usedBytes).isZero();
        }
    }

    @Test
    void sendsBufferedOutputRowsWhenMemoryIsRefused() {
        host.memory.softLimit = 0;
        host.memory.hardLimit = 8 << 20;
        List<DataType> types = new ArrayList<>(List.of(DataType.BIGINT));
        types.addAll(Collections.nCopies(8, DataType.ofArray(DataType.BIGINT)));
        List<List<Object>> rows = new ArrayList<>();
        for (long id = 0; id < 40_000; id++) {
            List<Object> row = new ArrayList<>(List.of(id));
            row.addAll(Collections.nCopies(8, List.of(id)));
            rows.add(row);
        }
        Partitioning partitioning =
                new Partitioning.Hash(List.of(0), IntStream.range(0, 16).toArray());

        assertThat(host.runTask(host.addTable(types, rows), partitioning).values().stream()
                        .flatMap(List::stream)
                        .sorted(Comparator.comparing(row -> (Long) row.getFirst())))
                .isEqualTo(rows);
    }

    @Test
    void reportsAFailedSpillAsAFullDisk() {
        host.spillDirectory = Path.of("/dev/full");
        try (TaskResources resources = new TaskResources(host)) {
            assertThatThrownBy(resources::createSpillFile)
                    .isInstanceOfSatisfying(
                            SqlException.class,
                            exception -> assertThat(exception.getState()).isEqualTo(SqlState.DISK_FULL));
        }
    }

    @Test
    void evaluatesHugeCaseInBoundedMemory() {
        // A constant on the left prevents the lookup, so every branch is evaluated.
        evaluateHugeCase(constant -> new Comparison(ComparisonOperator.EQUAL, constant, ID));

        // Two thirds are the compiled nodes. Whole batches would take 700 MiB.
        assertThat(host.memory.peakBytes).isBetween(28L << 20, 40L << 20);
    }

    @Test
    void needsNoVectorPerBranchOfHugeCaseThatIsLookedUp() {
        evaluateHugeCase(constant -> new Comparison(ComparisonOperator.EQUAL, ID, constant));

        assertThat(host.memory.peakBytes).isBetween(18L << 20, 24L << 20);
    }

    private void evaluateHugeCase(UnaryOperator<Expression> conditionFactory) {
        List<Case.Branch> branches = LongStream.range(0, 10_000)
                .mapToObj(id -> new Case.Branch(conditionFactory.apply(createConstant(id)), createConstant(-id)))
                .toList();
        List<List<Object>> rows = host.runPlan(new PlanNode.Project(
                addIds(5000), List.of(ID, new Case(branches, createConstant(1), DataType.BIGINT))));

        assertThat(rows).hasSize(5000).allMatch(row -> (Long) row.get(0) == -(Long) row.get(1));
    }

    @Test
    void refusesFunctionResultsBeyondTheQuota() {
        host.memory.hardLimit = 16 << 20;
        Expression text = FunctionRegistry.resolveFunction(
                "repeat",
                List.of(new Expression.Cast(ID, DataType.TEXT, true), new Constant(100_000L, DataType.INTEGER)));
        PlanNode plan =
                new PlanNode.Project(addIds(5000), List.of(FunctionRegistry.resolveFunction("length", List.of(text))));

        assertThatThrownBy(() -> host.runPlan(plan)).hasMessageContaining("hardLimit");
    }

    @Test
    void sortsWideRowsWithinTheQuota() {
        host.memory.softLimit = 8 << 20;
        host.memory.hardLimit = 32 << 20;
        PlanNode wideRows = new PlanNode.Project(addIds(6000), Collections.nCopies(1000, ID));
        PlanNode sorted = new PlanNode.Sort(wideRows, List.of(new SortKey(77, true, false)));

        assertThat(host.runPlan(new PlanNode.Project(sorted, List.of(ID))))
                .isEqualTo(LongStream.range(0, 6000).mapToObj(List::of).toList().reversed());

        assertThat(host.memory.peakBytes).isGreaterThan(8L << 20);
    }

    @ParameterizedTest
    @ValueSource(longs = {32 << 20, Long.MAX_VALUE})
    void reservesLongGroupKeysBeforeAllocatingThem(long softLimit) {
        int rowCount = 700;
        Expression text = FunctionRegistry.resolveFunction(
                "lpad",
                List.of(new Expression.Cast(ID, DataType.TEXT, true), new Constant(200_000L, DataType.INTEGER)));
        PlanNode distinct = new PlanNode.Aggregate(
                new PlanNode.Project(addIds(rowCount), List.of(text)),
                PlanNode.Aggregate.Step.SINGLE,
                List.of(0),
                List.of());
        Expression length = FunctionRegistry.resolveFunction("length", List.of(new ColumnReference(0, DataType.TEXT)));
        List<Long> unreservedSizes = new ArrayList<>();
        long initialBytes = measureLiveBytes();
        host.memory.softLimit = softLimit;
        host.memory.requestListener =
                () -> unreservedSizes.add(measureLiveBytes() - initialBytes - host.memory.usedBytes);

        assertThat(host.runPlan(new PlanNode.Project(distinct, List.of(length))))
                .hasSize(rowCount);
        assertThat(Collections.max(unreservedSizes)).isLessThan(16L << 20);
    }

    @Test
    void retainsNoKeysOfASpilledGroupTable() {
        host.memory.softLimit = 200 << 20;
        List<Long> unreservedSizes = new ArrayList<>();
        long initialBytes = measureLiveBytes();
        host.memory.requestListener =
                () -> unreservedSizes.add(measureLiveBytes() - initialBytes - host.memory.usedBytes);

        groupLongKeys(PlanNode.Aggregate.Step.SINGLE);

        assertThat(Collections.max(unreservedSizes)).isLessThan(16L << 20);
    }

    @ParameterizedTest
    @ValueSource(longs = {72 << 20, 88 << 20, 104 << 20})
    void doublesTheKeyBufferOnlyIfBothArraysFit(long softLimit) {
        host.memory.softLimit = softLimit;
        List<Long> liveSizes = new ArrayList<>();
        long initialBytes = measureLiveBytes();
        host.memory.requestListener = () -> liveSizes.add(measureLiveBytes() - initialBytes);

        groupLongKeys(PlanNode.Aggregate.Step.PARTIAL);

        // The previous array, of half the size, was live during the copy. Batch buffers take under 8 MiB.
        assertThat((Collections.max(liveSizes) - (8 << 20)) * 3 / 2).isLessThan(softLimit);
    }

    @Test
    void reportsRowsAndTimeOfEachOperator() {
        PlanNode filter =
                new PlanNode.Filter(addIds(5000), new Comparison(ComparisonOperator.LESS, ID, createConstant(70)));
        host.runPlan(
                new PlanNode.TopN(new PlanNode.Project(filter, List.of(ID)), List.of(new SortKey(0, false, false)), 9));

        assertThat(host.operators).extracting(OperatorStatistics::rowCount).containsExactly(9L, 70L, 70L, 5000L);
        assertThat(host.operators).allMatch(operator -> operator.runningNanos() > 0);
    }

    /** Groups 1,000 distinct keys of 200 KB, which arrive in batches of 1 MB. */
    private void groupLongKeys(PlanNode.Aggregate.Step step) {
        Expression text = new ColumnReference(0, DataType.TEXT);
        PlanNode rows = new PlanNode.ProjectSet(
                host.addTable(List.of(DataType.TEXT), List.of(List.of("x".repeat(200_000)))),
                List.of((Expression.Call) FunctionRegistry.resolveFunction(
                        "generate_series", List.of(createConstant(1000), createConstant(1999)))));
        Expression key = FunctionRegistry.resolveOperator("||", text, new ColumnReference(1, DataType.BIGINT));
        PlanNode distinct =
                new PlanNode.Aggregate(new PlanNode.Project(rows, List.of(key)), step, List.of(0), List.of());

        assertThat(host.runPlan(new PlanNode.Project(
                        distinct, List.of(FunctionRegistry.resolveFunction("length", List.of(text))))))
                .isEqualTo(Collections.nCopies(1000, List.of(200_004L)));
    }

    private PlanNode addIds(int rowCount) {
        return host.addTable(
                List.of(DataType.BIGINT),
                LongStream.range(0, rowCount).mapToObj(List::<Object>of).toList());
    }

    private static long measureLiveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private static Constant createConstant(long value) {
        return new Constant(value, DataType.BIGINT);
    }
}
