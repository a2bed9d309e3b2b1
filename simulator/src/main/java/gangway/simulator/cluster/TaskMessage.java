package gangway.simulator.cluster;

import gangway.control.catalog.FileId;
import gangway.control.query.FailureCause;
import gangway.control.ticket.WorkerGrant;
import gangway.plan.Split;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The model of the messages that run a query. */
sealed interface TaskMessage {
    /** {@code split} is null in the grant's last start message. */
    record Start(
            WorkerGrant grant,
            int splitIndex,
            @Nullable Split split,
            long durationMillis,
            List<FileId> readFiles,
            List<FileId> writtenFiles)
            implements TaskMessage {}

    record Cancel(long grantIndex) implements TaskMessage {}

    record KeepAlive(long grantIndex, int workerIndex) implements TaskMessage {}

    record Inquiry(long grantIndex) implements TaskMessage {}

    /** The answer to an {@link Inquiry} for a grant that the worker no longer runs. */
    record Finished(long grantIndex, int workerIndex) implements TaskMessage {}

    /** {@code split} stands for the rows that the worker has produced. */
    record Report(
            long grantIndex,
            int workerIndex,
            int splitIndex,
            @Nullable Split split,
            boolean isConfirmation,
            @Nullable FailureCause failure)
            implements TaskMessage {}
}
