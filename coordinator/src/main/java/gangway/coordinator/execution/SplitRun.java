package gangway.coordinator.execution;

import gangway.control.catalog.Catalog;
import gangway.coordinator.result.ResultSpool;
import gangway.plan.DistributedPlan;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.TaskReport;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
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
    /**
     * Each task of the stage adds its output to its report, unless that exceeds {@code maxTaskBytes}.
     *
     * @param onTaskOutput receives each such output, and must not block
     */
    record OutputRecording(int stageId, long maxTaskBytes, Consumer<List<byte[]>> onTaskOutput) {
        /** Returns {@code report} without its outputs, because reports are not counted and last as long as a cursor. */
        QueryReport extractOutputs(QueryReport report) {
            report.tasks().stream()
                    .map(TaskReport::outputPages)
                    .filter(Objects::nonNull)
                    .forEach(onTaskOutput);
            return report.withoutOutputPages();
        }
    }

    SplitRun(DistributedPlan plan, Catalog readCatalog, ResultSpool spool, @Nullable PageReader input, boolean isLast) {
        this(plan, readCatalog, spool, input, isLast, null);
    }
}
