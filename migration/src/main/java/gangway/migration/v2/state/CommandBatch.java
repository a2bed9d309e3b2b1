package gangway.migration.v2.state;

import java.util.List;

/**
 * Consecutive commands of one coordinator. The leader copies this message into the log.
 *
 * @param firstCommandNumber the number of the first command; a coordinator counts from 1
 * @param receivedEventNumber acknowledges the events up to this number
 */
public record CommandBatch(
        int coordinatorId, long bootId, long firstCommandNumber, List<Command> commands, long receivedEventNumber)
        implements LogRecord {}
