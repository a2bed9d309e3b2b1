package gangway.rpc.query;

import gangway.control.query.FailureCause;
import gangway.rpc.BulkMessage;
import gangway.rpc.stream.StreamMessage.StreamData;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A worker's last message for a split of a grant.
 *
 * @param isConfirmation whether the grant has no thread on the worker and never will
 * @param failure null if all of the worker's tasks succeeded
 * @param peakThreadCount the most permits that were in use at one time
 * @param resultTail the last message of the worker's result stream, if it has one
 * @param elapsedNanos the time since the worker received the start message
 * @param backlogNanos the estimated time for the queries that wait for a core, or for the worker's link
 * @param slowdown the time that the worker has recently needed for each unit of its drivers' CPU time
 */
public record QueryReport(
        long grantIndex,
        int workerIndex,
        int splitIndex,
        boolean isConfirmation,
        @Nullable FailureCause failure,
        int peakThreadCount,
        List<TaskReport> tasks,
        @Nullable StreamData resultTail,
        long elapsedNanos,
        long backlogNanos,
        double slowdown)
        implements BulkMessage {
    public QueryReport withoutOutputPages() {
        return new QueryReport(
                grantIndex,
                workerIndex,
                splitIndex,
                isConfirmation,
                failure,
                peakThreadCount,
                tasks.stream().map(TaskReport::withoutOutputPages).toList(),
                resultTail,
                elapsedNanos,
                backlogNanos,
                slowdown);
    }
}
