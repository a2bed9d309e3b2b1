package gangway.plan;

import gangway.plan.node.PlanNode;
import java.util.List;

/**
 * The part of a plan between exchanges. It has one task on each of its workers.
 *
 * <p>The stages of one phase run at the same time, and a worker starts its tasks of a phase when its tasks of earlier
 * phases have exited. A stage's phase is never later than its consumer's. An exchange inside a phase uses credits. One
 * that crosses phases must never block its producer, so it is buffered.
 *
 * <p>A stage that {@linkplain #isMaterialized is materialized} has no streams. Any number of stages read its rows, on the same
 * workers and in later phases. The first of them counts as its consumer.
 *
 * @param streamGroups the streams that leave the stage; each of {@code workers} is a producer in exactly one group
 * @param consumerStageId the stage whose {@code ExchangeSource} reads this one, or {@link #COORDINATOR}
 * @param workers in ascending order; none only in a stage that the plan of a split omits
 * @param estimatedOutputBytes the size of all tasks' rows, before a broadcast copies them
 * @param isSleeping whether the stage calls {@code pg_sleep} or uses object storage, so that its duration does not follow from its work
 */
public record Stage(
        int id,
        int phase,
        PlanNode root,
        List<StreamGroup> streamGroups,
        int consumerStageId,
        int[] workers,
        double estimatedOutputBytes,
        boolean isSleeping) {
    /** The {@code consumerStageId} of the root stage. */
    public static final int COORDINATOR = -1;

    /** Returns the partitioning of the first stream group. Those of the others differ only in their worker map. */
    public Partitioning getOutput() {
        return streamGroups.getFirst().partitioning();
    }

    /** Returns whether the stage stores its rows on its own workers instead of sending them. */
    public boolean isMaterialized() {
        return !streamGroups.isEmpty() && streamGroups.getFirst().consumers().length == 0;
    }
}
