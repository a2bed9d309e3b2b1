package gangway.control.protocol;

import gangway.columnar.SinceVersion;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.audit.Login;
import gangway.control.audit.StatementReport;
import gangway.control.catalog.CatalogChange;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Priority;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.RequestRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's request to change the replicated state. Each is applied at most once, in the order of issue. From cluster version 2,
 * none is applied after the lease under which it was sent has expired.
 */
public sealed interface Command {
    /** The error of a command that has had no effect and will have none. */
    SqlError REFUSED_WITHOUT_LEASE = new SqlError(
            SqlState.SERIALIZATION_FAILURE,
            "the request had no effect, because the coordinator's lease expired before the managers received it");

    /**
     * Creates a ticket. It is ignored while the lease is expired.
     *
     * @param queryId the coordinator's name for the query, which the reply repeats
     */
    record SubmitTicket(long queryId, QueryRequest request, Demand demand) implements Command {}

    /**
     * Replaces the vector of a queued ticket, which keeps its position and age.
     *
     * @param isOptional whether the current plan can run too. A team's head then keeps it, so that its wait stays bounded.
     */
    record UpdatePlan(long ticketId, Demand demand, boolean isOptional) implements Command {}

    /** Ends a grant, and raises the fence of each of {@code unconfirmedWorkers}. */
    record ReleaseGrant(long grantIndex, List<Integer> unconfirmedWorkers, long cpuMillis, Outcome outcome)
            implements Command {}

    /** Ends any unfinished ticket: as cancelled if {@code error} has SQLSTATE 57014, otherwise as failed. */
    record EndTicket(long ticketId, SqlError error) implements Command {}

    /**
     * Applies all of {@code changes}, marks the tickets of {@code writeIds} succeeded and records the client's request
     * ids, or does none of that.
     */
    record CommitTransaction(
            long requestId,
            List<CatalogChange> changes,
            List<Long> writeIds,
            @Nullable RequestRecord request) implements Command {}

    /** Closes write intents, so that their files can be deleted, and ends their tickets as {@link EndTicket} does. */
    record AbortWrites(List<Long> writeIds, SqlError error) implements Command {}

    /** Changes nothing. Its reply follows the events of every command that was committed before it. */
    record Barrier(long requestId) implements Command {}

    /**
     * Keeps the files of the current catalog version until their release, or the end of the lease.
     *
     * @param writtenTableId the table of a buffered write that will read this version, or 0. A layout change of it waits for the pin.
     */
    record PinSnapshot(long requestId, @SinceVersion(2) long writtenTableId) implements Command {
        public static final SqlError LEASE_EXPIRED = new SqlError(
                SqlState.SERIALIZATION_FAILURE, "the snapshot was lost because the coordinator's lease expired");
    }

    record ReleaseSnapshot(long requestId) implements Command {}

    /** Starts a new lease after an expiry, and takes back the queued tickets of the coordinator's connections. */
    record ResumeLease() implements Command {}

    /** Lets a repeat of {@code request} run again, because the result of its succeeded read, {@code ticketId}, is lost. */
    record ForgetResult(QueryRequest request, long ticketId) implements Command {}

    /** Moves the queued detached tickets of the current boot of a coordinator to others, and gives it no further ones. */
    record DrainCoordinator(String name) implements Command {}

    /** Adds the CPU time of an attempt whose grant the managers had revoked, so that no release carries it. */
    record AddCpuTime(long ticketId, long cpuMillis) implements Command {}

    /** Like {@link EndTicket}, but only for the read of a connection whose coordinator has been lost. */
    record EndOrphanedRead(long ticketId, SqlError error) implements Command {}

    /** Lets a queued ticket that waits for the space priority run without it. */
    record WaiveSpacePriority(long ticketId) implements Command {}

    /** Erases the SQL and the error texts of those of {@code ticketIds} that have finished; see {@link Event.TicketsErased}. */
    record EraseTickets(List<Long> ticketIds) implements Command {}

    /** Replaces {@link QueryRequest#deletedTableId}, after the table's name has passed to another table. */
    record SetDeletedTable(long ticketId, long tableId) implements Command {}

    /** Changes the priority of a ticket if it is queued. */
    record SetPriority(long ticketId, Priority priority) implements Command {}

    /** Raises the cluster version, unless a worker or a coordinator with a lease does not support {@code clusterVersion}. */
    record FinalizeUpgrade(int clusterVersion) implements Command {}

    /** Adds to the query and login history. */
    record ReportActivity(List<StatementReport> statements, List<Login> logins) implements Command {}
}
