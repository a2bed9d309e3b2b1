package gangway.simulator.cluster;

import static java.util.Objects.requireNonNull;

import gangway.control.catalog.Team;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Grant;
import gangway.control.ticket.Priority;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks P3: a ticket that a client has seen is never lost, duplicated, overtaken, cancelled or given another priority without a cause. */
final class TicketChecker {
    private final Simulation simulation;
    private final Map<QueryRequest, Long> ticketIdsByRequest = new LinkedHashMap<>();
    private final Set<QueryRequest> cancelledRequests = new HashSet<>();
    private final Set<QueryRequest> reprioritizedRequests = new HashSet<>();

    TicketChecker(Simulation simulation) {
        this.simulation = simulation;
    }

    @Nullable
    Long findTicketId(QueryRequest request) {
        return ticketIdsByRequest.get(request);
    }

    Map<QueryRequest, Long> getTicketIdsByRequest() {
        return ticketIdsByRequest;
    }

    void onTicketAcknowledged(QueryRequest request, long ticketId) {
        Long earlierId = ticketIdsByRequest.putIfAbsent(request, ticketId);
        if (earlierId == null) {
            simulation.incrementCounter(Counter.TICKETS);
        } else if (earlierId != ticketId && (request.isDetached() || !hasFailed(Math.min(earlierId, ticketId)))) {
            throw new PromiseViolation(
                    "P3", "request %s got tickets %s and %s".formatted(request.requestId(), earlierId, ticketId));
        }
    }

    private boolean hasFailed(long ticketId) {
        return getTicket(ticketId).error() != null;
    }

    void onCancelRequested(QueryRequest request) {
        cancelledRequests.add(request);
    }

    void onPriorityChangeRequested(QueryRequest request) {
        reprioritizedRequests.add(request);
    }

    /** Checks the grants of one entry against the tickets that it has left in their queues. */
    void checkOrder(List<Grant> grants) {
        if (grants.isEmpty()) {
            return;
        }
        List<Ticket> unfinished = listUnfinishedTickets();
        for (Grant grant : grants) {
            Team team = requireNonNull(simulation.getCatalog().teams().get(grant.team()));
            if (team.isPaused()) {
                throw new PromiseViolation(
                        "P3", "ticket %s was admitted while %s is paused".formatted(grant.ticketId(), team.name()));
            }
            for (Ticket other : unfinished) {
                boolean isOvertaken = other.state() == TicketState.QUEUED
                        && other.ticketId() < grant.ticketId()
                        && other.team().equals(team.name());
                if (isOvertaken && isOrdered(team, grant, other)) {
                    throw new PromiseViolation(
                            "P3", "ticket %s overtook ticket %s".formatted(grant.ticketId(), other.ticketId()));
                }
            }
        }
    }

    /** Returns whether the team's order forbids {@code grant} while an {@code earlier} ticket is queued. */
    private boolean isOrdered(Team team, Grant grant, Ticket earlier) {
        return switch (team.settings().queueOrder()) {
            case FIFO -> true;
            case BACKFILL -> false;
            case FAIR -> {
                Ticket granted = getTicket(grant.ticketId());
                yield granted.userName().equals(earlier.userName())
                        && granted.priority() == earlier.priority()
                        && QueryModel.estimateCpuNanos(grant.vector())
                                > Demand.computeMaxShortCpuNanos(grant.vector().getWorkerCount());
            }
        };
    }

    List<Ticket> listUnfinishedTickets() {
        return ((ReadResult.Tickets)
                        simulation.ledgerChecker.reference.readState(new ReadRequest.ListUnfinishedTickets()))
                .tickets();
    }

    Ticket getTicket(long ticketId) {
        return requireTicket(
                ticketId, simulation.ledgerChecker.reference.readState(new ReadRequest.GetTicket(ticketId)));
    }

    /** Returns the ticket from the result of a lookup that began after a client had seen {@code ticketId}. */
    Ticket requireTicket(long ticketId, ReadResult result) {
        List<Ticket> tickets = ((ReadResult.Tickets) result).tickets();
        if (tickets.isEmpty()) {
            throw new PromiseViolation("P3", "acknowledged ticket " + ticketId + " was not found");
        }
        return tickets.getFirst();
    }

    void checkFinalState() {
        ticketIdsByRequest.forEach((request, ticketId) -> {
            Ticket ticket = getTicket(ticketId);
            boolean mayBeCancelled =
                    cancelledRequests.contains(request) || (request.isWrite() && !request.isDetached());
            Priority submittedPriority = request.settings().isEmpty() ? Priority.NORMAL : Priority.BATCH;
            if (!Objects.equals(ticket.requestId(), request.requestId())
                    || (ticket.priority() != submittedPriority && !reprioritizedRequests.contains(request))
                    || (ticket.state() == TicketState.CANCELLED && !mayBeCancelled)) {
                throw new PromiseViolation("P3", request + " ended as " + ticket);
            }
        });
    }
}
