package gangway.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.engine.context.BatchSource;
import gangway.engine.context.ScannedShards;
import gangway.engine.context.TaskContext;
import gangway.expression.Expression;
import gangway.plan.node.JoinKey;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import gangway.plan.node.WindowCall;
import gangway.plan.node.WindowFrame;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random trees over tables that their first column distributes. A host without shards is the reference. */
class ShardGroupsTest {
    private static final ImmutableList<DataType> TYPES =
            ImmutableList.of(DataType.BIGINT, DataType.BIGINT, DataType.BIGINT);
    private static final int SHARD_COUNT = 7;

    static IntStream generateSeeds() {
        return IntStream.range(0, 600);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void givesTheSameRowsAsWithoutShards(int seed) {
        TestHost.Mode mode = Iterables.get(Iterables.cycle(TestHost.Mode.values()), seed);
        TestHost sharded = new ShardedHost(mode);
        TestHost plain = new TestHost(mode);

        TestRows.assertSameRowsInAnyOrder(
                sharded.runPlan(drawTree(sharded, new Random(KeyHash.hashLong(seed)), 3)),
                plain.runPlan(drawTree(plain, new Random(KeyHash.hashLong(seed)), 3)));
    }

    @Test
    void holdsOnlyOneGroupsTableAndSkipsGroupsAfterLimit() {
        List<List<Object>> rows =
                TestRows.createRows(200_000, index -> TestRows.createRow(KeyHash.hashLong(index), index, index));
        TestHost sharded = new ShardedHost(TestHost.Mode.ONE_DRIVER);
        TestHost plain = new TestHost(TestHost.Mode.ONE_DRIVER);
        for (TestHost host : List.of(sharded, plain)) {
            PlanNode join = JoinTest.createJoin(
                    JoinType.INNER,
                    host.addTable(TYPES, rows),
                    host.addTable(TYPES, rows),
                    List.of(new JoinKey(0, 0, false)),
                    false);
            assertThat(host.runPlan(new PlanNode.Limit(join, 0, 5))).hasSize(5);
        }

        assertThat(sharded.memory.peakBytes).isLessThan(plain.memory.peakBytes / 2);
        assertThat(sharded.readRowCount.get()).isLessThan(rows.size() / 2);
    }

    /** Returns a tree with the output {@link #TYPES}. Its keys often, but not always, include the distribution key. */
    private static PlanNode drawTree(TestHost host, Random random, int depth) {
        if (depth == 0 || random.nextInt(5) == 0) {
            return host.addTable(
                    TYPES,
                    TestRows.createRows(
                            30, _ -> TestRows.createRow(drawValue(random), drawValue(random), drawValue(random))));
        }
        PlanNode input = drawTree(host, random, depth - 1);
        List<Integer> keys = List.of(drawColumn(random), 1 + random.nextInt(2)).subList(0, 1 + random.nextInt(2));
        PlanNode node = switch (random.nextInt(4)) {
            case 0 -> AggregationTest.createSingleStep(input, keys, List.of(AggregationTest.COUNT_ROWS));
            case 1 ->
                new PlanNode.Window(
                        input,
                        keys,
                        List.of(),
                        List.of(new WindowCall.Aggregated(AggregationTest.COUNT_ROWS, WindowFrame.DEFAULT)));
            default -> {
                JoinType type = TestRows.drawElement(random, List.of(JoinType.values()));
                boolean nullsEqual = type != JoinType.NULL_AWARE_MARK && random.nextBoolean();
                yield JoinTest.createJoin(
                        type,
                        input,
                        drawTree(host, random, depth - 1),
                        List.of(new JoinKey(drawColumn(random), drawColumn(random), nullsEqual)),
                        /* hasResidual= */ true);
            }
        };
        List<DataType> types = node.getOutputTypes();
        int lastColumn = types.size() - 1;
        Expression last = new Expression.ColumnReference(lastColumn, types.getLast());
        return new PlanNode.Project(
                node,
                List.of(
                        new Expression.ColumnReference(
                                lastColumn == 5 && random.nextBoolean() ? 3 : 0, DataType.BIGINT),
                        new Expression.ColumnReference(1, DataType.BIGINT),
                        last.type().equals(DataType.BIGINT)
                                ? last
                                : new Expression.Cast(
                                        new Expression.Cast(last, DataType.INTEGER, true), DataType.BIGINT, true)));
    }

    private static int drawColumn(Random random) {
        return random.nextInt(6) == 0 ? 1 : 0;
    }

    private static @Nullable Long drawValue(Random random) {
        return random.nextInt(10) == 0 ? null : random.nextLong(12);
    }

    private static final class ShardedHost extends TestHost {
        ShardedHost(Mode mode) {
            super(mode);
        }

        @Override
        public ScannedShards findShards(PlanNode.TableScan scan) {
            return new ScannedShards(IntStream.range(0, SHARD_COUNT).toArray(), SHARD_COUNT, List.of(0));
        }

        @Override
        public int chooseShardGroupCount(int shardCount) {
            return 4;
        }

        @Override
        public TaskContext selectShards(BitSet shards) {
            return new TestHost(Mode.ONE_DRIVER) {
                @Override
                public BatchSource openSource(PlanNode leaf) {
                    return ShardedHost.this.openScan(
                            (PlanNode.TableScan) leaf,
                            row -> shards.get(KeyHash.getPartition(KeyHash.hashValue(row.getFirst()), SHARD_COUNT)));
                }
            };
        }
    }
}
