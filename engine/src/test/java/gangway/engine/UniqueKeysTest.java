package gangway.engine;

import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.engine.vector.Columns;
import gangway.expression.AggregateFunction;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.PlanNode;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Aggregations whose keys or distinct values rarely repeat, so that a filter of their hashes replaces most lookups. */
class UniqueKeysTest {
    private static final int ROW_COUNT = 90_000;

    static IntStream generateSeeds() {
        return IntStream.range(0, 12);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesReferenceForNearlyUniqueKeys(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        List<DataType> types = Columns.concatenateTypes(TestRows.TYPES, List.of(DataType.TEXT, DataType.BIGINT));
        List<List<Object>> values = TestRows.drawRows(random, TestRows.TYPES, 999, 3);
        List<List<Object>> rows = TestRows.createRows(ROW_COUNT, index -> {
            long key = drawKey(random, index, seed);
            return TestRows.concatenateRows(
                    TestRows.drawElement(random, values),
                    TestRows.createRow(key % 9973 == 0 ? null : formatName(key), KeyHash.hashLong(key)));
        });
        List<Integer> keys = List.of(types.size() - 1 - seed % 2, random.nextInt(TestRows.TYPES.size()))
                .subList(0, 1 + random.nextInt(2));
        List<AggregateCall> calls = Stream.generate(() -> ReferenceAggregates.drawCall(random))
                .filter(AggregateCall::isDecomposable)
                .limit(3)
                .toList();
        TestHost host = createHost(seed);
        PlanNode input = host.addTable(types, rows);

        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(
                        random.nextBoolean()
                                ? AggregationTest.createSingleStep(input, keys, calls)
                                : AggregationTest.createTwoSteps(input, keys, calls)),
                AggregationTest.computeExpected(rows, keys, calls));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesReferenceForNearlyUniqueDistinctStrings(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        List<List<Object>> rows = TestRows.createRows(ROW_COUNT, index -> {
            long key = drawKey(random, index, seed);
            return TestRows.createRow((key + random.nextInt(2)) % 5, key % 9973 == 0 ? null : formatName(key));
        });
        List<AggregateCall> calls = Stream.of(AggregateFunction.COUNT, AggregateFunction.MAX)
                .limit(1 + seed % 2)
                .map(function -> new AggregateCall(
                        function,
                        List.of(1),
                        List.of(DataType.TEXT),
                        true,
                        AggregateCall.NO_FILTER,
                        List.of(),
                        function == AggregateFunction.COUNT ? DataType.BIGINT : DataType.TEXT))
                .toList();
        TestHost host = createHost(seed);
        PlanNode input = host.addTable(List.of(DataType.BIGINT, DataType.TEXT), rows);

        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(AggregationTest.createSingleStep(input, List.of(0), calls)),
                AggregationTest.computeExpected(rows, List.of(0), calls));
    }

    /** With the last third of the seeds, memory is refused while rows are held back. */
    private static TestHost createHost(int seed) {
        TestHost host = new TestHost(seed / 2 % 2 == 0 ? TestHost.Mode.ONE_DRIVER : TestHost.Mode.THREE_DRIVERS);
        host.memory.softLimit = seed < 8 ? Long.MAX_VALUE : 3 << 20;
        return host;
    }

    /** With every third seed, the second half of the rows repeats a few keys, which ends the filtering. */
    private static long drawKey(Random random, long index, int seed) {
        return seed % 3 == 0 && index > ROW_COUNT / 2 ? random.nextInt(2000) : random.nextInt(8 * ROW_COUNT);
    }

    private static String formatName(long key) {
        return key % 9001 == 0 ? "" : "é".repeat(key % 100 == 0 ? (int) (key % 151) : 3) + key;
    }
}
