package gangway.planner.template;

import gangway.plan.Partitioning;
import gangway.plan.node.PlanNode;
import org.jspecify.annotations.Nullable;

/**
 * A stage before workers are chosen.
 *
 * @param output has an empty worker map
 * @param hasFreeWidth whether all partitioned input comes from hash exchanges, so that any task count is correct
 * @param work the estimated work of all its tasks
 * @param rowCount the estimated number of output rows
 * @param rowBytes the estimated size of an output row
 * @param origin null unless {@code output} can leave all but hot keys in their partitions
 * @param shardCount the number of partitions if they must be shards, even though the stage may scan no table; otherwise 0
 * @param consumerShardCount the number of partitions that the consumer must have, if {@code output} names shards; otherwise 0
 * @param keyCount the number of different hash keys in the output if statistics tell it, and otherwise infinity
 */
public record StageTemplate(
        PlanNode root,
        Partitioning output,
        boolean hasFreeWidth,
        double work,
        double rowCount,
        double rowBytes,
        @Nullable RowOrigin origin,
        int shardCount,
        int consumerShardCount,
        double keyCount) {
    public StageTemplate(
            PlanNode root, Partitioning output, boolean hasFreeWidth, double work, double rowCount, double rowBytes) {
        this(root, output, hasFreeWidth, work, rowCount, rowBytes, null, 0, 0, Double.POSITIVE_INFINITY);
    }

    public StageTemplate withRoot(PlanNode newRoot, double newWork) {
        return new StageTemplate(
                newRoot,
                output,
                hasFreeWidth,
                newWork,
                rowCount,
                rowBytes,
                origin,
                shardCount,
                consumerShardCount,
                keyCount);
    }

    /** Returns this stage with {@code newRoot}, whose rows {@code newOutput} sends to the {@code targetShardCount} shards of a table. */
    public StageTemplate withWriterOutput(PlanNode newRoot, Partitioning.ByShard newOutput, int targetShardCount) {
        return new StageTemplate(
                newRoot,
                newOutput,
                hasFreeWidth,
                work,
                rowCount,
                rowBytes,
                null,
                shardCount,
                targetShardCount,
                keyCount);
    }
}
