package gangway.worker.exchange;

import com.google.common.collect.Iterables;
import gangway.control.ticket.WorkerGrant;
import gangway.transport.NodeAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Orders the messages that wait for a {@link SendWindow}. Teams share the bytes by their weights. Within a team the oldest
 * ticket of the highest priority goes first, so that shuffles finish one after another and a fault aborts little work. Some turns go to the query that has
 * sent least, so that none waits for the end of another. Not thread-safe.
 */
final class SendQueue {
    /** A query that has sent less gets every second turn of its team. */
    static final long SHORT_QUERY_BYTES = 32 << 10;

    /** One in this many turns goes to the query that has sent least, even if it is not short. */
    static final int TURNS_PER_ROUND = 8;

    /** Bounds the time for which a refund can delay the other teams. */
    private static final long MAX_REFUND_BYTES = 8 << 20;

    /** {@code send} passes the message to the connection. The pages stay in their stream until then. */
    record Message(NodeAddress peer, long byteCount, Runnable send) {}

    /** The messages of one query. */
    static final class QueryQueue {
        private final WorkerGrant grant;
        private final Queue<Message> messages = new ArrayDeque<>();
        private long sentBytes;

        QueryQueue(WorkerGrant grant) {
            this.grant = grant;
        }
    }

    private static final class TeamQueue {
        /** The queries that have messages. */
        final List<QueryQueue> queries = new ArrayList<>();

        /** The bytes that the team has sent, divided by its weight. */
        double virtualBytes;

        int turnIndex;
    }

    private static final Comparator<QueryQueue> BY_AGE = Comparator.<QueryQueue>comparingInt(
                    query -> query.grant.cpuRank())
            .thenComparingLong(query -> query.grant.ticketId());
    private static final Comparator<QueryQueue> BY_SENT_BYTES =
            Comparator.<QueryQueue>comparingLong(query -> query.sentBytes).thenComparing(BY_AGE);

    private final Map<String, TeamQueue> teamsByName = new HashMap<>();

    /** The {@code virtualBytes} of the team that sent last. A team that was idle starts here, so it saves up no share. */
    private double virtualBytes;

    /** The bytes that each team may send without a charge. */
    private final Map<String, Long> refundBytesByTeam = new HashMap<>();

    private long byteCount;

    long getByteCount() {
        return byteCount;
    }

    void addMessage(QueryQueue query, Message message) {
        byteCount += message.byteCount();
        if (query.messages.isEmpty()) {
            TeamQueue team = teamsByName.computeIfAbsent(query.grant.team(), _ -> new TeamQueue());
            team.virtualBytes = Math.max(team.virtualBytes, virtualBytes);
            team.queries.add(query);
        }
        query.messages.add(message);
    }

    /** A team with many queries has spread its share over them, so it loses more of it in a fault than the other teams. */
    void refundBytes(QueryQueue query) {
        String team = query.grant.team();
        refundBytesByTeam.put(
                team, Math.min(MAX_REFUND_BYTES, refundBytesByTeam.getOrDefault(team, 0L) + query.sentBytes));
    }

    void removeMessages(QueryQueue query) {
        query.messages.forEach(message -> byteCount -= message.byteCount());
        query.messages.clear();
        TeamQueue team = teamsByName.get(query.grant.team());
        if (team != null) {
            team.queries.remove(query);
        }
    }

    /** Removes and returns the next message whose peer passes {@code isReady}, or returns null. */
    @Nullable
    Message pollMessage(Predicate<NodeAddress> isReady) {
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
        if (refundBytesByTeam.computeIfPresent(
                        query.grant.team(),
                        (_, bytes) -> bytes < message.byteCount() ? null : bytes - message.byteCount())
                == null) {
            team.virtualBytes += (double) message.byteCount() / query.grant.teamWeight();
        }
        team.turnIndex = (team.turnIndex + 1) % TURNS_PER_ROUND;
        byteCount -= message.byteCount();
        query.sentBytes += message.byteCount();
        if (query.messages.isEmpty()) {
            team.queries.remove(query);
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
