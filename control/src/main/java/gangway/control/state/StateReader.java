package gangway.control.state;

import com.google.common.base.Suppliers;
import gangway.control.admission.AdmissionRequest;
import gangway.control.admission.AdmissionScheduler;
import gangway.control.admission.QueueExplainer;
import gangway.control.catalog.Catalog;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.RequestKey;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers a {@link ReadRequest}. It changes nothing, so its behavior is no part of the stored format. */
record StateReader(
        Catalog catalog,
        AdmissionScheduler scheduler,
        TicketRegistry tickets,
        CoordinatorRegistry coordinators,
        SnapshotPins pins) {
    Supplier<ReadResult> prepareRead(ReadRequest request) {
        if (request instanceof ReadRequest.SearchTickets search
                && search.state().isFinished()) {
            Stream<Ticket> candidates = tickets.history.streamCandidates(search.team(), search.state());
            return Suppliers.memoize(() -> new ReadResult.Tickets(
                    candidates
                            .filter(ticket -> ticket.state() == search.state() && matchesTeam(search, ticket.team()))
                            .limit(search.maxCount())
                            .toList(),
                    0));
        }
        return Suppliers.ofInstance(readState(request));
    }

    private ReadResult readState(ReadRequest request) {
        return switch (request) {
            case ReadRequest.GetTicket(long ticketId) -> readTicket(ticketId);
            case ReadRequest.GetTicketOfRequest(RequestKey key) -> readTicket(tickets.requests.findTicketId(key));
            case ReadRequest.GetStatementHash(RequestKey key, long ticketId) ->
                new ReadResult.StatementHash(tickets.requests.findStatementHash(key, ticketId));
            case ReadRequest.GetCommittedRequest(RequestKey key) ->
                new ReadResult.CommittedRequest(tickets.requests.findCommittedRequest(key));
            case ReadRequest.ListUnfinishedTickets() ->
                new ReadResult.Tickets(describeUnfinished(tickets.listTickets()), tickets.history.getCursor());
            case ReadRequest.ListFinishedTickets(long cursor, boolean includesTexts) ->
                tickets.history.listPage(cursor, includesTexts);
            case ReadRequest.SearchTickets search -> new ReadResult.Tickets(searchUnfinished(search), 0);
            case ReadRequest.ListQueueHeads() -> new ReadResult.Tickets(describeUnfinished(listQueueHeads()), 0);
            case ReadRequest.ListTeamActivities() ->
                new ReadResult.TeamActivities(
                        streamTeams().map(this::getTeamActivity).toList());
            case ReadRequest.ListReservations() ->
                new ReadResult.Reservations(scheduler.getLedger().listGrantHolders().stream()
                        .map(holder -> tickets.getTicket(holder).describeReservation())
                        .toList());
            case ReadRequest.ListTeamReservations() -> scheduler.listTeamReservations();
            case ReadRequest.ListOpenWrites(List<Long> tableIds) ->
                new ReadResult.OpenWriteIds(Stream.concat(
                                tickets.writes.listWriteIds(tableIds).stream(),
                                pins.listWriteIndexes(tableIds).stream())
                        .toList());
            case ReadRequest.ListTeams() ->
                new ReadResult.Teams(streamTeams().map(scheduler::getTeamStatus).toList());
            case ReadRequest.ListCoordinators() -> listLatestBoots();
            case ReadRequest.ListAuditRecords list -> tickets.audit.readRecords(list);
            case ReadRequest.ListUncheckedWorkers(), ReadRequest.GetGeneration() ->
                throw new IllegalArgumentException("the replicated state cannot answer " + request);
        };
    }

    private ReadResult readTicket(@Nullable Long ticketId) {
        Ticket ticket = ticketId == null ? null : findStatus(ticketId);
        return new ReadResult.Tickets(ticket == null ? List.of() : List.of(ticket), 0);
    }

    private @Nullable Ticket findStatus(long ticketId) {
        LiveTicket ticket = tickets.findTicket(ticketId);
        if (ticket == null) {
            return tickets.requests.findFinishedTicket(ticketId);
        }
        return ticket.describeUnfinished(
                ticket.admission.isQueued()
                        ? scheduler.createExplainer(catalog).explainRequest(ticket.admission)
                        : null);
    }

    private static boolean matchesTeam(ReadRequest.SearchTickets search, String team) {
        return search.team() == null || team.equals(search.team());
    }

    private List<Ticket> searchUnfinished(ReadRequest.SearchTickets search) {
        boolean isQueued = search.state() == TicketState.QUEUED;
        return describeUnfinished(tickets.listTickets().stream()
                .filter(ticket -> ticket.admission.isQueued() == isQueued && matchesTeam(search, ticket.request.team()))
                .limit(search.maxCount())
                .toList());
    }

    private List<LiveTicket> listQueueHeads() {
        return streamTeams()
                .flatMap(team -> Stream.ofNullable(scheduler.findHead(team)))
                .map(tickets::getTicket)
                .toList();
    }

    /** The queued ones among {@code liveTickets} must be heads, or a prefix of each team's queued tickets by sequence. */
    private List<Ticket> describeUnfinished(Collection<LiveTicket> liveTickets) {
        QueueExplainer explainer = scheduler.createExplainer(catalog);
        Map<String, Integer> queuedCounts = new HashMap<>();
        List<Ticket> statuses = new ArrayList<>(liveTickets.size());
        for (LiveTicket ticket : liveTickets) {
            statuses.add(ticket.describeUnfinished(
                    ticket.admission.isQueued()
                            ? explainer.explainRequest(
                                    ticket.admission, queuedCounts.merge(ticket.request.team(), 1, Integer::sum))
                            : null));
        }
        return statuses;
    }

    private ReadResult.TeamActivity getTeamActivity(String team) {
        AdmissionRequest oldest = scheduler.findOldestRequest(team);
        return new ReadResult.TeamActivity(
                scheduler.getTeamStatus(team),
                scheduler.getReservedThreads(team),
                oldest == null ? 0 : tickets.getTicket(oldest).submittedAtMillis,
                oldest == null ? 0 : tickets.computeWaitMillis(tickets.getTicket(oldest)),
                tickets.usage.getUsage(team),
                null,
                tickets.audit.getUsage(team));
    }

    private ReadResult listLatestBoots() {
        Map<String, ReadResult.CoordinatorStatus> latestBoots = new TreeMap<>();
        for (CoordinatorRecord boot : coordinators.listCoordinators()) {
            latestBoots.merge(
                    boot.getIdentity().name(),
                    new ReadResult.CoordinatorStatus(
                            boot.getCoordinatorId(), boot.getIdentity(), boot.hasLease(), boot.isDraining()),
                    (older, newer) -> older.hasLease() && !newer.hasLease() ? older : newer);
        }
        return new ReadResult.Coordinators(List.copyOf(latestBoots.values()));
    }

    private Stream<String> streamTeams() {
        return catalog.teams().keySet().stream();
    }
}
