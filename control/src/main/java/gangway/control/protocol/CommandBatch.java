package gangway.control.protocol;

import gangway.control.audit.StatementReport;
import gangway.control.catalog.EncodedSizes;
import java.util.List;

/**
 * Consecutive commands of one coordinator. The leader copies this message into the log.
 *
 * @param firstCommandNumber the number of the first command; a coordinator counts from 1
 * @param receivedEventNumber acknowledges the events up to this number
 */
public record CommandBatch(
        int coordinatorId, long bootId, long firstCommandNumber, List<Command> commands, long receivedEventNumber)
        implements ManagerMessage, LogRecord {

    /** The estimated size at which a message or a log entry takes no further command. */
    public static final long TARGET_BYTES = 512 << 10;

    /** The estimated size above which a commit waits for the leader's permission. */
    public static final long MAX_SMALL_COMMIT_BYTES = 8 << 20;

    /** A commit is sent as one message. This limit of its estimated size leaves a margin below that of a frame. */
    public static final long MAX_COMMIT_BYTES = 192 << 20;

    private static final int COMMAND_BYTES = 128;

    public long estimateBytes() {
        long byteCount = 0;
        for (Command command : commands) {
            byteCount += estimateBytes(command);
        }
        return byteCount;
    }

    /** Returns the approximate encoded size of {@code command}. */
    public static long estimateBytes(Command command) {
        return COMMAND_BYTES
                + switch (command) {
                    case Command.SubmitTicket submit -> submit.request().estimateBytes();
                    case Command.ReportActivity report ->
                        StatementReport.estimateTotalBytes(report.statements())
                                + 128L * report.logins().size();
                    case Command.CommitTransaction commit -> EncodedSizes.estimateChanges(commit.changes());
                    default -> 0;
                };
    }
}
