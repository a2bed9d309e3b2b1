package gangway.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.Values;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.plan.node.JoinInequality;
import gangway.plan.node.JoinKey;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class JoinTest {
    private static final ImmutableList<DataType> PAIR_TYPES = ImmutableList.of(DataType.BIGINT, DataType.BIGINT);
    private static final ImmutableList<JoinKey> FIRST_COLUMNS = ImmutableList.of(new JoinKey(0, 0, false));

    static IntStream generateSeeds() {
        return IntStream.range(0, 400);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesNestedLoopsOnRandomInput(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        JoinType type = TestRows.drawElement(random, List.of(JoinType.values()));
        int keyCount = random.nextInt(3) + (type == JoinType.NULL_AWARE_MARK ? 1 : 0);
        List<DataType> types = new ArrayList<>();
        List<JoinKey> keys = new ArrayList<>();
        for (int index = 0; index < keyCount; index++) {
            types.add(random.nextBoolean() ? DataType.INTEGER : TestRows.drawElement(random, TestRows.TYPES));
            boolean isNullAware = type == JoinType.NULL_AWARE_MARK && index == keyCount - 1;
            keys.add(new JoinKey(index, index, !isNullAware && random.nextInt(4) == 0));
        }
        types.addAll(List.of(TestRows.drawElement(random, TestRows.TYPES), DataType.TEXT, DataType.INTEGER));
        int distinctCount = TestRows.drawElement(random, List.of(3, 20, 400));
        List<Integer> rowCounts = List.of(0, 1, 8, 40, keyCount == 0 ? 70 : 200);
        List<List<Object>> probe =
                TestRows.drawRows(random, types, TestRows.drawElement(random, rowCounts), distinctCount);
        List<List<Object>> build =
                TestRows.drawRows(random, types, TestRows.drawElement(random, rowCounts), distinctCount);
        TestHost host = new TestHost(random.nextBoolean() ? TestHost.Mode.ONE_DRIVER : TestHost.Mode.THREE_DRIVERS);
        PlanNode.Join join =
                createJoin(type, host.addTable(types, probe), host.addTable(types, build), keys, random.nextBoolean());

        TestRows.assertSameRowsInAnyOrder(host.runPlan(join), computeExpected(join, probe, build));
    }

    /** A residual under OR hides its inequalities, so that join tests every pair. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void givesTheSameRowsWithAndWithoutTheRangeIndex(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        DataType type = TestRows.drawElement(random, TestRows.TYPES);
        List<DataType> types = List.of(DataType.BOOLEAN, type, type);
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        JoinType joinType = TestRows.drawElement(random, List.of(JoinType.values()));
        PlanNode.Join join = createJoin(
                joinType,
                host.addTable(types, TestRows.drawRows(random, types, 12, 60)),
                host.addTable(types, TestRows.drawRows(random, types, 100 + random.nextInt(60), 60)),
                joinType == JoinType.NULL_AWARE_MARK || random.nextBoolean() ? FIRST_COLUMNS : List.of(),
                false);
        List<Expression> conjuncts = new ArrayList<>();
        for (int remainingCount = 1 + random.nextInt(3); remainingCount > 0; remainingCount--) {
            int leftColumn = 1 + random.nextInt(2) + types.size() * random.nextInt(2);
            Expression left = new Expression.ColumnReference(leftColumn, type);
            conjuncts.add(new JoinInequality(
                            new Expression.ColumnReference(
                                    1 + random.nextInt(2) + (leftColumn < types.size() ? types.size() : 0), type),
                            TestRows.drawElement(
                                    random,
                                    Stream.of(ComparisonOperator.values())
                                            .filter(ComparisonOperator::isInequality)
                                            .toList()),
                            left,
                            random.nextInt(3) == 0)
                    .toConjunct());
        }
        assertSameRowsAsWithoutSearch(host, join, Expressions.combineConjuncts(conjuncts));
    }

    /** Covers open ends, empty and overlapping periods, and the extreme values. A residual under OR is the reference. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void givesTheSameRowsWithAndWithoutThePeriodIndex(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        List<DataType> types = Collections.nCopies(3, DataType.BIGINT);
        List<Long> specialValues = Arrays.asList(null, null, Long.MIN_VALUE, Long.MAX_VALUE, 5L);
        // Each day of a short range has a cell in a grid, and a long range is searched.
        int periodCount = 2 + random.nextInt(40);
        int maxLength = TestRows.drawElement(random, List.of(3, 4, 6));
        List<List<Object>> periods = new ArrayList<>(TestRows.createRows(
                3 * periodCount,
                index -> TestRows.createRow(
                        index % 3,
                        index < 3 ? TestRows.drawElement(random, specialValues) : (Object) (index / 3 * 4),
                        index / 3 == periodCount - 1
                                ? TestRows.drawElement(random, specialValues)
                                : (Object) (index / 3 * 4 + random.nextInt(-1, maxLength + 1)))));
        periods.add(List.of(3L, 0L, random.nextBoolean() ? 9L : 1L << 40));
        Collections.shuffle(periods, random);
        List<List<Object>> points = new ArrayList<>(TestRows.createRows(
                60,
                index -> TestRows.createRow(
                        index % 4,
                        index % 5 == 0
                                ? TestRows.drawElement(random, specialValues)
                                : (Object) random.nextLong(-2, 4L * periodCount + 4),
                        index)));
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        PlanNode.Join join = createJoin(
                TestRows.drawElement(random, List.of(JoinType.values())),
                host.addTable(types, points),
                host.addTable(types, periods),
                FIRST_COLUMNS,
                false);
        IntFunction<Expression> columns = index -> new Expression.ColumnReference(index, DataType.BIGINT);
        Expression residual = new Expression.And(List.of(
                new JoinInequality(
                                columns.apply(1),
                                random.nextBoolean() ? ComparisonOperator.GREATER : ComparisonOperator.GREATER_OR_EQUAL,
                                columns.apply(4),
                                random.nextBoolean())
                        .toConjunct(),
                new JoinInequality(
                                columns.apply(1),
                                random.nextBoolean() ? ComparisonOperator.LESS : ComparisonOperator.LESS_OR_EQUAL,
                                columns.apply(5),
                                random.nextBoolean())
                        .toConjunct()));
        assertSameRowsAsWithoutSearch(host, join, residual);
    }

    /** The same join on long text, which a hash table indexes, is the reference. Some ids repeat, and some of those with another account. */
    @ParameterizedTest
    @EnumSource
    void givesTheSameRowsForSparseAndTextIds(JoinType type) {
        List<List<List<Object>>> results = new ArrayList<>();
        for (String prefix : List.of("", "order", "x".repeat(40))) {
            DataType idType = prefix.isEmpty() ? DataType.BIGINT : DataType.TEXT;
            LongFunction<Object> ids =
                    number -> idType.equals(DataType.TEXT) ? prefix + number : (Object) KeyHash.hashLong(number);
            List<DataType> types = List.of(idType, DataType.TEXT, DataType.BIGINT);
            TestHost host = new TestHost(TestHost.Mode.THREE_DRIVERS);
            PlanNode.Join join = createJoin(
                    type,
                    host.addTable(
                            types,
                            TestRows.createRows(
                                    9000,
                                    index -> TestRows.createRow(
                                            index % 50 == 0 ? null : ids.apply(2 * index),
                                            "account" + 2 * index % 6,
                                            index))),
                    host.addTable(
                            types,
                            TestRows.createRows(
                                    12_000,
                                    index -> TestRows.createRow(
                                            ids.apply(index % 11_004),
                                            index % 97 == 0 ? null : "account" + index % 6,
                                            index))),
                    List.of(new JoinKey(0, 0, false), new JoinKey(1, 1, false)),
                    false);
            List<Integer> outputColumns = join.outputColumns().stream()
                    .filter(column -> column != 0 && column != 3)
                    .toList();
            results.add(host.runPlan(
                    new PlanNode.Join(type, join.probe(), join.build(), join.keys(), null, outputColumns)));
        }
        assertThat(results.getFirst()).isNotEmpty();
        TestRows.assertSameRowsInAnyOrder(results.get(1), results.getLast());
        TestRows.assertSameRowsInAnyOrder(results.getFirst(), results.getLast());
    }

    /** Unique orders are grouped by their position in the join's table, and repeated ones by their columns. */
    @ParameterizedTest
    @EnumSource
    void groupsLinesByTheColumnsOfTheirOrder(TestHost.Mode mode) {
        int orderCount = 30_000;
        for (int copyCount = 1; copyCount <= 2; copyCount++) {
            TestHost host = new TestHost(mode);
            PlanNode lines = host.addTable(
                    PAIR_TYPES, TestRows.createRows(2 * orderCount + 50, index -> List.of(index / 2, index)));
            PlanNode orders = host.addTable(
                    List.of(DataType.BIGINT, DataType.TEXT),
                    TestRows.createRows(
                            copyCount * orderCount, index -> List.of(index % orderCount, "customer" + index % 1000)));
            PlanNode join = new PlanNode.Join(JoinType.INNER, lines, orders, FIRST_COLUMNS, null, List.of(3, 0));
            long lineCount = 2L * copyCount;
            TestRows.assertSameRowsInAnyOrder(
                    host.runPlan(
                            AggregationTest.createSingleStep(join, List.of(0, 1), List.of(AggregationTest.COUNT_ROWS))),
                    TestRows.createRows(orderCount, index -> List.of("customer" + index % 1000, index, lineCount)));
        }
    }

    @ParameterizedTest
    @EnumSource
    void mergesTheStatesOfLinesByTheColumnsOfTheirOrder(TestHost.Mode mode) {
        int orderCount = 30_000;
        for (int copyCount = 1; copyCount <= 2; copyCount++) {
            TestHost host = new TestHost(mode);
            PlanNode states = host.addTable(
                    PAIR_TYPES, TestRows.createRows(2 * orderCount + 50, index -> List.of(index / 2, index)));
            PlanNode orders = host.addTable(
                    List.of(DataType.BIGINT, DataType.TEXT),
                    TestRows.createRows(
                            copyCount * orderCount, index -> List.of(index % orderCount, "customer" + index % 1000)));
            PlanNode join = new PlanNode.Join(JoinType.INNER, states, orders, FIRST_COLUMNS, null, List.of(3, 0, 1));
            long factor = copyCount;
            TestRows.assertSameRowsInAnyOrder(
                    host.runPlan(new PlanNode.Aggregate(
                            join, PlanNode.Aggregate.Step.FINAL, List.of(0, 1), List.of(AggregationTest.COUNT_ROWS))),
                    TestRows.createRows(
                            orderCount, index -> List.of("customer" + index % 1000, index, factor * (4 * index + 1))));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsProbeKeysThatComeInRuns(boolean isText) {
        LongFunction<Object> keys = number -> isText ? "account" + number : (Object) KeyHash.hashLong(number);
        List<DataType> types = List.of(isText ? DataType.TEXT : DataType.BIGINT, DataType.BIGINT);
        TestHost host = new TestHost(TestHost.Mode.THREE_DRIVERS);
        PlanNode probe =
                host.addTable(types, TestRows.createRows(70_000, index -> List.of(keys.apply(index / 7), index)));
        PlanNode build = host.addTable(types, TestRows.createRows(9000, index -> List.of(keys.apply(index), index)));

        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(new PlanNode.Join(JoinType.INNER, probe, build, FIRST_COLUMNS, null, List.of(1, 3))),
                TestRows.createRows(63_000, index -> List.of(index, index / 7)));
    }

    /** Unique invoices index the accumulators. The last third have no payment, and some payments have no invoice. */
    @ParameterizedTest
    @EnumSource
    void joinsInvoicesWithTheCountOfTheirPayments(TestHost.Mode mode) {
        int invoiceCount = 30_000;
        for (JoinType type : List.of(JoinType.INNER, JoinType.RIGHT)) {
            for (int repeatedCount = 0; repeatedCount <= 1; repeatedCount++) {
                TestHost host = new TestHost(mode);
                PlanNode payments = host.addTable(
                        PAIR_TYPES,
                        TestRows.createRows(
                                40_100, index -> TestRows.createRow(index, index < 9 ? null : index / 2 - 50)));
                List<List<Object>> invoices = TestRows.createRows(
                        invoiceCount + repeatedCount, index -> List.of(index % invoiceCount, "customer" + index));
                PlanNode join = new PlanNode.Join(
                        type,
                        AggregationTest.createSingleStep(payments, List.of(1), List.of(AggregationTest.COUNT_ROWS)),
                        host.addTable(List.of(DataType.BIGINT, DataType.TEXT), invoices),
                        FIRST_COLUMNS,
                        null,
                        List.of(1, 3));

                TestRows.assertSameRowsInAnyOrder(
                        host.runPlan(join),
                        invoices.stream()
                                .map(invoice -> TestRows.createRow(
                                        (Long) invoice.getFirst() < 20_000 ? (Object) 2L : null, invoice.getLast()))
                                .filter(row -> type == JoinType.RIGHT || row.getFirst() != null)
                                .toList());
            }
        }
    }

    /** The probe rows repeat a few combinations at first, and then have so many that the cache of matches is abandoned. */
    @ParameterizedTest
    @EnumSource
    void matchesNestedLoopsWhenProbeRowsRepeatTheirValues(JoinType type) {
        List<List<Object>> probe = TestRows.createRows(
                30_000,
                index -> TestRows.createRow(
                        index % 7 == 0 ? null : index % 4, index < 4500 || index % 50 == 0 ? index % 29 : index));
        List<List<Object>> build = TestRows.createRows(27, index -> List.of(index % 3, index));
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        PlanNode.Join join = createJoin(
                type, host.addTable(PAIR_TYPES, probe), host.addTable(PAIR_TYPES, build), FIRST_COLUMNS, true);

        TestRows.assertSameRowsInAnyOrder(host.runPlan(join), computeExpected(join, probe, build));
    }

    /** NULL is a wildcard. The last column gets too many values for its bitmaps. A residual under OR is the reference. */
    @ParameterizedTest
    @EnumSource
    void givesTheSameRowsWithAndWithoutTheBitmapsOfRules(JoinType type) {
        List<DataType> types = List.of(DataType.BIGINT, DataType.TEXT, DataType.BIGINT);
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        PlanNode.Join join = createJoin(
                type,
                host.addTable(
                        types,
                        TestRows.createRows(
                                20_000,
                                index -> TestRows.createRow(
                                        index % 3,
                                        index % 11 == 0 ? null : "entity" + index % 47,
                                        index < 8000 ? index % 101 : index))),
                host.addTable(
                        types,
                        TestRows.createRows(
                                150,
                                index -> TestRows.createRow(
                                        index % 2,
                                        index % 5 == 0 ? null : "entity" + index % 43,
                                        index % 35 == 1 ? null : index % 89))),
                FIRST_COLUMNS,
                false);
        List<Expression> conjuncts = new ArrayList<>();
        for (int column = 1; column < types.size(); column++) {
            Expression pattern = new Expression.ColumnReference(types.size() + column, types.get(column));
            conjuncts.add(new Expression.Or(List.of(
                    new Expression.IsNull(pattern),
                    new Expression.Comparison(
                            ComparisonOperator.EQUAL,
                            pattern,
                            new Expression.ColumnReference(column, pattern.type())))));
        }
        assertSameRowsAsWithoutSearch(host, join, new Expression.And(conjuncts));
    }

    /** Most build rows have one key, so that their partition is joined in several chunks. */
    @ParameterizedTest
    @EnumSource
    void givesTheSameRowsWhenASkewedBuildSideSpills(JoinType type) {
        List<List<Object>> build = TestRows.createRows(50_000, index -> {
            long rareKey = index % 100 == 0 ? index << 24 : index;
            return TestRows.createRow(index == 49_000 ? null : (Object) (index % 10 == 0 ? rareKey : 7), index);
        });
        List<List<Object>> probe = TestRows.createRows(
                3000, index -> TestRows.createRow(index == 5 ? null : (Object) index, index * 7001 % 60_000));
        for (boolean hasResidual : new boolean[] {false, true}) {
            List<List<List<Object>>> results = new ArrayList<>();
            for (TestHost.Mode mode : List.of(TestHost.Mode.THREE_DRIVERS_SPILLING, TestHost.Mode.ONE_DRIVER)) {
                TestHost host = new TestHost(mode);
                results.add(host.runPlan(createJoin(
                        type,
                        host.addTable(PAIR_TYPES, probe),
                        host.addTable(PAIR_TYPES, build),
                        FIRST_COLUMNS,
                        hasResidual)));
                host.assertSpilledOnlyWithoutMemory();
            }
            TestRows.assertSameRowsInAnyOrder(results.getFirst(), results.getLast());
        }
    }

    @Test
    void partitionsAgainWhenOnePartitionExceedsMemory() {
        TestHost host = new TestHost(TestHost.Mode.THREE_DRIVERS_SPILLING);
        host.memory.hardLimit = 8 << 20;
        PlanNode numbers = host.addTable(List.of(DataType.BIGINT), TestRows.createRows(2600, List::of));
        PlanNode build = createJoin(JoinType.INNER, numbers, numbers, List.of(), false);
        PlanNode probe = host.addTable(PAIR_TYPES, TestRows.createRows(3000, index -> List.of(index, index / 2)));
        List<JoinKey> keys = List.of(new JoinKey(0, 0, false), new JoinKey(1, 1, false));

        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(createJoin(JoinType.INNER, probe, build, keys, false)),
                TestRows.createRows(2600, index -> List.of(index, index / 2, index, index / 2)));
    }

    /** A key word holds the length in one byte. */
    @Test
    void distinguishesLongProbeStringsFromTheirPrefixes() {
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        List<DataType> types = List.of(DataType.TEXT);
        PlanNode probe =
                host.addTable(types, TestRows.createRows(600, index -> List.of("key1001" + "1".repeat((int) index))));
        PlanNode build = host.addTable(types, TestRows.createRows(100, index -> List.of("key" + (1000 + index))));

        assertThat(host.runPlan(createJoin(JoinType.ANTI, probe, build, FIRST_COLUMNS, false)))
                .hasSize(599);
    }

    @ParameterizedTest
    @EnumSource
    void matchesNestedLoopsOnRepeatedText(JoinType type) {
        List<DataType> types = List.of(DataType.BIGINT, DataType.TEXT);
        List<List<Object>> probe = TestRows.createRows(
                5000, index -> TestRows.createRow(index % 4, index % 7 == 0 ? null : "a" + index % 29));
        List<List<Object>> build = TestRows.createRows(27, index -> List.of(index % 3, "a" + index));
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        PlanNode.Join join =
                createJoin(type, host.addTable(types, probe), host.addTable(types, build), FIRST_COLUMNS, true);

        TestRows.assertSameRowsInAnyOrder(host.runPlan(join), computeExpected(join, probe, build));
    }

    /**
     * Late probe amounts exceed 64 bits, and equal a build amount in their lower word. The row count decides whether the build side arrives
     * as longs alone, so several are tried.
     */
    @ParameterizedTest
    @EnumSource
    void matchesNestedLoopsOnAmounts(JoinType type) {
        List<DataType> types = List.of(DataType.BIGINT, TestRows.DECIMAL);
        BigDecimal wordRange = new BigDecimal(BigInteger.ONE.shiftLeft(Long.SIZE), 2);
        List<List<Object>> probe = TestRows.createRows(400, index -> {
            BigDecimal amount = BigDecimal.valueOf(index == 200 ? Long.MIN_VALUE : 977 * (index % 90 - 30), 2);
            return TestRows.createRow(
                    index % 4, index % 7 == 0 ? null : index > 300 && index % 3 == 0 ? amount.add(wordRange) : amount);
        });
        JoinKey amountKey = new JoinKey(1, 1, false);
        for (int rowCount = 64; rowCount < 96; rowCount++) {
            long firstAmount = rowCount % 2 == 0 ? 5 : Long.MIN_VALUE;
            List<List<Object>> build = TestRows.createRows(
                    rowCount,
                    index -> List.of(index % 3, BigDecimal.valueOf(index == 0 ? firstAmount : 977 * (index - 30), 2)));
            for (List<JoinKey> keys : List.of(List.of(FIRST_COLUMNS.getFirst(), amountKey), List.of(amountKey))) {
                TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
                PlanNode.Join join =
                        createJoin(type, host.addTable(types, probe), host.addTable(types, build), keys, false);

                TestRows.assertSameRowsInAnyOrder(host.runPlan(join), computeExpected(join, probe, build));
            }
        }
    }

    /** The payload's range grows in both directions through every packed width, and late numerics exceed 64 bits. */
    @ParameterizedTest
    @EnumSource
    void restoresPackedBuildColumns(TestHost.Mode mode) {
        int rowCount = 64_000;
        List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT, DataType.ofNumeric(38, 0), DataType.TEXT);
        List<List<Object>> rows = TestRows.createRows(
                rowCount,
                index -> TestRows.createRow(
                        index,
                        index < 3000 || index % 7 == 0
                                ? null
                                : (Object) (KeyHash.hashLong(index) >> (63 - index / 1000)),
                        BigDecimal.valueOf(index).pow(index == 60_000 ? 6 : 1),
                        "name" + index % 11));
        TestHost host = new TestHost(mode);
        PlanNode probe = host.addTable(List.of(DataType.BIGINT), TestRows.createRows(rowCount, List::of));
        PlanNode join = new PlanNode.Join(
                JoinType.INNER, probe, host.addTable(types, rows), FIRST_COLUMNS, null, List.of(0, 2, 3, 4));

        TestRows.assertSameRowsInAnyOrder(host.runPlan(join), rows);
    }

    /** The build side is a cross product of 2 * 363 * 363 rows with two hashed keys. A spilled join is the reference. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NULL_AWARE_MARK")
    void givesTheSameRowsForALargeCompositeKey(JoinType type) {
        List<List<List<Object>>> results = new ArrayList<>();
        for (TestHost.Mode mode : List.of(TestHost.Mode.THREE_DRIVERS, TestHost.Mode.THREE_DRIVERS_SPILLING)) {
            TestHost host = new TestHost(mode);
            PlanNode left =
                    host.addTable(List.of(DataType.BIGINT), TestRows.createRows(726, index -> List.of(index / 2)));
            PlanNode right = host.addTable(
                    List.of(DataType.BIGINT),
                    TestRows.createRows(363, index -> TestRows.createRow(index == 0 ? null : index)));
            PlanNode probe = host.addTable(
                    PAIR_TYPES,
                    TestRows.createRows(
                            5000, index -> TestRows.createRow(index % 400, index % 37 == 0 ? null : index % 371)));
            PlanNode join = createJoin(
                    type,
                    probe,
                    createJoin(JoinType.INNER, left, right, List.of(), false),
                    List.of(new JoinKey(0, 0, false), new JoinKey(1, 1, true)),
                    false);
            int lastColumn = join.getOutputTypes().size() - 1;
            results.add(host.runPlan(
                    AggregationTest.createSingleStep(join, List.of(lastColumn), List.of(AggregationTest.COUNT_ROWS))));
            host.assertSpilledOnlyWithoutMemory();
        }

        assertThat(results.getFirst()).isNotEmpty();
        TestRows.assertSameRowsInAnyOrder(results.getFirst(), results.getLast());
    }

    @Test
    void buildsATableOfDenseKeysInFortyBytesPerRow() {
        int rowCount = 100_000;
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        host.memory.softLimit = 40L * rowCount;
        PlanNode table = host.addTable(PAIR_TYPES, TestRows.createRows(rowCount, index -> List.of(index, index % 7)));

        assertThat(host.runPlan(createJoin(JoinType.INNER, table, table, FIRST_COLUMNS, false)))
                .hasSize(rowCount);
        assertThat(host.spilledBytes).isZero();
    }

    @Test
    void findsRareMatchesInALargeTableOfSparseKeys() {
        TestHost host = new TestHost(TestHost.Mode.THREE_DRIVERS);
        PlanNode build = host.addTable(
                List.of(DataType.BIGINT), TestRows.createRows(70_000, index -> List.of(KeyHash.hashLong(10 * index))));
        PlanNode probe = host.addTable(
                List.of(DataType.BIGINT), TestRows.createRows(50_000, index -> List.of(KeyHash.hashLong(index))));

        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(createJoin(JoinType.SEMI, probe, build, FIRST_COLUMNS, false)),
                TestRows.createRows(5000, index -> List.of(KeyHash.hashLong(10 * index))));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 500})
    void readsOnlyTheProbeRowsInTheDomainOfTheBuildKeys(int buildRowCount) {
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        PlanNode probe = host.addTable(PAIR_TYPES, TestRows.createRows(5000, index -> List.of(index, 0L)));
        PlanNode build =
                host.addTable(PAIR_TYPES, TestRows.createRows(buildRowCount, index -> List.of(7 * index + 100, 1L)));
        PlanNode groupedProbe = AggregationTest.createSingleStep(probe, List.of(0, 1), List.of());

        assertThat(host.runPlan(createJoin(JoinType.INNER, groupedProbe, build, FIRST_COLUMNS, false)))
                .hasSize(buildRowCount);
        assertThat(host.readRowCount).hasValue(2L * buildRowCount);
    }

    @ParameterizedTest
    @EnumSource
    void keepsTheResultWhenARuntimeFilterPassesThroughAJoin(JoinType lowerType) {
        Random random = new Random(1);
        List<DataType> types = List.of(DataType.INTEGER, DataType.INTEGER);
        List<List<Object>> probe = TestRows.drawRows(random, types, 40, 30);
        List<List<Object>> build = TestRows.drawRows(random, types, 40, 30);
        List<List<Object>> upperBuild = TestRows.drawRows(random, types, 15, 30);
        TestHost host = new TestHost(TestHost.Mode.THREE_DRIVERS);
        PlanNode.Join lower =
                createJoin(lowerType, host.addTable(types, probe), host.addTable(types, build), FIRST_COLUMNS, false);
        for (int column = 0; column < lower.outputColumns().size() - (lowerType.hasMark() ? 1 : 0); column++) {
            PlanNode.Join upper = createJoin(
                    JoinType.RIGHT,
                    lower,
                    host.addTable(types, upperBuild),
                    List.of(new JoinKey(column, 0, false)),
                    false);

            TestRows.assertSameRowsInAnyOrder(
                    host.runPlan(upper), computeExpected(upper, computeExpected(lower, probe, build), upperBuild));
        }
    }

    static void assertSameRowsAsWithoutSearch(TestHost host, PlanNode.Join join, Expression residual) {
        Function<Expression, List<List<Object>>> runJoin = condition -> host.runPlan(new PlanNode.Join(
                join.type(), join.probe(), join.build(), join.keys(), condition, join.outputColumns()));

        TestRows.assertSameRowsInAnyOrder(
                runJoin.apply(residual), runJoin.apply(new Expression.Or(List.of(residual, residual))));
    }

    /** The residual, if any, is that the probe row's last column is less than the build row's. */
    static PlanNode.Join createJoin(
            JoinType type, PlanNode probe, PlanNode build, List<JoinKey> keys, boolean hasResidual) {
        int probeWidth = probe.getOutputTypes().size();
        int width = probeWidth + build.getOutputTypes().size();
        IntStream outputColumns = switch (type) {
            case INNER, LEFT, RIGHT, FULL -> IntStream.range(0, width);
            case SEMI, ANTI -> IntStream.range(0, probeWidth);
            case RIGHT_SEMI, RIGHT_ANTI -> IntStream.range(probeWidth, width);
            case MARK, NULL_AWARE_MARK -> IntStream.concat(IntStream.range(0, probeWidth), IntStream.of(width));
        };
        DataType lastType = build.getOutputTypes().getLast();
        Expression residual = new Expression.Comparison(
                ComparisonOperator.LESS,
                new Expression.ColumnReference(probeWidth - 1, lastType),
                new Expression.ColumnReference(width - 1, lastType));
        return new PlanNode.Join(
                type,
                probe,
                build,
                keys,
                hasResidual ? residual : null,
                outputColumns.boxed().toList());
    }

    private static List<List<Object>> computeExpected(
            PlanNode.Join join, List<List<Object>> probe, List<List<Object>> build) {
        JoinType type = join.type();
        List<Object> probePadding =
                Collections.nCopies(join.probe().getOutputTypes().size(), null);
        List<Object> buildPadding =
                Collections.nCopies(join.build().getOutputTypes().size(), null);
        List<List<Object>> rows = new ArrayList<>();
        for (List<Object> probeRow : probe) {
            List<List<Object>> matches = build.stream()
                    .filter(buildRow -> isMatch(join, join.keys(), probeRow, buildRow))
                    .toList();
            if (List.of(JoinType.INNER, JoinType.LEFT, JoinType.RIGHT, JoinType.FULL)
                    .contains(type)) {
                matches.forEach(buildRow -> rows.add(TestRows.concatenateRows(probeRow, buildRow)));
            }
            if (type.hasMark() || (matches.isEmpty() ? type.emitsUnmatchedProbeRows() : type == JoinType.SEMI)) {
                boolean isUnknown = type == JoinType.NULL_AWARE_MARK
                        && matches.isEmpty()
                        && build.stream().anyMatch(buildRow -> isUnknown(join, probeRow, buildRow));
                rows.add(TestRows.concatenateRows(probeRow, buildPadding));
                rows.getLast().add(isUnknown ? null : (Object) !matches.isEmpty());
            }
        }
        for (List<Object> buildRow : build) {
            boolean isMatched = probe.stream().anyMatch(probeRow -> isMatch(join, join.keys(), probeRow, buildRow));
            if (isMatched ? type == JoinType.RIGHT_SEMI : type.emitsUnmatchedBuildRows()) {
                rows.add(TestRows.concatenateRows(probePadding, buildRow));
            }
        }
        return rows.stream()
                .map(row -> join.outputColumns().stream().map(row::get).toList())
                .toList();
    }

    private static boolean isUnknown(PlanNode.Join join, List<Object> probeRow, List<Object> buildRow) {
        JoinKey lastKey = join.keys().getLast();
        return (probeRow.get(lastKey.probeColumn()) == null || buildRow.get(lastKey.buildColumn()) == null)
                && isMatch(join, join.keys().subList(0, join.keys().size() - 1), probeRow, buildRow);
    }

    private static boolean isMatch(
            PlanNode.Join join, List<JoinKey> keys, List<Object> probeRow, List<Object> buildRow) {
        for (JoinKey key : keys) {
            Object value = probeRow.get(key.probeColumn());
            if ((value == null && !key.nullsEqual())
                    || Values.compareValues(value, buildRow.get(key.buildColumn())) != 0) {
                return false;
            }
        }
        return join.residual() == null
                || (buildRow.getLast() != null && Values.compareValues(probeRow.getLast(), buildRow.getLast()) < 0);
    }
}
