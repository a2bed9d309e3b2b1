package gangway.migration;

import static gangway.migration.Transcoder.transcodeRecord;

import gangway.control.admission.AdmissionScheduler;
import gangway.control.state.LiveTicket;
import gangway.control.state.TicketRegistry;
import gangway.migration.v2.catalog.Catalog;
import gangway.migration.v2.catalog.User;
import gangway.migration.v2.state.ClusterSnapshot;

/** Converts the queues and ticket history of release 0.2.0. Each unfinished ticket is queued, with no owner or plan. */
final class TicketConverter {
    private static final String ADMINISTRATOR_NAME = "admin";

    private TicketConverter() {}

    static AdmissionScheduler.Snapshot convertScheduler(ClusterSnapshot released) {
        return transcodeRecord(released.scheduler(), AdmissionScheduler.Snapshot.class);
    }

    static TicketRegistry.Snapshot convertTickets(ClusterSnapshot released) {
        TicketRegistry.Snapshot tickets = transcodeRecord(released.tickets(), TicketRegistry.Snapshot.class);
        return new TicketRegistry.Snapshot(
                tickets.lastTicketId(),
                tickets.lastAdmissionIndex(),
                tickets.liveTickets().stream()
                        .map(ticket -> addPrivileges(ticket, released.catalog()))
                        .toList(),
                tickets.history(),
                tickets.usageByTeam(),
                RequestConverter.convertRequests(tickets.history(), released.clusterTimeMillis()));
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
                ticket.grantedAtMillis());
    }
}
