package gangway.migration;

import static gangway.migration.Transcoder.transcodeRecord;

import gangway.control.admission.AdmissionScheduler;
import gangway.control.state.TicketRegistry;
import gangway.migration.v2.state.ClusterSnapshot;

/** Converts the queues and ticket history of release 0.2.0. Each unfinished ticket is queued, with no owner or plan. */
final class TicketConverter {
    private TicketConverter() {}

    static AdmissionScheduler.Snapshot convertScheduler(ClusterSnapshot released) {
        return transcodeRecord(released.scheduler(), AdmissionScheduler.Snapshot.class);
    }

    static TicketRegistry.Snapshot convertTickets(ClusterSnapshot released) {
        TicketRegistry.Snapshot tickets = transcodeRecord(released.tickets(), TicketRegistry.Snapshot.class);
        return new TicketRegistry.Snapshot(
                tickets.lastTicketId(),
                tickets.lastAdmissionIndex(),
                tickets.liveTickets(),
                tickets.history(),
                tickets.usageByTeam(),
                RequestConverter.convertRequests(tickets.history(), released.clusterTimeMillis()));
    }
}
