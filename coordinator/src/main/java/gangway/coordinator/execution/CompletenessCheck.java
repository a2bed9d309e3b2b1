package gangway.coordinator.execution;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.query.FailureCause;
import gangway.plan.DistributedPlan;
import gangway.plan.ScanAssignment;
import gangway.plan.Task;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.TaskReport;
import gangway.rpc.stream.InboundStream;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The last check of an attempt whose workers have all reported success. */
final class CompletenessCheck {
    private record TaskId(int stageId, int workerIndex) {}

    private CompletenessCheck() {}

    /** Returns null if every result stream has ended, and every planned task read exactly its shards, once. */
    static @Nullable FailureCause findViolation(
            DistributedPlan plan, List<QueryReport> reports, Collection<InboundStream> resultStreams) {
        for (InboundStream stream : resultStreams) {
            if (stream.isOpen()) {
                return createFailure(stream.getId() + " has no end marker");
            }
        }
        Map<TaskId, TaskReport> reportsByTask = HashMap.newHashMap(plan.tasks().size());
        for (QueryReport report : reports) {
            for (TaskReport task : report.tasks()) {
                reportsByTask.put(new TaskId(task.stageId(), report.workerIndex()), task);
            }
        }
        for (Task task : plan.tasks()) {
            TaskReport report = reportsByTask.get(new TaskId(task.stageId(), task.worker()));
            if (report == null || !matchScans(task.scans(), report.scans())) {
                return createFailure("stage %s on worker %s did not read exactly its planned shards"
                        .formatted(task.stageId(), task.worker()));
            }
        }
        return null;
    }

    private static boolean matchScans(List<ScanAssignment> expectedScans, List<ScanAssignment> actualScans) {
        for (ScanAssignment expected : expectedScans) {
            if (!Iterables.any(
                    actualScans,
                    actual -> actual.scanId() == expected.scanId()
                            && actual.tableId() == expected.tableId()
                            && Arrays.equals(actual.shards(), expected.shards()))) {
                return false;
            }
        }
        return expectedScans.size() == actualScans.size();
    }

    private static FailureCause createFailure(String cause) {
        return FailureCause.fromError(new SqlError(SqlState.INTERNAL_ERROR, "the result is incomplete: " + cause));
    }
}
