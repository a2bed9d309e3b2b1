package gangway.coordinator.execution;

import gangway.control.catalog.Catalog;
import gangway.coordinator.result.ResultSpool;
import gangway.plan.DistributedPlan;
import org.jspecify.annotations.Nullable;

/**
 * One set of tasks within an attempt: the whole plan, a split, or the stages that follow the splits.
 *
 * @param readCatalog the version whose writes the tasks read
 * @param spool receives the output of the plan's root stage
 * @param input the rows of the plan's {@code ClientInput}, if it has one
 */
record SplitRun(
        DistributedPlan plan,
        Catalog readCatalog,
        ResultSpool spool,
        @Nullable PageReader input,
        boolean isLast,
        @Nullable OutputRecording recording) {
    /** Each task of the stage adds its output to its report, unless that exceeds {@code maxTaskBytes}. */
    record OutputRecording(int stageId, long maxTaskBytes) {}

    SplitRun(DistributedPlan plan, Catalog readCatalog, ResultSpool spool, @Nullable PageReader input, boolean isLast) {
        this(plan, readCatalog, spool, input, isLast, null);
    }
}
