package gangway.control.coordinator;

import gangway.columnar.SqlError;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.protocol.ClusterHealth;
import gangway.control.protocol.Event;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.Outcome;
import gangway.control.protocol.ReadResult;
import gangway.control.protocol.WorkerLoad;
import gangway.control.protocol.WorkerMessage;
import gangway.control.ticket.Forecast;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.QueueStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An action that the host of a {@link CoordinatorController} performs. */
public sealed interface CoordinatorEffect {
    /** Sends should leave in the order of their effects: reordering is safe, but costs a resend timeout. */
    record SendToManager(String address, ManagerMessage message) implements CoordinatorEffect {}

    record SendToWorker(String address, WorkerMessage message) implements CoordinatorEffect {}

    /** The catalog replica has changed. The first one means that the coordinator is registered. */
    record CatalogUpdated(Catalog catalog) implements CoordinatorEffect {}

    /** The changes of one commit. The {@link CatalogUpdated} with their result follows. */
    record ChangesCommitted(List<CatalogChange> changes) implements CoordinatorEffect {}

    /** The lease has ended, and with it every snapshot pin that was requested so far. */
    record SnapshotsLost() implements CoordinatorEffect {}

    /** The managers have ended a ticket or taken it away. If it had a write that awaited its commit, that is aborted. */
    record TicketRevoked(long ticketId) implements CoordinatorEffect {}

    /** The worker has died or restarted, so attempts that still wait for it will not complete. */
    record WorkerLost(int workerIndex) implements CoordinatorEffect {}

    record DrainStarted() implements CoordinatorEffect {}

    /** The host reports {@code reason} and exits. */
    record RegistrationRefused(String reason) implements CoordinatorEffect {}

    record TicketsErased(Event.TicketsErased erasure) implements CoordinatorEffect {}

    record HealthUpdated(ClusterHealth health) implements CoordinatorEffect {}

    record LoadsUpdated(List<WorkerLoad> loads) implements CoordinatorEffect {}

    /** The ticket will soon be admitted. The host may plan it again, and call {@code improvePlan}. */
    record PlanReviewDue(long queryId) implements CoordinatorEffect {}

    /** The ticket is committed, and its id may be given to the client. */
    record TicketAccepted(long queryId, long ticketId) implements CoordinatorEffect {}

    /**
     * The query's answer is that of a ticket which runs elsewhere: one with the same request id, or the query's own
     * ticket, which another coordinator started while this one's lease was expired. The query has ended here.
     */
    record TicketJoined(long queryId, long ticketId) implements CoordinatorEffect {}

    /** The ticket has to wait. The host sends the client a notice. */
    record TicketQueued(
            long queryId,
            long ticketId,
            QueueStatus status,
            @Nullable Forecast forecast) implements CoordinatorEffect {}

    /** The host runs {@code request} as a new detached query. {@link PlanRequired} follows at once. */
    record TicketAdopted(long queryId, long ticketId, QueryRequest request) implements CoordinatorEffect {}

    /** The host plans on the current catalog, and calls {@code updatePlan} or {@code failPlan}. */
    record PlanRequired(long queryId) implements CoordinatorEffect {}

    /**
     * The host starts an attempt, and calls {@code releaseGrant} when it ends. If the plan is not valid on {@code
     * catalog}, the host releases at once with {@link Outcome.Retry}.
     *
     * @param catalog the catalog at the grant's index. Its files are not deleted while the grant is held.
     */
    record TicketGranted(long queryId, Grant grant, Catalog catalog) implements CoordinatorEffect {}

    /** The query was refused, cancelled or revoked. The host stops any attempt and releases nothing. */
    record QueryEnded(long queryId, SqlError error) implements CoordinatorEffect {}

    /** A commit or synchronization has ended. The catalog replica already includes it. */
    record RequestCompleted(long requestId, @Nullable SqlError error) implements CoordinatorEffect {}

    record ReadCompleted(long requestId, ReadResult result) implements CoordinatorEffect {}
}
