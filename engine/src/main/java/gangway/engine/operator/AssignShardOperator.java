package gangway.engine.operator;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.LongVector;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.StreamingOperator;
import gangway.engine.vector.Columns;
import gangway.engine.vector.KeyHasher;
import gangway.plan.catalog.HotKeyMap;
import gangway.plan.node.PlanNode;
import gangway.plan.node.ShardRule;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** Appends the shard into which each row is to be inserted. */
public final class AssignShardOperator extends StreamingOperator {
    /** A parallel driver keeps its rows in the first shard up to this count divided by the shards', so a small result stays there. */
    private static final int FIRST_SHARD_ROW_COUNT = 1 << 15;

    private final ShardRule rule;
    private final KeyHasher hasher;
    private final KeyHasher spreadHasher;
    private long[] shards = {};
    private int runIndex;
    private long runRowCount;
    private boolean isInFirstRun = true;

    public AssignShardOperator(PlanNode.AssignShard node, Operator downstream) {
        super(downstream);
        rule = node.rule();
        int[] keyColumns = rule instanceof ShardRule.ByKey byKey ? Ints.toArray(byKey.keyColumns()) : new int[0];
        hasher = new KeyHasher(node.input().getOutputTypes(), keyColumns);
        spreadHasher = new KeyHasher(
                node.input().getOutputTypes(),
                rule instanceof ShardRule.ByKey byKey ? new int[] {byKey.spreadColumn()} : new int[0]);
    }

    @Override
    public void processBatch(Batch batch) {
        int rowCount = batch.rowCount();
        shards = Buffers.ensureCapacity(shards, rowCount);
        switch (rule) {
            case ShardRule.ByKey byKey -> {
                long[] hashes = hasher.hashKeys(batch);
                HotKeyMap hotKeys = byKey.hotKeys();
                long[] spreadHashes = hotKeys.isEmpty() ? hashes : spreadHasher.hashKeys(batch);
                for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                    shards[rowIndex] = hotKeys.getShard(hashes[rowIndex], spreadHashes[rowIndex], byKey.shardCount());
                }
            }
            case ShardRule.RoundRobin roundRobin -> {
                int shardCount = roundRobin.shards().size();
                if (isInFirstRun
                        && roundRobin.isParallel()
                        && runRowCount + rowCount
                                >= Math.min(roundRobin.runRowCount(), FIRST_SHARD_ROW_COUNT / shardCount)) {
                    isInFirstRun = false;
                    runIndex = ThreadLocalRandom.current().nextInt(shardCount);
                    runRowCount = 0;
                }
                Arrays.fill(shards, 0, rowCount, roundRobin.shards().get(runIndex));
                runRowCount += rowCount;
                if (runRowCount >= roundRobin.runRowCount()) {
                    runIndex = (runIndex + 1) % shardCount;
                    runRowCount = 0;
                }
            }
        }
        downstream.processBatch(
                new Batch(rowCount, Columns.concatenateColumns(batch.columns(), new LongVector(shards, null))));
    }
}
