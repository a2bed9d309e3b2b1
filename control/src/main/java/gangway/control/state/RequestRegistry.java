package gangway.control.state;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import gangway.columnar.SinceVersion;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.StateSizes;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.RequestKey;
import gangway.control.ticket.RequestRecord;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a client may come back for: the request ids of committed transactions, the tickets that a repeated submission
 * joins, and the finished tickets of such submissions. Every limit is per team, so no team evicts another's entries.
 */
public final class RequestRegistry {
    static final long RETENTION_MILLIS = 24 * 3_600_000L;

    /** A team at this limit can't commit with a request id, because forgetting an id would let a retry write twice. */
    static final long MAX_COMMITTED_BYTES_PER_TEAM = 32L << 20;

    /** That limit from cluster version 2 on, where {@link StateMemory} bounds the sum of all teams. */
    static final long MAX_COMMITTED_BYTES_PER_TEAM_SINCE_VERSION_2 = 128L << 20;

    static final int JOINABLE_TICKET_COUNT_PER_TEAM = 20_000;
    static final int FINISHED_TICKET_COUNT_PER_TEAM = 1_000;

    private static final int OBJECT_BYTES = 64;

    /** No team has this name. */
    private static final String NO_TEAM = "";

    /** The replicated fields. Each team's elements are in order of age. */
    public record Snapshot(
            List<Commit> commits,
            List<Submission> submissions,
            List<Ticket> finishedTickets,
            @SinceVersion(2) PackedRequests.@Nullable Snapshot packedRequests) {
        public static final Snapshot EMPTY = new Snapshot(List.of(), List.of(), List.of(), null);
    }

    /**
     * A committed transaction.
     *
     * @param ticket the ticket of a detached write, which is the answer to its repeat
     */
    public record Commit(
            RequestRecord request,
            long clusterTimeMillis,
            @Nullable Ticket ticket) {}

    /** The finished ticket of a detached statement or a read that had a request id. */
    public record Submission(String team, RequestKey key, long ticketId, boolean isDetached, long statementHash) {}

    private static final class TeamRequests {
        final Queue<Commit> commits = new ArrayDeque<>();
        final SequencedSet<Submission> submissions = new LinkedHashSet<>();
        final SequencedMap<Long, Ticket> finishedTicketsById = new LinkedHashMap<>();
        long committedBytes;
        long finishedBytes;
    }

    private final ApplyContext context;
    private final TicketHistory history;
    private final Map<String, TeamRequests> requestsByTeam = new TreeMap<>();
    private final PackedRequests packedRequests;
    private final Map<RequestKey, Commit> commitsByKey = new HashMap<>();
    private final Map<Long, Ticket> committedTicketsById = new HashMap<>();
    private final Map<RequestKey, Submission> finishedSubmissionsByKey = new HashMap<>();

    /** In ticket order. It is derived from the unfinished tickets. */
    private final ListMultimap<RequestKey, Submission> unfinishedSubmissionsByKey = ArrayListMultimap.create();

    /** The size of all teams' finished tickets and submissions. */
    private long finishedBytes;

    RequestRegistry(ApplyContext context, TicketHistory history, Snapshot snapshot) {
        this.context = context;
        this.history = history;
        packedRequests = new PackedRequests(snapshot.packedRequests());
        snapshot.commits().forEach(this::addCommit);
        snapshot.submissions().forEach(this::addFinishedSubmission);
        snapshot.finishedTickets().forEach(this::retainTicket);
    }

    void onTicketAdded(long ticketId, QueryRequest request) {
        RequestKey key = findJoinKey(request);
        if (key != null) {
            unfinishedSubmissionsByKey.put(
                    key, new Submission(request.team(), key, ticketId, request.isDetached(), request.hashStatement()));
        }
    }

    void onTicketFinished(Ticket ticket, QueryRequest request) {
        RequestKey key = findJoinKey(request);
        if (key != null) {
            List<Submission> unfinished = unfinishedSubmissionsByKey.get(key);
            Submission submission = unfinished.remove(
                    Iterables.indexOf(unfinished, candidate -> candidate.ticketId() == ticket.ticketId()));
            Submission earlier = finishedSubmissionsByKey.get(key);
            if (submission.isDetached() || earlier == null || !earlier.isDetached()) {
                addFinishedSubmission(submission);
            }
        }
        if (key != null || request.isDetached()) {
            retainTicket(ticket);
        }
    }

    /**
     * Returns the ticket that answers {@code request}, or null if it needs a new one. A detached statement gets the ticket
     * of its request id, whose statement the coordinator then compares with its own. A connection's read gets only that
     * of the same statement, unless it failed.
     */
    @Nullable
    Long findTicketToJoin(QueryRequest request) {
        RequestKey key = findJoinKey(request);
        if (key == null) {
            return null;
        }
        if (request.isDetached()) {
            return findTicketId(key);
        }
        long statementHash = request.hashStatement();
        for (Submission unfinished : unfinishedSubmissionsByKey.get(key)) {
            if (unfinished.statementHash() == statementHash) {
                return unfinished.ticketId();
            }
        }
        Submission finished = finishedSubmissionsByKey.get(key);
        Ticket ticket = finished == null || finished.statementHash() != statementHash
                ? null
                : findFinishedTicket(finished.ticketId());
        return ticket != null && ticket.state() == TicketState.SUCCEEDED ? ticket.ticketId() : null;
    }

    /** Updates this registry's copy of a finished ticket, if it has one. */
    void addCpuTime(String teamName, long ticketId, long cpuMillis) {
        TeamRequests team = requestsByTeam.get(teamName);
        if (team != null) {
            team.finishedTicketsById.computeIfPresent(ticketId, (_, ticket) -> {
                Ticket updated = ticket.withCpuMillis(ticket.cpuMillis() + cpuMillis);
                countEntry(team, ticket, -1);
                countEntry(team, updated, 1);
                return updated;
            });
        }
    }

    void forgetResult(QueryRequest request, long ticketId) {
        Submission finished = finishedSubmissionsByKey.get(request.findRequestKey());
        Ticket ticket = findFinishedTicket(ticketId);
        boolean isSucceededRead =
                ticket != null && ticket.state() == TicketState.SUCCEEDED && ticket.writtenRowCount() == null;
        if (isSucceededRead
                && finished != null
                && finished.ticketId() == ticketId
                && finished.statementHash() == request.hashStatement()) {
            finishedSubmissionsByKey.remove(finished.key());
            removeSubmission(finished);
        }
    }

    /** Returns the ticket of the detached statement with {@code key}, if it can be looked up. */
    @Nullable
    Long findTicketId(RequestKey key) {
        Commit commit = commitsByKey.get(key);
        if (commit != null && commit.ticket() != null) {
            return commit.ticket().ticketId();
        }
        for (Submission unfinished : unfinishedSubmissionsByKey.get(key)) {
            if (unfinished.isDetached()) {
                return unfinished.ticketId();
            }
        }
        Submission finished = finishedSubmissionsByKey.get(key);
        return finished != null && finished.isDetached() && findFinishedTicket(finished.ticketId()) != null
                ? finished.ticketId()
                : null;
    }

    /** Returns the statement hash of the detached ticket {@code ticketId} with {@code key}, or 0 if it is unknown. */
    long findStatementHash(RequestKey key, long ticketId) {
        RequestRecord committed = findCommittedRequest(key);
        return Stream.concat(
                        unfinishedSubmissionsByKey.get(key).stream(),
                        Stream.ofNullable(finishedSubmissionsByKey.get(key)))
                .filter(submission -> submission.ticketId() == ticketId)
                .mapToLong(Submission::statementHash)
                .findFirst()
                .orElse(committed == null ? 0 : committed.findDetachedHash());
    }

    @Nullable
    Ticket findFinishedTicket(long ticketId) {
        Ticket ticket = committedTicketsById.get(ticketId);
        for (Iterator<TeamRequests> teams = requestsByTeam.values().iterator(); ticket == null && teams.hasNext(); ) {
            ticket = teams.next().finishedTicketsById.get(ticketId);
        }
        return ticket != null ? ticket : history.findTicket(ticketId);
    }

    @Nullable
    RequestRecord findCommittedRequest(RequestKey key) {
        Commit commit = commitsByKey.get(key);
        return commit == null ? packedRequests.findRequest(key) : commit.request();
    }

    /** Throws if one of the ids has been committed, or if the team can't store another record. */
    void checkCommit(RequestRecord request) {
        for (RequestKey key : request.keys()) {
            if (commitsByKey.containsKey(key) || packedRequests.hasKey(key)) {
                throw new SqlException(key.createAlreadyCommittedError());
            }
        }
        long addedBytes =
                request.summary() == null ? estimateBytes(request, null) : PackedRequests.estimateBytes(request);
        long limitBytes = context.clusterVersion >= 2
                ? MAX_COMMITTED_BYTES_PER_TEAM_SINCE_VERSION_2
                : MAX_COMMITTED_BYTES_PER_TEAM;
        if (getCommittedBytes(request.team()) + addedBytes > limitBytes) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "the request ids that team \"%s\" has committed in the last %s hours exceed its %s MiB"
                            .formatted(request.team(), RETENTION_MILLIS / 3_600_000, limitBytes >> 20),
                    "Retry later, or combine writes into fewer transactions.");
        }
    }

    /** Records a transaction that has passed {@link #checkCommit}, after its tickets have finished. */
    void recordCommit(RequestRecord request) {
        if (request.summary() != null) {
            packedRequests.addRequest(request, context.clusterTimeMillis);
            return;
        }
        Submission submission = finishedSubmissionsByKey.get(request.keys().getFirst());
        Ticket ticket =
                submission != null && submission.isDetached() ? findFinishedTicket(submission.ticketId()) : null;
        addCommit(new Commit(request, context.clusterTimeMillis, ticket));
    }

    /** Forgets the commits that are older than {@link #RETENTION_MILLIS}. */
    void expireCommits() {
        packedRequests.expireRequests(context.clusterTimeMillis - RETENTION_MILLIS);
        for (TeamRequests team : requestsByTeam.values()) {
            while (!team.commits.isEmpty()
                    && team.commits.element().clusterTimeMillis() + RETENTION_MILLIS < context.clusterTimeMillis) {
                Commit commit = team.commits.remove();
                team.committedBytes -= estimateBytes(commit.request(), commit.ticket());
                unindexCommit(commit);
            }
        }
    }

    /**
     * Forgets the entries of a dropped team. The commits of named users stay, outside every team's limit, because such a
     * user may still repeat one. The user that exists without {@code CREATE USER} has ended with the team of its name.
     */
    void detachTeam(String name) {
        packedRequests.detachTeam(name, NO_TEAM);
        TeamRequests team = requestsByTeam.remove(name);
        if (team == null) {
            return;
        }
        team.submissions.forEach(submission -> finishedSubmissionsByKey.remove(submission.key()));
        finishedBytes -= team.finishedBytes;
        for (Commit commit : team.commits) {
            unindexCommit(commit);
            RequestRecord request = commit.request();
            RequestKey key = request.keys().getFirst();
            if (key.userId() != 0 || !key.userName().equals(name)) {
                addCommit(new Commit(
                        new RequestRecord(
                                NO_TEAM,
                                request.keys(),
                                request.statements(),
                                request.parameterOidsByStatement(),
                                request.parameterKindDigest(),
                                request.temporaryNames(),
                                request.removedTemporaryNames(),
                                null),
                        commit.clusterTimeMillis(),
                        commit.ticket() == null ? null : commit.ticket().toPrivileged()));
            }
        }
    }

    /**
     * Returns an upper estimate of the heap that the committed request ids take. It is equal on all managers, and costs one
     * addition per team. {@link #checkCommit} bounds it.
     */
    long getCommittedBytes() {
        return packedRequests.getByteCount()
                + requestsByTeam.values().stream()
                        .mapToLong(team -> team.committedBytes)
                        .sum();
    }

    /** Returns the part of {@link #getCommittedBytes()} that {@code teamName} holds. */
    long getCommittedBytes(String teamName) {
        TeamRequests team = requestsByTeam.get(teamName);
        return packedRequests.getByteCount(teamName) + (team == null ? 0 : team.committedBytes);
    }

    /** Returns the finished tickets of which this registry has a copy. */
    Set<Long> listRetainedTicketIds() {
        Set<Long> ticketIds = new HashSet<>(committedTicketsById.keySet());
        requestsByTeam.values().forEach(team -> ticketIds.addAll(team.finishedTicketsById.keySet()));
        return ticketIds;
    }

    /** Erases the texts of the tickets whose id {@code isErased}. Their request ids and statement hashes stay. */
    void eraseTexts(LongPredicate isErased) {
        for (TeamRequests team : requestsByTeam.values()) {
            team.finishedTicketsById.replaceAll((ticketId, ticket) -> {
                if (!isErased.test(ticketId)) {
                    return ticket;
                }
                countEntry(team, ticket, -1);
                countEntry(team, ticket.eraseTexts(), 1);
                return ticket.eraseTexts();
            });
            List<Commit> commits = List.copyOf(team.commits);
            team.commits.clear();
            commits.forEach(commit -> team.commits.add(eraseCommit(team, commit, isErased)));
        }
    }

    private Commit eraseCommit(TeamRequests team, Commit commit, LongPredicate isErased) {
        Ticket ticket = commit.ticket();
        if (ticket == null || ticket.isErased() || !isErased.test(ticket.ticketId())) {
            return commit;
        }
        Commit erased = new Commit(commit.request(), commit.clusterTimeMillis(), ticket.eraseTexts());
        team.committedBytes += Ticket.ERASED_TEXT.length() - ticket.sql().length();
        indexCommit(erased);
        return erased;
    }

    private void unindexCommit(Commit commit) {
        commit.request().keys().forEach(commitsByKey::remove);
        if (commit.ticket() != null) {
            committedTicketsById.remove(commit.ticket().ticketId());
        }
    }

    Snapshot createSnapshot() {
        Snapshot snapshot =
                new Snapshot(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), packedRequests.createSnapshot());
        for (TeamRequests team : requestsByTeam.values()) {
            snapshot.commits().addAll(team.commits);
            snapshot.submissions().addAll(team.submissions);
            snapshot.finishedTickets().addAll(team.finishedTicketsById.values());
        }
        return snapshot;
    }

    /** A connection's write joins no ticket: only the commit of its transaction tells whether it is a repeat. */
    private static @Nullable RequestKey findJoinKey(QueryRequest request) {
        return request.isDetached() || !request.isWrite() ? request.findRequestKey() : null;
    }

    private void addCommit(Commit commit) {
        TeamRequests team = getTeam(commit.request().team());
        team.commits.add(commit);
        team.committedBytes += estimateBytes(commit.request(), commit.ticket());
        indexCommit(commit);
    }

    private void indexCommit(Commit commit) {
        commit.request().keys().forEach(key -> commitsByKey.put(key, commit));
        if (commit.ticket() != null) {
            committedTicketsById.put(commit.ticket().ticketId(), commit.ticket());
        }
    }

    private void addFinishedSubmission(Submission submission) {
        Submission replaced = finishedSubmissionsByKey.put(submission.key(), submission);
        if (replaced != null) {
            removeSubmission(replaced);
        }
        TeamRequests team = getTeam(submission.team());
        team.submissions.add(submission);
        countEntry(team, submission, 1);
        if (team.submissions.size() > JOINABLE_TICKET_COUNT_PER_TEAM) {
            forgetOldestSubmission(team);
        }
    }

    private void removeSubmission(Submission submission) {
        TeamRequests team = getTeam(submission.team());
        team.submissions.remove(submission);
        countEntry(team, submission, -1);
    }

    private void forgetOldestSubmission(TeamRequests team) {
        finishedSubmissionsByKey.remove(team.submissions.getFirst().key());
        removeSubmission(team.submissions.getFirst());
    }

    private void retainTicket(Ticket ticket) {
        TeamRequests team = getTeam(ticket.team());
        team.finishedTicketsById.put(ticket.ticketId(), ticket);
        countEntry(team, ticket, 1);
        if (team.finishedTicketsById.size() > FINISHED_TICKET_COUNT_PER_TEAM) {
            countEntry(team, team.finishedTicketsById.pollFirstEntry().getValue(), -1);
        }
    }

    long getFinishedBytes() {
        return finishedBytes;
    }

    /** Forgets the oldest finished tickets and submissions of the largest teams, until all take at most {@code maxBytes}. */
    void limitFinishedBytes(long maxBytes) {
        while (finishedBytes > maxBytes) {
            TeamRequests team =
                    Collections.max(requestsByTeam.values(), Comparator.comparingLong(other -> other.finishedBytes));
            // Both lists shrink to the same fraction of their limits.
            if (team.finishedTicketsById.size() * JOINABLE_TICKET_COUNT_PER_TEAM
                    > team.submissions.size() * FINISHED_TICKET_COUNT_PER_TEAM) {
                countEntry(team, team.finishedTicketsById.pollFirstEntry().getValue(), -1);
            } else {
                forgetOldestSubmission(team);
            }
        }
    }

    /** {@code sign} is 1 for a finished ticket or submission that was added, and -1 for one that was removed. */
    private void countEntry(TeamRequests team, Record entry, int sign) {
        long changeBytes = sign * (2L * OBJECT_BYTES + StateSizes.measureValue(entry));
        team.finishedBytes += changeBytes;
        finishedBytes += changeBytes;
    }

    private TeamRequests getTeam(String name) {
        return requestsByTeam.computeIfAbsent(name, _ -> new TeamRequests());
    }

    private static long estimateBytes(RequestRecord request, @Nullable Ticket ticket) {
        return OBJECT_BYTES
                + request.keys().stream()
                        .mapToLong(key -> 2L * OBJECT_BYTES + key.requestId().length())
                        .sum()
                + (long) request.statements().size() * OBJECT_BYTES
                + request.parameterOidsByStatement().values().stream()
                        .mapToLong(oids -> OBJECT_BYTES + (long) Integer.BYTES * oids.length)
                        .sum()
                + Stream.concat(request.temporaryNames().stream(), request.removedTemporaryNames().stream())
                        .mapToLong(name -> OBJECT_BYTES + name.length())
                        .sum()
                + (ticket == null ? 0 : 4 * OBJECT_BYTES + ticket.sql().length());
    }
}
