package gangway.control.protocol;

import gangway.control.audit.AuditRecord;
import gangway.control.catalog.Team;
import gangway.control.ticket.RequestRecord;
import gangway.control.ticket.TeamUsage;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketBlock;
import gangway.plan.ResourceVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The result of a {@link ReadRequest}. */
public sealed interface ReadResult {
    /** {@code recoveryIndex} is that of {@link LostWrites#getRecoveryIndex}. */
    record Generation(long clusterId, long recoveryIndex) implements ReadResult {}

    /** Tickets, and the {@code nextCursor} of {@link ReadRequest.ListFinishedTickets}, which is 0 after the last page. */
    record Tickets(List<Ticket> tickets, long nextCursor) implements ReadResult {}

    /**
     * A page of finished tickets as the manager stores them, so that the reader has the cost of decoding. It is the
     * {@code count} tickets from {@code startIndex} in the sequence of {@code blocks} and then {@code newestTickets}.
     */
    record EncodedTickets(
            List<TicketBlock> blocks, List<Ticket> newestTickets, int startIndex, int count, long nextCursor)
            implements ReadResult {
        /** Returns the tickets newest first. */
        public Tickets decodePage() {
            List<Ticket> tickets = new ArrayList<>();
            blocks.forEach(block -> tickets.addAll(block.decodeTickets(true)));
            tickets.addAll(newestTickets);
            return new Tickets(tickets.subList(startIndex, startIndex + count).reversed(), nextCursor);
        }
    }

    /** {@code request} is null if no transaction has committed with the id. */
    record CommittedRequest(@Nullable RequestRecord request) implements ReadResult {}

    /** {@code hash} is that of the ticket's request, or 0 if the release that stored the ticket did not keep it. */
    record StatementHash(long hash) implements ReadResult {}

    record Reservations(List<Reservation> reservations) implements ReadResult {}

    /** The sum of the granted vectors of each team that has any. */
    record TeamReservations(Map<String, ResourceVector> vectorsByTeam) implements ReadResult {}

    record OpenWriteIds(List<Long> writeIds) implements ReadResult {}

    record Teams(List<TeamStatus> teams) implements ReadResult {}

    record TeamActivities(List<TeamActivity> teams) implements ReadResult {}

    /** The latest boot of each coordinator name. */
    record Coordinators(List<CoordinatorStatus> coordinators) implements ReadResult {}

    record Reservation(long ticketId, long grantIndex, String coordinator, String team, ResourceVector vector) {}

    record TeamStatus(Team team, int queuedCount, int runningCount) {}

    /** The size of a team's query history in the outbox and in its table. {@code limitBytes} bounds the latter, unless it is null. */
    record AuditUsage(
            long pendingBytes, long storedBytes, @Nullable Long limitBytes) {}

    /**
     * What monitoring shows of a team.
     *
     * @param reservedThreads the sum over all workers
     * @param headSubmittedAtMillis the submission time of the first queued ticket, or 0 if the queue is empty
     * @param longestWaitMillis the age of that ticket by the leader's clock
     * @param emptyQueueMillis the expected time until all queued tickets have started, or null
     */
    record TeamActivity(
            TeamStatus status,
            long reservedThreads,
            long headSubmittedAtMillis,
            long longestWaitMillis,
            TeamUsage usage,
            @Nullable Long emptyQueueMillis,
            AuditUsage queryHistory) {
        public TeamActivity withEmptyQueueMillis(@Nullable Long millis) {
            return new TeamActivity(
                    status, reservedThreads, headSubmittedAtMillis, longestWaitMillis, usage, millis, queryHistory);
        }

        public String getName() {
            return status.team().name();
        }
    }

    record CoordinatorStatus(int coordinatorId, CoordinatorIdentity identity, boolean hasLease, boolean isDraining) {}

    /**
     * The names of the live workers that have yet to compare or verify their files.
     *
     * @param verifiedWorkerIndexes the workers that have finished the verification that a drain requires
     */
    record UncheckedWorkers(List<String> names, List<Integer> verifiedWorkerIndexes) implements ReadResult {}

    /**
     * The range of positions and the size of the history's outbox and, if the reader {@code isWriter}, its oldest records.
     *
     * @param countedRowCount the number of stored statements that the teams' sizes describe
     */
    record AuditRecords(
            long firstPosition,
            long endPosition,
            long byteCount,
            List<AuditRecord> records,
            boolean isWriter,
            long countedRowCount)
            implements ReadResult {}
}
