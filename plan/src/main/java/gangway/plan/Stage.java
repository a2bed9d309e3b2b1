package gangway.plan;

import gangway.plan.node.PlanNode;

/**
 * The part of a plan between exchanges. It has one task on each of its workers.
 *
 * <p>The stages of one phase run at the same time, and a worker starts its tasks of a phase when its tasks of earlier
 * phases have exited. A stage's phase is never later than its consumer's. An exchange inside a phase uses credits. One
 * that crosses phases must never block its producer, so it is buffered.
 *
 * @param consumerStageId the stage whose {@code ExchangeSource} reads this one, or {@link #COORDINATOR}
 * @param workers at least one, in ascending order
 * @param estimatedOutputBytes the size of all tasks' rows, before a broadcast copies them
 * @param isSleeping whether the stage calls {@code pg_sleep}, so that its duration does not follow from its work
 */
public record Stage(
        int id,
        int phase,
        PlanNode root,
        Partitioning output,
        int consumerStageId,
        int[] workers,
        double estimatedOutputBytes,
        boolean isSleeping) {
    /** The {@code consumerStageId} of the root stage. */
    public static final int COORDINATOR = -1;
}
