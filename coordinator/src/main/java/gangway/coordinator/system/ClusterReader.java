package gangway.coordinator.system;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.RequestKey;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.CommandFuture;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.security.Identity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Blocking, linearizable reads of the managers' state. They fail with SQLSTATE 57P03 if there is no leader. */
public final class ClusterReader {
    /** Long enough for several elections. */
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(20);

    /** A ticket of any release has at least this many characters of a longer statement. */
    private static final int MIN_RETAINED_SQL_LENGTH = 2047;

    /** The SQLSTATE classes of exhausted resources and of cancellations, whose messages quote no row. */
    private static final ImmutableSet<String> DATA_FREE_ERROR_CLASSES = ImmutableSet.of("53", "57");

    private final ControlPlane controlPlane;

    public ClusterReader(ControlPlane controlPlane) {
        this.controlPlane = controlPlane;
    }

    /** Waits for a reply of the managers. A {@link CommandFuture} that times out and may still take effect gets 08007. */
    public static <T> T awaitReply(CompletableFuture<T> reply) {
        return awaitReply(reply, LEADER_TIMEOUT);
    }

    public static <T> T awaitReply(CompletableFuture<T> reply, Duration timeout) {
        if (reply instanceof CommandFuture command) {
            CompletableFuture<T> outcome = reply.copy();
            if (Blocking.awaitFuture(outcome.handle((_, _) -> false)
                    .completeOnTimeout(true, timeout.toMillis(), TimeUnit.MILLISECONDS))) {
                command.abandonCommand(outcome, createTimeoutError(timeout).getError(), CommandFuture.CATALOG_ADVICE);
            }
            return Blocking.awaitFuture(outcome);
        }
        return Blocking.awaitFuture(reply.thenApply(Optional::of)
                        .completeOnTimeout(Optional.empty(), timeout.toMillis(), TimeUnit.MILLISECONDS))
                .orElseThrow(() -> createTimeoutError(timeout));
    }

    private static SqlException createTimeoutError(Duration timeout) {
        return new SqlException(
                SqlState.CANNOT_CONNECT_NOW,
                "the managers did not reply within " + timeout.toMillis() + " ms",
                "A majority of the managers must be running and reachable.");
    }

    /** Returns the ticket, or null if it does not exist or {@code identity} may not see it. */
    public @Nullable Ticket findTicket(long ticketId, Identity identity) {
        return Iterables.getFirst(filterVisible(readTickets(new ReadRequest.GetTicket(ticketId)), identity), null);
    }

    /** Returns the user's ticket with {@code requestId}, or null. */
    public @Nullable Ticket findTicketOfRequest(String requestId, Identity identity) {
        return Iterables.getFirst(
                filterVisible(
                        readTickets(new ReadRequest.GetTicketOfRequest(
                                new RequestKey(identity.userName(), identity.userId(), requestId))),
                        identity),
                null);
    }

    /** Returns whether {@code ticket}, which has the request id of the detached {@code request}, has its statement and snapshot too. */
    public boolean hasSameStatement(Ticket ticket, QueryRequest request) {
        long hash = readState(
                        new ReadRequest.GetStatementHash(requireNonNull(request.findRequestKey()), ticket.ticketId()),
                        ReadResult.StatementHash.class)
                .hash();
        if (hash != 0) {
            return hash == request.hashStatement();
        }
        String sql = ticket.sql();
        return sql.isEmpty()
                || ticket.isErased()
                || sql.equals(request.sql())
                || request.sql().regionMatches(0, sql, 0, MIN_RETAINED_SQL_LENGTH);
    }

    public boolean isRequestCommitted(RequestKey key) {
        return readState(new ReadRequest.GetCommittedRequest(key), ReadResult.CommittedRequest.class)
                        .request()
                != null;
    }

    /** The facts about any ticket that are no secret. */
    public record TicketOwner(String team, boolean isPrivileged) {}

    /** Returns null if the ticket does not exist. */
    public @Nullable TicketOwner findTicketOwner(long ticketId) {
        return readTickets(new ReadRequest.GetTicket(ticketId)).tickets().stream()
                .map(ticket -> new TicketOwner(ticket.team(), ticket.isPrivileged()))
                .findFirst()
                .orElse(null);
    }

    /** Returns the queued and running tickets, in ticket order. */
    public List<Ticket> listUnfinishedTickets(Identity identity) {
        return filterVisible(readTickets(new ReadRequest.ListUnfinishedTickets()), identity);
    }

    /** Runs a {@link ReadRequest.SearchTickets}. A null {@code team} means every team that {@code identity} may see. */
    public List<Ticket> searchTickets(@Nullable String team, TicketState state, int maxCount, Identity identity) {
        String searchedTeam = team == null && !identity.isAdministrator() ? identity.team() : team;
        if (searchedTeam != null && !identity.canSeeStatement(searchedTeam, /* isPrivileged= */ false)) {
            return List.of();
        }
        // The managers also return the team's privileged tickets, which may be hidden.
        for (int readCount = maxCount; ; readCount *= 2) {
            ReadResult.Tickets page = readTickets(new ReadRequest.SearchTickets(searchedTeam, state, readCount));
            List<Ticket> visible = filterVisible(page, identity);
            if (visible.size() >= maxCount || page.tickets().size() < readCount) {
                return visible.subList(0, Math.min(maxCount, visible.size()));
            }
        }
    }

    /** Returns the unfinished and the retained finished tickets as of one instant, in ticket order. */
    public List<Ticket> listTickets(Identity identity, boolean includesTexts) {
        ReadResult.Tickets unfinished = readTickets(new ReadRequest.ListUnfinishedTickets());
        List<Ticket> tickets = new ArrayList<>(filterVisible(unfinished, identity));
        streamHistory(unfinished.nextCursor(), identity, includesTexts).forEach(tickets::add);
        tickets.sort(Comparator.comparingLong(Ticket::ticketId));
        return tickets;
    }

    /** Returns the retained finished tickets in the order of {@link #searchTickets}, and reads them as they are consumed. */
    public Stream<Ticket> streamFinishedTickets(Identity identity) {
        long cursor = readTickets(new ReadRequest.ListUnfinishedTickets()).nextCursor();
        return streamHistory(cursor, identity, /* includesTexts= */ true);
    }

    private Stream<Ticket> streamHistory(long cursor, Identity identity, boolean includesTexts) {
        return Streams.stream(new FinishedTicketPages(
                        cursor,
                        includesTexts,
                        request -> controlPlane
                                .readState(request, ReadResult.EncodedTickets.class)
                                .thenApplyAsync(ReadResult.EncodedTickets::decodePage, Thread::startVirtualThread)))
                .flatMap(page -> filterVisible(page, identity).stream());
    }

    <R extends ReadResult> R readState(ReadRequest request, Class<R> resultType) {
        return awaitReply(controlPlane.readState(request, resultType));
    }

    Catalog readCatalog() {
        return awaitReply(controlPlane.synchronizeCatalog());
    }

    private ReadResult.Tickets readTickets(ReadRequest request) {
        return readState(request, ReadResult.Tickets.class);
    }

    public static List<Ticket> filterVisible(ReadResult.Tickets page, Identity identity) {
        return page.tickets().stream()
                .filter(ticket -> identity.canSeeStatement(ticket.team(), ticket.isPrivileged()))
                .map(ticket -> redactTicket(ticket, identity))
                .toList();
    }

    /** Removes an error message that {@code identity} may not see. It can quote any value that the statement has read. */
    public static Ticket redactTicket(Ticket ticket, Identity identity) {
        SqlError error = ticket.error();
        return error == null
                        || identity.canSeeOutput(ticket)
                        || DATA_FREE_ERROR_CLASSES.contains(
                                error.state().getCode().substring(0, 2))
                ? ticket
                : ticket.withError(
                        new SqlError(error.state(), "only the user who submitted the statement can see this error"));
    }
}
