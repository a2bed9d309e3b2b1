package gangway.engine;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.plan.node.JoinKey;
import gangway.plan.node.JoinType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Joins on keys that follow the order of the input. The same rows in a random order, which a hash table indexes, are the reference. */
class OrderedJoinTest {
    private static final ImmutableList<DataType> TYPES =
            ImmutableList.of(DataType.BIGINT, DataType.TEXT, DataType.BIGINT, DataType.BIGINT);

    static IntStream generateSeeds() {
        return IntStream.range(0, 50);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void givesTheSameRowsForOrderedAndShuffledInput(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        JoinType type = Iterables.get(Iterables.cycle(JoinType.values()), seed);
        int rowCount = seed % 7 == 0 ? 70_000 : 9000 + random.nextInt(9000);
        // The last step spreads the keys over nearly all 64 bits.
        long step = TestRows.drawElement(random, List.of(1000L, 1L << 22, Long.MAX_VALUE / rowCount * 2));
        int neighborPercent = TestRows.drawElement(random, List.of(0, 5, 40));
        List<List<Object>> build = drawRows(random, rowCount, step, neighborPercent);
        List<List<Object>> probe = drawRows(random, 2000, step * (rowCount / 2000), neighborPercent);
        for (int index = 0; index < 3000; index++) {
            List<Object> row = TestRows.drawElement(random, build);
            probe.add(TestRows.createRow(
                    index % 100 == 0 ? null : (Object) ((Long) row.get(0) + (index % 7 == 0 ? 1 : 0)),
                    index % 11 == 0 ? "other" : row.get(1),
                    index % 13 == 0 ? -1L : row.get(2),
                    (long) index));
        }
        probe.add(TestRows.createRow(Long.MIN_VALUE, "a0", 0L, 0L));
        probe.add(TestRows.createRow(Long.MAX_VALUE, "a0", 0L, 0L));
        List<JoinKey> keys =
                TestRows.drawElement(random, List.of(List.of(0), List.of(1, 0), List.of(2, 0), List.of(0, 2, 1)))
                        .stream()
                        .map(column -> new JoinKey(column, column, false))
                        .toList();
        boolean hasResidual = random.nextInt(4) == 0 && type != JoinType.NULL_AWARE_MARK;
        TestHost host = new TestHost(random.nextBoolean() ? TestHost.Mode.ONE_DRIVER : TestHost.Mode.THREE_DRIVERS);
        List<List<Object>> shuffled = new ArrayList<>(build);
        Collections.shuffle(shuffled, random);

        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(JoinTest.createJoin(
                        type, host.addTable(TYPES, probe), host.addTable(TYPES, build), keys, hasResidual)),
                host.runPlan(JoinTest.createJoin(
                        type, host.addTable(TYPES, probe), host.addTable(TYPES, shuffled), keys, hasResidual)));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void findsEvenlySpacedKeysAndNoValueBetweenThem(int seed) {
        Random random = new Random(KeyHash.hashLong(seed));
        int slotCount = 200 + random.nextInt(5000);
        long step = TestRows.drawElement(random, List.of(999L, 4096L, 60_000_000L, Long.MAX_VALUE / slotCount));
        long base = random.nextLong(step) - step * (slotCount / 2);
        List<List<Object>> build = new ArrayList<>();
        for (long index = 0; index < slotCount; index++) {
            // One seed in three has a key between the steps, which the sample misses.
            long key = base + step * random.nextInt(slotCount) + (seed % 3 == 0 && index == 2 ? 1 : 0);
            build.add(TestRows.createRow(key, "a", 0L, index));
        }
        List<List<Object>> probe = TestRows.createRows(
                6000,
                index -> TestRows.createRow(
                        index % 3 == 0
                                ? (Long) TestRows.drawElement(random, build).getFirst()
                                : base
                                        + step * random.nextInt(-9, slotCount + 9)
                                        + (index % 3 == 1 ? 0 : 1L << random.nextInt(64)),
                        "b",
                        0L,
                        index));
        Map<List<Object>, List<List<Object>>> buildRowsByKey = TestRows.groupRows(build, List.of(0));
        List<List<Object>> expected = new ArrayList<>();
        for (List<Object> row : probe) {
            buildRowsByKey
                    .getOrDefault(row.subList(0, 1), List.of())
                    .forEach(match -> expected.add(TestRows.concatenateRows(row, match)));
        }
        TestHost host = new TestHost(TestHost.Mode.ONE_DRIVER);

        TestRows.assertSameRowsInAnyOrder(
                host.runPlan(JoinTest.createJoin(
                        JoinType.INNER,
                        host.addTable(TYPES, probe),
                        host.addTable(TYPES, build),
                        List.of(new JoinKey(0, 0, false)),
                        false)),
                expected);
    }

    /** In {@code neighborPercent} of the rows the id equals that of the previous row, or differs from it by 1. */
    private static List<List<Object>> drawRows(Random random, int rowCount, long step, int neighborPercent) {
        List<List<Object>> rows = new ArrayList<>();
        long id = 0;
        for (long index = 0; index < rowCount; index++) {
            id = index > 0 && random.nextInt(100) < neighborPercent
                    ? id + random.nextInt(2)
                    : (index - rowCount / 2) * step + random.nextLong(Math.abs(step) / 4);
            rows.add(TestRows.createRow(
                    id, random.nextInt(50) == 0 ? null : "a" + random.nextInt(2), index / 500, index));
        }
        return rows;
    }
}
