package gangway.control.audit;

import gangway.columnar.SqlError;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The start or the end of a statement of a connection, or the refusal of one that came by HTTP.
 *
 * @param details null if the managers have the current ones, from a ticket or from the report of the start
 * @param end null for the start
 */
public record StatementReport(
        long key,
        @Nullable StatementDetails details,
        @Nullable End end) {
    /**
     * How a statement has ended for its client.
     *
     * @param error null if the coordinator saw none; the outcome is then that of the last ticket, if there is one
     * @param rowCount null if the last ticket has the count. A read has one if its client got all rows, whatever became of its ticket.
     * @param statementCount above 1 for a batch of statements that were stored as one write
     */
    public record End(@Nullable SqlError error, @Nullable Long rowCount, long statementCount) {}

    public long estimateBytes() {
        return 64
                + (details == null ? 0 : details.estimateBytes())
                + (end == null || end.error() == null
                        ? 0
                        : end.error().message().length());
    }

    public static long estimateTotalBytes(List<StatementReport> reports) {
        return reports.stream().mapToLong(StatementReport::estimateBytes).sum();
    }
}
