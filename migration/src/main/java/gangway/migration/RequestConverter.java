package gangway.migration;

import gangway.control.state.RequestRegistry;
import gangway.control.state.TicketHistory;
import gangway.control.ticket.RequestKey;
import gangway.control.ticket.RequestRecord;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import java.util.ArrayList;
import java.util.List;

/** Finds the request ids of release 0.2.0, which kept them only in its ticket history. */
final class RequestConverter {
    private RequestConverter() {}

    /** That release recorded no statements, so a connection's repeat of such a commit is refused as already committed. */
    static RequestRegistry.Snapshot convertRequests(TicketHistory.Snapshot history, long clusterTimeMillis) {
        List<Ticket> tickets = new ArrayList<>();
        history.blocks().forEach(block -> tickets.addAll(block.decodeTickets(true)));
        tickets.addAll(history.tickets());
        List<RequestRegistry.Commit> commits = new ArrayList<>();
        List<RequestRegistry.Submission> submissions = new ArrayList<>();
        for (Ticket ticket : tickets) {
            if (ticket.requestId() == null) {
                continue;
            }
            RequestKey key = new RequestKey(ticket.userName(), 0, ticket.requestId());
            submissions.add(new RequestRegistry.Submission(ticket.team(), key, ticket.ticketId(), true, 0));
            if (ticket.state() == TicketState.SUCCEEDED && ticket.writtenRowCount() != null) {
                commits.add(new RequestRegistry.Commit(
                        new RequestRecord(ticket.team(), List.of(key), List.of()), clusterTimeMillis, ticket));
            }
        }
        return new RequestRegistry.Snapshot(commits, submissions, List.of(), null);
    }
}
