package gangway.engine.operator;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.pipeline.Operator;
import gangway.plan.node.PlanNode;
import gangway.plan.node.ShardRule;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class AssignShardOperatorTest {
    private static final int SHARD_COUNT = 183;

    private final long[] rowCountsByShard = new long[SHARD_COUNT];

    @Test
    void fillsAllShardsFromManyShortInputs() {
        runDrivers(432, 27, Batch.MAX_ROW_COUNT, Batch.MAX_ROW_COUNT);

        long meanRowCount = Arrays.stream(rowCountsByShard).sum() / SHARD_COUNT;
        assertThat(Arrays.stream(rowCountsByShard).boxed()).allMatch(count -> count > 0 && count < 2 * meanRowCount);
    }

    @Test
    void keepsSmallResultInFirstShard() {
        runDrivers(432, 3, 20, Batch.MAX_ROW_COUNT);

        assertThat(rowCountsByShard[0]).isEqualTo(432 * 3 * 20);
    }

    @Test
    void fillsShardsOfClientStreamInOrder() {
        runDrivers(1, 10, 1000, 4000);

        assertThat(rowCountsByShard).startsWith(4000, 4000, 2000, 0);
    }

    private void runDrivers(int driverCount, int batchCount, int batchRowCount, int runRowCount) {
        PlanNode.AssignShard node = new PlanNode.AssignShard(
                new PlanNode.ClientInput(List.of(DataType.BIGINT)),
                new ShardRule.RoundRobin(IntStream.range(0, SHARD_COUNT).boxed().toList(), runRowCount));
        Operator counter = new Operator() {
            @Override
            public void processBatch(Batch batch) {
                Arrays.stream(((LongVector) batch.getColumn(1)).values(), 0, batch.rowCount())
                        .forEach(shard -> rowCountsByShard[(int) shard]++);
            }

            @Override
            public void finish() {}
        };
        Batch batch = new Batch(batchRowCount, new Vector[] {new LongVector(new long[batchRowCount], null)});
        for (int driverIndex = 0; driverIndex < driverCount; driverIndex++) {
            AssignShardOperator operator = new AssignShardOperator(node, counter);
            IntStream.range(0, batchCount).forEach(_ -> operator.processBatch(batch));
        }
    }
}
