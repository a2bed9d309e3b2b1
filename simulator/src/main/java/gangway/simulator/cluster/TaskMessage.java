package gangway.simulator.cluster;

import gangway.control.catalog.FileId;
import gangway.control.ticket.WorkerGrant;
import java.util.List;

/** The model of the messages that run a query. */
sealed interface TaskMessage {
    record Start(WorkerGrant grant, long durationMillis, List<FileId> readFiles, List<FileId> writtenFiles)
            implements TaskMessage {}

    record Cancel(long grantIndex) implements TaskMessage {}

    record Confirm(long grantIndex, boolean isSuccess) implements TaskMessage {}
}
