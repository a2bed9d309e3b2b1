package gangway.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.PlanNode;
import gangway.plan.node.SortKey;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class AggregationTest {
    private static final ImmutableList<DataType> PAIR_TYPES = ImmutableList.of(DataType.BIGINT, DataType.INTEGER);
    static final AggregateCall COUNT_ROWS =
            new AggregateCall(AggregateFunction.COUNT, List.of(), List.of(), DataType.BIGINT);

    static IntStream generateSeeds() {
        return IntStream.range(0, 120);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesReferenceOnRandomInput(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        TestHost host = new TestHost(TestRows.drawElement(random, List.of(TestHost.Mode.values())));
        List<List<Object>> rows = TestRows.drawRows(
                random,
                TestRows.TYPES,
                TestRows.drawElement(random, List.of(0, 1, 30, 300, 300, 5000)),
                TestRows.drawElement(random, List.of(2, 12, 5000)));
        List<Integer> keys =
                random.ints(random.nextInt(5), 0, TestRows.TYPES.size()).boxed().toList();
        List<AggregateCall> calls = new ArrayList<>(Stream.generate(() -> ReferenceAggregates.drawCall(random))
                .limit(random.nextInt(5))
                .toList());
        PlanNode input = host.addTable(TestRows.TYPES, rows);
        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(createTwoSteps(input, keys, calls)), computeExpected(rows, keys, calls));

        int column = random.nextInt(TestRows.TYPES.size());
        DataType type = TestRows.TYPES.get(column);
        if (random.nextBoolean()) {
            List<SortKey> order = List.of(new SortKey(column, random.nextBoolean(), random.nextBoolean()));
            calls.add(new AggregateCall(
                    AggregateFunction.COUNT,
                    List.of(column),
                    List.of(type),
                    true,
                    ReferenceAggregates.BOOLEAN_COLUMN,
                    List.of(),
                    DataType.BIGINT));
            calls.add(new AggregateCall(
                    AggregateFunction.ARRAY_AGG,
                    List.of(column),
                    List.of(type),
                    random.nextBoolean(),
                    AggregateCall.NO_FILTER,
                    order,
                    DataType.ofArray(type)));
        }
        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(createSingleStep(input, keys, calls)), computeExpected(rows, keys, calls));
        calls.removeIf(call -> !call.hasPartialStep());
        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(createTwoSteps(input, keys, calls)), computeExpected(rows, keys, calls));
    }

    @ParameterizedTest
    @EnumSource
    void aggregatesManyGroups(TestHost.Mode mode) {
        int groupCount = 60_000;
        TestHost host = new TestHost(mode);
        PlanNode input = host.addTable(
                List.of(DataType.BIGINT, DataType.TEXT),
                TestRows.createRows(2 * groupCount, index -> List.of(index % groupCount, "name" + index % groupCount)));
        List<List<Object>> expected = TestRows.createRows(groupCount, index -> List.of(index, "name" + index, 2L));

        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(createTwoSteps(input, List.of(0, 1), List.of(COUNT_ROWS))), expected);
        host.assertSpilledOnlyWithoutMemory();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 64, Long.MAX_VALUE / 160_000})
    void restoresIntegerKeysAfterPartitioning(long stride) {
        int groupCount = 300_000;
        TestHost host = new TestHost(TestHost.Mode.THREE_DRIVERS_SPILLING);
        host.memory.hardLimit = 0;
        LongFunction<Long> keyAtIndex = index -> index == 0 ? null : Long.valueOf((index - groupCount / 2) * stride);
        PlanNode input = host.addTable(
                List.of(DataType.BIGINT),
                TestRows.createRows(2 * groupCount, index -> TestRows.createRow(keyAtIndex.apply(index % groupCount))));

        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(createSingleStep(input, List.of(0), List.of(COUNT_ROWS))),
                TestRows.createRows(groupCount, index -> TestRows.createRow(keyAtIndex.apply(index), 2L)));
        host.assertSpilledOnlyWithoutMemory();
    }

    @ParameterizedTest(name = "keyCount={0}")
    @ValueSource(ints = {1, 2, 3})
    void matchesReferenceWhenOneDriverReusesItsTableForEachPartition(int keyCount) {
        Random random = new Random(KeyHash.hashLong(keyCount));
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        List<List<Object>> values = TestRows.drawRows(random, TestRows.TYPES, 999, 100);
        // Keys are drawn from a sliding window, which makes even a single driver partition its rows.
        List<List<Object>> rows = TestRows.createRows(130_000, index -> {
            long key = index + random.nextInt(30_000);
            return TestRows.concatenateRows(values.get((int) (key % 999)), List.of(key));
        });
        List<DataType> types = new ArrayList<>(TestRows.TYPES);
        types.add(DataType.BIGINT);
        List<Integer> keys = List.of(types.size() - 1, types.indexOf(DataType.TEXT), types.indexOf(DataType.DOUBLE))
                .subList(0, keyCount);
        List<AggregateCall> calls = Stream.generate(() -> ReferenceAggregates.drawCall(random))
                .limit(4)
                .toList();

        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(createSingleStep(host.addTable(types, rows), keys, calls)),
                computeExpected(rows, keys, calls));
    }

    @ParameterizedTest(name = "groupCount={0}")
    @ValueSource(ints = {5, 40_000})
    void givesTheSameStatisticsTogetherAsOneAtATime(int groupCount) {
        Random random = new Random(groupCount);
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        PlanNode input = host.addTable(
                List.of(DataType.BIGINT, DataType.DOUBLE, DataType.DOUBLE, DataType.BOOLEAN),
                TestRows.createRows(
                        50_000,
                        index -> TestRows.createRow(
                                index % groupCount,
                                index % 9 == 0 ? null : random.nextDouble(),
                                random.nextDouble(),
                                random.nextBoolean())));
        List<AggregateCall> calls = List.of(
                createStatistic(AggregateFunction.CORR, AggregateCall.NO_FILTER, 1, 2),
                createStatistic(AggregateFunction.REGR_SLOPE, AggregateCall.NO_FILTER, 1, 2),
                createStatistic(AggregateFunction.REGR_SLOPE, AggregateCall.NO_FILTER, 2, 1),
                createStatistic(AggregateFunction.REGR_AVGX, 3, 1, 2),
                createStatistic(AggregateFunction.VAR_POP, AggregateCall.NO_FILTER, 1),
                createStatistic(AggregateFunction.STDDEV_SAMP, AggregateCall.NO_FILTER, 1));

        for (boolean hasTwoSteps : new boolean[] {false, true}) {
            Function<List<AggregateCall>, List<List<Object>>> runner = someCalls -> host.runPlan(
                    hasTwoSteps
                            ? createTwoSteps(input, List.of(0), someCalls)
                            : createSingleStep(input, List.of(0), someCalls));
            List<List<Object>> together = runner.apply(calls);
            for (AggregateCall call : calls) {
                int column = 1 + calls.indexOf(call);
                TestRows.assertSameRowsInAnyOrder(
                        Lists.transform(together, row -> Arrays.asList(row.getFirst(), row.get(column))),
                        runner.apply(List.of(call)));
            }
        }
    }

    private static AggregateCall createStatistic(AggregateFunction function, int filterColumn, Integer... columns) {
        return new AggregateCall(
                function,
                List.of(columns),
                Collections.nCopies(columns.length, DataType.DOUBLE),
                false,
                filterColumn,
                List.of(),
                DataType.DOUBLE);
    }

    /** Only the ranked groups of key slices come out in key order, so this also shows that the input was sliced. */
    @Test
    void emitsAdvancingKeysInAscendingOrder() {
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        PlanNode input = host.addTable(PAIR_TYPES, createAdvancingRows(7L));

        assertThat(Lists.transform(
                        host.runPlan(createSingleStep(input, List.of(0), List.of())), row -> (Long) row.getFirst()))
                .isNotEmpty()
                .isSorted();
    }

    @ParameterizedTest(name = "{0}, lastKey={1}, keyCount={2}, isDistinct={3}")
    @CsvSource({
        "THREE_DRIVERS, 7, 1, false",
        "THREE_DRIVERS, 7, 2, false",
        "THREE_DRIVERS, , 1, false",
        "THREE_DRIVERS_SPILLING, 7, 1, false",
        "ONE_DRIVER, 7, 1, true",
        "ONE_DRIVER, 1000000000000000, 1, false",
        "ONE_DRIVER, -9223372036854775808, 1, false",
        "ONE_DRIVER_SPILLING, 7, 2, false"
    })
    void matchesReferenceOnAdvancingKeys(TestHost.Mode mode, Long lastKey, int keyCount, boolean isDistinct) {
        TestHost host = new TestHost(mode);
        List<List<Object>> rows = createAdvancingRows(lastKey);
        List<Integer> keys = List.of(0, 1).subList(0, keyCount);
        List<AggregateCall> calls = List.of(
                COUNT_ROWS,
                new AggregateCall(
                        AggregateFunction.SUM,
                        List.of(1),
                        List.of(DataType.INTEGER),
                        isDistinct,
                        AggregateCall.NO_FILTER,
                        List.of(),
                        DataType.BIGINT));

        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(createSingleStep(host.addTable(PAIR_TYPES, rows), keys, calls)),
                computeExpected(rows, keys, calls));
    }

    @Test
    void spillsTheGroupsOfASliceThatExceedsMemory() {
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        host.memory.softLimit = 3 << 20; // Enough for the held-back pages, but not for a slice's table beside them.
        List<List<Object>> rows = createAdvancingRows(7L);
        List<AggregateCall> calls = Collections.nCopies(12, COUNT_ROWS);

        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(createSingleStep(host.addTable(PAIR_TYPES, rows), List.of(0, 1), calls)),
                computeExpected(rows, List.of(0, 1), calls));
        assertThat(host.spilledBytes).isPositive();
    }

    /** Returns rows in which three runs of advancing keys alternate, until the last rows have {@code lastKey}. */
    private static List<List<Object>> createAdvancingRows(Long lastKey) {
        return TestRows.createRows(150_000, index -> {
            Long key = 8 * (index / 2 + index * 31 % 900) - index / 7001 % 3 * 2_000_000;
            return TestRows.createRow(index > 149_990 ? lastKey : key, index % 5 == 0 ? null : (Object) (index % 3));
        });
    }

    /** The first key determines the others up to the row at {@code exceptionIndex}. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5000, 11_999, 12_000})
    void separatesGroupsThatDifferOnlyInAKeyThatSeemedDependent(int exceptionIndex) {
        List<DataType> types = List.of(DataType.BIGINT, DataType.TEXT, DataType.BIGINT);
        for (List<Object> exception : List.of(
                TestRows.createRow(1L, "name2", 1L),
                TestRows.createRow(1L, null, 1L),
                TestRows.createRow(0L, "", 0L),
                TestRows.createRow(1L, "name1", 2L),
                TestRows.createRow(2L, "name2", 0L))) {
            List<List<Object>> rows = TestRows.createRows(12_000, index -> {
                long id = index % 4500;
                return index == exceptionIndex
                        ? exception
                        : TestRows.createRow(
                                id, id % 9 == 0 ? null : "name" + id % 50, id % 9 == 2 ? null : (Object) id);
            });
            TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);

            TestRows.assertSameRowsInAnyOrder(
                    host.runPlan(createSingleStep(host.addTable(types, rows), List.of(0, 1, 2), List.of(COUNT_ROWS))),
                    computeExpected(rows, List.of(0, 1, 2), List.of(COUNT_ROWS)));
        }
    }

    @Test
    void partitionsAgainWhenOnePartitionExceedsMemory() {
        int groupCount = 100_000;
        String padding = "x".repeat(300);
        TestHost host = new TestHost(TestHost.Mode.THREE_DRIVERS_SPILLING);
        host.memory.hardLimit = 8 << 20;
        PlanNode input = host.addTable(
                List.of(DataType.TEXT),
                TestRows.createRows(groupCount + groupCount / 2, index -> List.of(index % groupCount + padding)));
        PlanNode counts = createSingleStep(input, List.of(0), List.of(COUNT_ROWS));

        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(createSingleStep(counts, List.of(1), List.of(COUNT_ROWS))),
                List.of(List.of(1L, 50_000L), List.of(2L, 50_000L)));
    }

    @ParameterizedTest
    @EnumSource
    void computesHolisticAggregatesOfOneLargeGroup(TestHost.Mode mode) {
        TestHost host = new TestHost(mode);
        PlanNode input = host.addTable(
                List.of(DataType.BIGINT, DataType.DOUBLE),
                TestRows.createRows(100_000, index -> List.of(index * 7 % 50_000, 0.5)));
        List<AggregateCall> calls = List.of(
                new AggregateCall(
                        AggregateFunction.COUNT,
                        List.of(0),
                        List.of(DataType.BIGINT),
                        true,
                        AggregateCall.NO_FILTER,
                        List.of(),
                        DataType.BIGINT),
                new AggregateCall(
                        AggregateFunction.PERCENTILE_DISC,
                        List.of(0, 1),
                        input.getOutputTypes(),
                        false,
                        AggregateCall.NO_FILTER,
                        List.of(new SortKey(0, false, false)),
                        DataType.BIGINT));

        assertThat(host.runPlan(createSingleStep(input, List.of(1), calls)))
                .containsExactly(List.of(0.5, 50_000L, 24_999L));
        host.assertSpilledOnlyWithoutMemory();
    }

    /** Only one late value exceeds 64 bits, so most drivers never see a wide vector. */
    @ParameterizedTest
    @EnumSource
    void selectsAPercentileOfNumericsOfMixedWidths(TestHost.Mode mode) {
        BigDecimal greatest = new BigDecimal("1e25").setScale(2);
        List<DataType> types = List.of(TestRows.DECIMAL, DataType.DOUBLE);
        TestHost host = new TestHost(mode);
        PlanNode input = host.addTable(
                types,
                TestRows.createRows(
                        90_000, index -> List.of(index == 89_000 ? greatest : BigDecimal.valueOf(index, 2), 1.0)));
        AggregateCall call = new AggregateCall(
                AggregateFunction.PERCENTILE_DISC,
                List.of(0, 1),
                types,
                false,
                AggregateCall.NO_FILTER,
                List.of(new SortKey(0, false, false)),
                TestRows.DECIMAL);

        assertThat(host.runPlan(
                        new PlanNode.Aggregate(input, PlanNode.Aggregate.Step.SINGLE, List.of(), List.of(call))))
                .containsExactly(List.of(greatest));
    }

    @Test
    void emitsOneRowForDistinctAndPlainCallsOverNoRows() {
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        PlanNode table = host.addTable(List.of(DataType.BOOLEAN), List.of(List.of(false)));
        PlanNode input = new PlanNode.Filter(table, new Expression.ColumnReference(0, DataType.BOOLEAN));
        AggregateCall countDistinct = new AggregateCall(
                AggregateFunction.COUNT,
                List.of(0),
                List.of(DataType.BOOLEAN),
                true,
                AggregateCall.NO_FILTER,
                List.of(),
                DataType.BIGINT);

        assertThat(host.runPlan(createSingleStep(input, List.of(), List.of(countDistinct, COUNT_ROWS))))
                .containsExactly(List.of(0L, 0L));
    }

    @ParameterizedTest
    @EnumSource
    void countsDistinctStringsBeyondTheCache(TestHost.Mode mode) {
        TestHost host = new TestHost(mode);
        String longSuffix = "x".repeat(20_000);
        List<List<Object>> distinctRows = TestRows.createRows(
                120_000, index -> List.of(index % 2, index / 2 + (index % 30_000 < 2 ? longSuffix : "")));
        int copyCount = mode == TestHost.Mode.ONE_DRIVER ? 10 : 2; // Ten copies make the set compact itself.
        PlanNode input = host.addTable(
                List.of(DataType.BIGINT, DataType.TEXT),
                Collections.nCopies(copyCount, distinctRows).stream()
                        .flatMap(List::stream)
                        .toList());
        List<AggregateCall> calls = List.of(new AggregateCall(
                AggregateFunction.COUNT,
                List.of(1),
                List.of(DataType.TEXT),
                true,
                AggregateCall.NO_FILTER,
                List.of(),
                DataType.BIGINT));

        for (PlanNode plan :
                List.of(createSingleStep(input, List.of(0), calls), createTwoSteps(input, List.of(0), calls))) {
            assertThat(host.runPlan(plan)).containsExactlyInAnyOrder(List.of(0L, 60_000L), List.of(1L, 60_000L));
        }
    }

    @Test
    void keepsTheFormOfEachGroupsOwnKey() {
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        List<List<Object>> rows =
                List.of(List.of(1L, new BigDecimal("1.0"), 0.0), List.of(2L, new BigDecimal("1.00"), -0.0));
        PlanNode input = host.addTable(List.of(DataType.INTEGER, DataType.NUMERIC, DataType.DOUBLE), rows);

        assertThat(host.runPlan(createSingleStep(input, List.of(0, 1, 2), List.of())))
                .isEqualTo(rows);
    }

    static PlanNode createSingleStep(PlanNode input, List<Integer> keys, List<AggregateCall> calls) {
        return new PlanNode.Aggregate(input, PlanNode.Aggregate.Step.SINGLE, keys, calls);
    }

    static PlanNode createTwoSteps(PlanNode input, List<Integer> keys, List<AggregateCall> calls) {
        return new PlanNode.Aggregate(
                new PlanNode.Aggregate(input, PlanNode.Aggregate.Step.PARTIAL, keys, calls),
                PlanNode.Aggregate.Step.FINAL,
                IntStream.range(0, keys.size()).boxed().toList(),
                calls);
    }

    static List<List<Object>> computeExpected(List<List<Object>> rows, List<Integer> keys, List<AggregateCall> calls) {
        Map<List<Object>, List<List<Object>>> groups =
                keys.isEmpty() ? Map.of(List.of(), rows) : TestRows.groupRows(rows, keys);
        return groups.entrySet().stream()
                .map(group -> TestRows.concatenateRows(
                        group.getKey(),
                        Lists.transform(calls, call -> ReferenceAggregates.computeResult(call, group.getValue()))))
                .toList();
    }
}
