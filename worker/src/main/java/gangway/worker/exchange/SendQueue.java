package gangway.worker.exchange;

import com.google.common.collect.Iterables;
import gangway.control.ticket.WorkerGrant;
import gangway.transport.NodeAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Orders the messages that wait for a {@link SendWindow}. Teams share the bytes by their weights. Within a team the oldest
 * ticket of the highest priority goes first, so that shuffles finish one after another and a fault aborts little work. Some turns go to the query that has
 * sent least, so that none waits for the end of another. Not thread-safe.
 *
 * <p>While an attempt that repeats a lost one has messages, it and all older tickets precede the teams' shares, oldest first. A fault costs
 * every running query the same time, which those that have waited longest could otherwise never make up. See journal/machine-loss.md.
 */
final class SendQueue {
    /** A query that has sent less gets every second turn of its team. */
    static final long SHORT_QUERY_BYTES = 32 << 10;

    /** One in this many turns goes to the query that has sent least, even if it is not short. */
    static final int TURNS_PER_ROUND = 8;

    /** One in this many turns follows the teams' shares even while repeated attempts wait. */
    static final int TURNS_PER_FAIR_TURN = 8;

    /** Bounds the time for which one team can delay the others after a fault. */
    static final long MAX_PRECEDING_BYTES = 8 << 20;

    /** {@code send} passes the message to the connection. The pages stay in their stream until then. */
    record Message(NodeAddress peer, long byteCount, Runnable send) {}

    /** The messages of one query. */
    static final class QueryQueue {
        private final WorkerGrant grant;
        private final boolean isRepeated;
        private final Queue<Message> messages = new ArrayDeque<>();
        private long sentBytes;

        private QueryQueue(WorkerGrant grant, boolean isRepeated) {
            this.grant = grant;
            this.isRepeated = isRepeated;
        }

        boolean hasMessages() {
            return !messages.isEmpty();
        }
    }

    private static final class TeamQueue {
        /** The queries that have messages. */
        final List<QueryQueue> queries = new ArrayList<>();

        /** The bytes that the team has sent, divided by its weight. */
        double virtualBytes;

        int turnIndex;
    }

    private static final Comparator<QueryQueue> BY_TICKET = Comparator.comparingLong(query -> query.grant.ticketId());
    private static final Comparator<QueryQueue> BY_AGE = Comparator.<QueryQueue>comparingInt(
                    query -> query.grant.cpuRank())
            .thenComparingLong(query -> query.grant.ticketId());
    private static final Comparator<QueryQueue> BY_SENT_BYTES =
            Comparator.<QueryQueue>comparingLong(query -> query.sentBytes).thenComparing(BY_AGE);

    private final Map<String, TeamQueue> teamsByName = new HashMap<>();

    /** The {@code virtualBytes} of the team that sent last. A team that was idle starts here, so it saves up no share. */
    private double virtualBytes;

    /** The bytes that each team has sent ahead of the shares, and without a charge, since the latest repeated attempt began. */
    private final Map<String, Long> precedingBytesByTeam = new HashMap<>();

    /** The repeated attempts that have messages. */
    private final Set<QueryQueue> repeatedQueries = new HashSet<>();

    private int turnIndex;
    private long byteCount;

    long getByteCount() {
        return byteCount;
    }

    QueryQueue openQuery(WorkerGrant grant, boolean isRepeated) {
        if (isRepeated) {
            precedingBytesByTeam.clear();
        }
        return new QueryQueue(grant, isRepeated);
    }

    void addMessage(QueryQueue query, Message message) {
        byteCount += message.byteCount();
        if (query.messages.isEmpty()) {
            TeamQueue team = teamsByName.computeIfAbsent(query.grant.team(), _ -> new TeamQueue());
            team.virtualBytes = Math.max(team.virtualBytes, virtualBytes);
            team.queries.add(query);
            if (query.isRepeated) {
                repeatedQueries.add(query);
            }
        }
        query.messages.add(message);
    }

    void removeMessages(QueryQueue query) {
        query.messages.forEach(message -> byteCount -= message.byteCount());
        query.messages.clear();
        removeQuery(query);
    }

    private void removeQuery(QueryQueue query) {
        if (query.isRepeated) {
            repeatedQueries.remove(query);
        }
        TeamQueue team = teamsByName.get(query.grant.team());
        if (team != null) {
            team.queries.remove(query);
        }
    }

    /** Removes and returns the next message whose peer passes {@code isReady}, or returns null. */
    @Nullable
    Message pollMessage(Predicate<NodeAddress> isReady) {
        Message message = turnIndex == 0 || repeatedQueries.isEmpty() ? null : pollByTicket(isReady);
        if (message == null) {
            message = pollByShares(isReady);
        }
        if (message != null) {
            turnIndex = (turnIndex + 1) % TURNS_PER_FAIR_TURN;
        }
        return message;
    }

    private @Nullable Message pollByTicket(Predicate<NodeAddress> isReady) {
        long maxTicketId = Collections.max(repeatedQueries, BY_TICKET).grant.ticketId();
        List<QueryQueue> queries = teamsByName.values().stream()
                .flatMap(team -> team.queries.stream())
                .filter(query -> query.grant.ticketId() <= maxTicketId
                        && precedingBytesByTeam.getOrDefault(query.grant.team(), 0L) < MAX_PRECEDING_BYTES)
                .sorted(BY_TICKET)
                .toList();
        for (QueryQueue query : queries) {
            Message message = removeFirstReady(query.messages, isReady);
            if (message != null) {
                precedingBytesByTeam.merge(query.grant.team(), message.byteCount(), Long::sum);
                recordSend(query, message);
                return message;
            }
        }
        return null;
    }

    private @Nullable Message pollByShares(Predicate<NodeAddress> isReady) {
        List<TeamQueue> teams = new ArrayList<>(teamsByName.size());
        for (TeamQueue team : teamsByName.values()) {
            if (!team.queries.isEmpty()) {
                teams.add(team);
            }
        }
        if (teams.isEmpty()) {
            teamsByName.clear();
            virtualBytes = 0;
        }
        teams.sort(Comparator.comparingDouble(team -> team.virtualBytes));
        for (TeamQueue team : teams) {
            team.queries.sort(chooseOrder(team));
            for (QueryQueue query : team.queries) {
                Message message = removeFirstReady(query.messages, isReady);
                if (message != null) {
                    chargeMessage(team, query, message);
                    recordSend(query, message);
                    return message;
                }
            }
        }
        return null;
    }

    private static Comparator<QueryQueue> chooseOrder(TeamQueue team) {
        boolean isTurnOfShortQuery =
                team.turnIndex % 2 == 0 && Iterables.any(team.queries, query -> query.sentBytes < SHORT_QUERY_BYTES);
        return team.turnIndex == 0 || isTurnOfShortQuery ? BY_SENT_BYTES : BY_AGE;
    }

    private void chargeMessage(TeamQueue team, QueryQueue query, Message message) {
        virtualBytes = Math.max(virtualBytes, team.virtualBytes);
        team.virtualBytes += (double) message.byteCount() / query.grant.teamWeight();
        team.turnIndex = (team.turnIndex + 1) % TURNS_PER_ROUND;
    }

    private void recordSend(QueryQueue query, Message message) {
        byteCount -= message.byteCount();
        query.sentBytes += message.byteCount();
        if (query.messages.isEmpty()) {
            removeQuery(query);
        }
    }

    private static @Nullable Message removeFirstReady(Queue<Message> messages, Predicate<NodeAddress> isReady) {
        for (Iterator<Message> iterator = messages.iterator(); iterator.hasNext(); ) {
            Message message = iterator.next();
            if (isReady.test(message.peer())) {
                iterator.remove();
                return message;
            }
        }
        return null;
    }
}
