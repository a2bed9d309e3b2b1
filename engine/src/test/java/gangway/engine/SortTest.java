package gangway.engine;

import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.expression.Expression;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.node.PlanNode;
import gangway.plan.node.SortKey;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class SortTest {
    /** The rows exceed the largest buffer, so sorted runs are kept in memory. */
    @Test
    void mergesRunsInMemory() {
        int rowCount = 70_000;
        String payload = "x".repeat(4000);
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        PlanNode keys = host.addTable(
                List.of(DataType.BIGINT), TestRows.createRows(rowCount, index -> List.of(index * 7919 % rowCount)));
        Expression key = new Expression.ColumnReference(0, DataType.BIGINT);
        PlanNode wide = new PlanNode.Project(
                keys,
                List.of(
                        key,
                        FunctionRegistry.resolveFunction(
                                "concat", List.of(key, new Expression.Constant(payload, DataType.TEXT)))));

        List<List<Object>> actual = host.runPlan(
                new PlanNode.Project(new PlanNode.Sort(wide, List.of(new SortKey(0, false, false))), List.of(key)));

        TestRows.assertSameRows(actual, TestRows.createRows(rowCount, List::of));
        host.assertSpilledOnlyWithoutMemory();
    }

    static IntStream generateSeeds() {
        return IntStream.range(0, 80);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesAStableSortOnRandomInput(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER_SPILLING);
        List<List<Object>> rows = TestRows.drawRows(
                random,
                TestRows.TYPES,
                TestRows.drawElement(random, List.of(0, 1, 20, 500, 4000)),
                TestRows.drawElement(random, List.of(4, 40, 5000)));
        List<SortKey> keys = TestRows.drawSortKeys(random, 1 + random.nextInt(3), TestRows.TYPES.size());
        List<List<Object>> expected =
                rows.stream().sorted(TestRows.createComparator(keys)).toList();
        PlanNode input = host.addTable(TestRows.TYPES, rows);
        int rowLimit = TestRows.drawElement(random, List.of(1, 10, 700));

        TestRows.assertSameRows(host.runPlan(new PlanNode.Sort(input, keys)), expected);
        TestRows.assertSameRows(
                host.runPlan(new PlanNode.TopN(input, keys, rowLimit)),
                expected.stream().limit(rowLimit).toList());
    }

    /** This makes several runs in memory, and without memory more runs than one merge takes. */
    @ParameterizedTest
    @EnumSource
    void sortsALargeInput(TestHost.Mode mode) {
        int rowCount = 100_000;
        String padding = "x".repeat(300);
        TestHost host = new TestHost(mode);
        PlanNode input = host.addTable(
                List.of(DataType.BIGINT, DataType.TEXT),
                TestRows.createRows(rowCount, index -> List.of(index * 7919 % rowCount, index + padding)));
        PlanNode sort = new PlanNode.Sort(input, List.of(new SortKey(0, false, false)));

        TestRows.assertSameRows(
                host.runPlan(new PlanNode.Project(
                        new PlanNode.Limit(sort, 5, PlanNode.Limit.UNLIMITED),
                        List.of(new Expression.ColumnReference(0, DataType.BIGINT)))),
                TestRows.createRows(rowCount - 5, index -> List.of(index + 5)));
        host.assertSpilledOnlyWithoutMemory();
    }

    /** The strings leave their common prefix at every length, also beyond the depth at which the sort starts to compare. */
    @Test
    void sortsStringsWithLongCommonPrefixes() {
        Random random = new Random(1);
        List<List<Object>> rows = TestRows.createRows(
                5000,
                index -> List.of(
                        "m".repeat(random.nextInt(300)) + TestRows.drawElement(random, List.of("", "a", "é")), index));
        List<SortKey> keys = List.of(new SortKey(0, true, false), new SortKey(1, true, false));
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);
        PlanNode input = host.addTable(List.of(DataType.TEXT, DataType.BIGINT), rows);

        TestRows.assertSameRows(
                host.runPlan(new PlanNode.Sort(input, keys)),
                rows.stream().sorted(TestRows.createComparator(keys)).toList());
    }

    /** The limit is large enough that the first key alone cuts the rows, unless it has many ties or NULLs. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void cutsRowsByTheirFirstKey(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        int distinctCount = TestRows.drawElement(random, List.of(3, 40, 1_000_000));
        int nullPercent = TestRows.drawElement(random, List.of(0, 2, 97));
        boolean isNumeric = random.nextBoolean();
        List<List<Object>> rows = TestRows.createRows(20_000, index -> {
            // In ascending input, the first cut already has all the first rows of an ascending order.
            long value = seed % 4 == 0 ? index : random.nextLong(distinctCount) - distinctCount / 2L;
            BigDecimal number = index == 15_000 ? BigDecimal.TEN.pow(25).setScale(2) : BigDecimal.valueOf(value, 2);
            return TestRows.createRow(
                    random.nextInt(100) < nullPercent ? null : isNumeric ? number : (Object) value, index);
        });
        List<SortKey> keys = List.of(
                new SortKey(0, random.nextBoolean(), random.nextBoolean()),
                new SortKey(1, random.nextBoolean(), false));
        int rowLimit = 1024 + random.nextInt(2000);
        TestHost host = new TestHost(TestRows.drawElement(random, List.of(TestHost.Mode.values())));
        PlanNode input =
                host.addTable(List.of(isNumeric ? DataType.ofNumeric(30, 2) : DataType.BIGINT, DataType.BIGINT), rows);

        TestRows.assertSameRows(
                host.runPlan(new PlanNode.TopN(input, keys, rowLimit)),
                rows.stream()
                        .sorted(TestRows.createComparator(keys))
                        .limit(rowLimit)
                        .toList());
    }

    @Test
    void keepsTheFirstRowsOfAllDrivers() {
        TestHost host = new TestHost(TestHost.Mode.THREE_DRIVERS);
        PlanNode input = host.addTable(
                List.of(DataType.BIGINT), TestRows.createRows(50_000, index -> List.of(index * 7919 % 50_000)));

        TestRows.assertSameRows(
                host.runPlan(new PlanNode.TopN(input, List.of(new SortKey(0, true, false)), 2500)),
                TestRows.createRows(2500, index -> List.of(49_999 - index)));
    }
}
