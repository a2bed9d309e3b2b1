package gangway.migration;

import static gangway.control.catalog.User.ADMINISTRATOR_NAME;
import static gangway.migration.Transcoder.transcodeRecord;

import gangway.control.admission.AdmissionScheduler;
import gangway.control.state.AuditRegistry;
import gangway.control.state.LiveTicket;
import gangway.control.state.TicketHistory;
import gangway.control.state.TicketRegistry;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketBlock;
import gangway.migration.v2.catalog.Catalog;
import gangway.migration.v2.catalog.User;
import gangway.migration.v2.state.ClusterSnapshot;
import java.util.List;

/** Converts the queues and ticket history of release 0.2.0. Each unfinished ticket is queued, with no owner or plan. */
final class TicketConverter {

    private TicketConverter() {}

    static AdmissionScheduler.Snapshot convertScheduler(ClusterSnapshot released) {
        return transcodeRecord(released.scheduler(), AdmissionScheduler.Snapshot.class);
    }

    static TicketRegistry.Snapshot convertTickets(ClusterSnapshot released) {
        TicketRegistry.Snapshot tickets = transcodeRecord(released.tickets(), TicketRegistry.Snapshot.class);
        TicketHistory.Snapshot history = new TicketHistory.Snapshot(
                tickets.history().finishedCount(),
                convertFinishedTickets(released.tickets().history().tickets()),
                tickets.history().blocks());
        return new TicketRegistry.Snapshot(
                tickets.lastTicketId(),
                tickets.lastAdmissionIndex(),
                tickets.liveTickets().stream()
                        .map(ticket -> addPrivileges(ticket, released.catalog()))
                        .toList(),
                history,
                tickets.usageByTeam(),
                RequestConverter.convertRequests(history, released.clusterTimeMillis()),
                AuditRegistry.Snapshot.EMPTY);
    }

    /** Converts by way of a block, whose reader supplies the components that the release did not store. */
    private static List<Ticket> convertFinishedTickets(List<gangway.migration.v2.state.Ticket> tickets) {
        return tickets.isEmpty()
                ? List.of()
                : transcodeRecord(gangway.migration.v2.state.TicketBlock.encodeTickets(tickets), TicketBlock.class)
                        .decodeTickets(/* includesTexts= */ true);
    }

    /** That release did not record privileges: an administrator had all of them, unless acting for another team. */
    private static LiveTicket.Snapshot addPrivileges(LiveTicket.Snapshot ticket, Catalog catalog) {
        User user = catalog.users().get(ticket.request().userName());
        String team = ticket.request().team();
        boolean isPrivileged = user == null
                ? team.equals(ADMINISTRATOR_NAME)
                : user.isAdministrator() && team.equals(user.teams().getFirst());
        return new LiveTicket.Snapshot(
                ticket.request().withUser(0, isPrivileged),
                ticket.admission(),
                ticket.submittedAtMillis(),
                ticket.clientCoordinatorId(),
                ticket.ownerId(),
                ticket.lastOwner(),
                ticket.writeId(),
                ticket.deadlineMillis(),
                ticket.admissionIndex(),
                ticket.attempt(),
                ticket.admittedAtMillis(),
                ticket.cpuMillis(),
                ticket.grantedAtClusterMillis(),
                ticket.writtenRowCount(),
                ticket.grantCatalogVersion(),
                ticket.runMillis(),
                ticket.grantedAtMillis(),
                /* lostAttemptCount= */ 0,
                /* waitMillis= */ 0);
    }
}
