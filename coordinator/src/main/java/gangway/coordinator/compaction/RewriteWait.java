package gangway.coordinator.compaction;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CompactionPolicy;
import gangway.control.catalog.RewriteMarks;
import gangway.control.catalog.Table;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.state.Cancellation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Waits for the compaction of a table's marked shards. Any coordinator may run it, so its failures are read from tickets. */
public final class RewriteWait {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int POLLS_PER_FAILURE_CHECK = 10;
    private static final int MAX_SEARCHED_TICKET_COUNT = 100;

    /** The number of failed tickets, without a rewritten shard between them, that ends the wait. */
    private static final int MAX_FAILURE_COUNT = 5;

    private final ControlPlane controlPlane;
    private final Cancellation cancellation;
    private final long tableId;
    private final RewriteMarks marks;
    private final Set<Long> seenTicketIds = new HashSet<>();
    private int failureCount;

    public RewriteWait(ControlPlane controlPlane, Cancellation cancellation, long tableId, RewriteMarks marks) {
        this.controlPlane = controlPlane;
        this.cancellation = cancellation;
        this.tableId = tableId;
        this.marks = marks;
    }

    /** Returns once {@code marks} apply to no segment of the table, or throws the reason why its compaction makes no progress. */
    public void awaitRewrite() {
        int previousShardCount = 0;
        for (long pollCount = 1; ; pollCount++) {
            Catalog catalog = controlPlane.getCatalog();
            Table table = catalog.tables().get(tableId);
            if (table == null) {
                return;
            }
            int[] shards = CompactionPolicy.listMarkedShards(table, marks);
            if (shards.length == 0) {
                return;
            }
            if (shards.length < previousShardCount) {
                failureCount = 0;
            }
            previousShardCount = shards.length;
            if (pollCount % POLLS_PER_FAILURE_CHECK == 0) {
                checkReplicas(catalog, table, shards);
                List<SqlError> errors = listNewErrors(table);
                // The tickets that the first search finds may have failed before the wait.
                if (pollCount > POLLS_PER_FAILURE_CHECK) {
                    errors.forEach(error -> countFailure(table, error));
                }
            }
            cancellation.throwIfCanceled();
            Blocking.sleep(POLL_INTERVAL);
        }
    }

    /** A shard without a readable replica gets no ticket. */
    private void checkReplicas(Catalog catalog, Table table, int[] shards) {
        if (Arrays.stream(shards).allMatch(shard -> catalog.getReadableReplicas(tableId, shard).length == 0)) {
            throw createError(table, SqlState.IO_ERROR, "shard %s has no readable replica".formatted(shards[0]));
        }
    }

    private List<SqlError> listNewErrors(Table table) {
        List<SqlError> errors = new ArrayList<>();
        for (String team : Compactor.TEAMS) {
            for (TicketState state : List.of(TicketState.FAILED, TicketState.CANCELLED)) {
                ReadRequest search = new ReadRequest.SearchTickets(team, state, MAX_SEARCHED_TICKET_COUNT);
                for (Ticket ticket : cancellation
                        .awaitFuture(controlPlane.readState(search, ReadResult.Tickets.class))
                        .tickets()) {
                    SqlError error = ticket.error();
                    if (error != null
                            && ticket.sql().equals(Compactor.describeTicket(table))
                            && seenTicketIds.add(ticket.ticketId())) {
                        errors.add(error);
                    }
                }
            }
        }
        return errors;
    }

    private void countFailure(Table table, SqlError error) {
        boolean isPermanent =
                error.state() == SqlState.DATA_CORRUPTED || error.state() == SqlState.PROGRAM_LIMIT_EXCEEDED;
        if (isPermanent || ++failureCount >= MAX_FAILURE_COUNT) {
            throw createError(table, error.state(), error.message());
        }
    }

    private static SqlException createError(Table table, SqlState state, String reason) {
        return new SqlException(
                state,
                "cannot rewrite table %s: %s".formatted(table.definition().name(), reason),
                "Its files may still contain deleted rows. The rewrite is repeated in the background.");
    }
}
