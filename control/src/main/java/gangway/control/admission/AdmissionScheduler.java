package gangway.control.admission;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Team;
import gangway.control.catalog.TeamSettings;
import gangway.control.protocol.ReadResult;
import gangway.plan.ResourceVector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The admission policy.
 *
 * <ol>
 *   <li>Only a team's head is a candidate, and a head that waits for its own team's limit blocks no other team.
 *   <li>Candidates are tried in order of current share: the team's reserved threads over its weight.
 *   <li>The first candidate that does not fit the workers' capacity gets the <em>earmark</em>. It holds nothing, but
 *       the others are admitted only where they leave room for it.
 *   <li>The candidate that has been a head longest, if for {@link #AGING_THRESHOLD_MILLIS}, goes first and keeps the
 *       earmark until it is admitted. The next one is chosen {@link #AGING_INTERVAL_MILLIS} later.
 *   <li>In a team with the backfill order, later tickets may then overtake a blocked head if they leave room for it.
 * </ol>
 *
 * <p>{@code docs/architecture/promises.md} proves the resulting bound on the wait.
 */
public final class AdmissionScheduler {
    public static final long AGING_THRESHOLD_MILLIS = 5_000;
    public static final long AGING_INTERVAL_MILLIS = 1_000;

    /** How many tickets that do not fit a pass skips in one backfill queue. It bounds the cost of a pass,
     * and is part of the stored format. */
    private static final int BACKFILL_DEPTH = 128;

    private static final Comparator<AdmissionRequest> SHARE_ORDER = (left, right) -> {
        int order = Double.compare(left.team.getShare(), right.team.getShare());
        return order != 0 ? order : Long.compare(left.ticketId, right.ticketId);
    };

    /** The replicated fields, other than those of the requests. {@code agedTicketId} is 0 if there is none. */
    public record Snapshot(Map<String, Long> lastSequenceByTeam, long agedTicketId, long nextAgingAtMillis) {}

    private final CapacityLedger ledger = new CapacityLedger();

    /** In name order. */
    private ImmutableMap<String, TeamQueue> teamsByName = ImmutableMap.of();

    private @Nullable AdmissionRequest earmarkHolder;
    private long oldestBlockedSinceMillis;
    private int queuedCount;
    private long agedTicketId;
    private long nextAgingAtMillis;
    private long nextPassAtMillis = Long.MAX_VALUE;

    public CapacityLedger getLedger() {
        return ledger;
    }

    /** Adds, updates and removes teams. A removed team must have no request. */
    public void setTeams(Map<String, Team> teams) {
        ImmutableMap.Builder<String, TeamQueue> queues = ImmutableMap.builder();
        new TreeMap<>(teams).forEach((name, team) -> {
            TeamQueue queue = requireNonNullElseGet(teamsByName.get(name), () -> new TeamQueue(team));
            queue.setDefinition(team);
            queues.put(name, queue);
        });
        teamsByName = queues.buildOrThrow();
    }

    /** Appends a request without a vector to the team's queue. */
    public AdmissionRequest enqueueTicket(long ticketId, String teamName) {
        TeamQueue team = getTeam(teamName);
        AdmissionRequest request = new AdmissionRequest(ticketId, team, ++team.lastSequence);
        requeueRequest(request);
        return request;
    }

    /** Inserts a withdrawn request into its team's queue by its sequence, without a vector. */
    public void requeueRequest(AdmissionRequest request) {
        queuedCount++;
        request.isQueued = true;
        request.setVector(null);
        request.team.addRequest(request);
    }

    /** Removes the request from its queue, or frees its threads. */
    public void withdrawRequest(AdmissionRequest request) {
        if (request.isQueued) {
            queuedCount--;
            request.isQueued = false;
            request.headSinceMillis = AdmissionRequest.NOT_HEAD;
            request.team.removeRequest(request);
        } else if (request.grantIndex != 0) {
            ledger.releaseThreads(request);
            request.team.releaseThreads(request);
            request.grantIndex = 0;
            request.isBackfilled = false;
        }
    }

    /** Runs one admission pass. Returns the admitted requests, whose grant indexes follow {@code lastIndex}. */
    public List<AdmissionRequest> admitRequests(long nowMillis, long lastIndex) {
        List<AdmissionRequest> candidates = new ArrayList<>();
        for (TeamQueue team : teamsByName.values()) {
            addCandidate(team, nowMillis, candidates);
        }
        setEarmark(null);
        oldestBlockedSinceMillis = AdmissionRequest.NOT_HEAD;
        List<AdmissionRequest> admitted = new ArrayList<>();
        AdmissionRequest agedHead = selectAgedHead(candidates, nowMillis);
        candidates.remove(agedHead);
        Queue<AdmissionRequest> candidatesByShare = new PriorityQueue<>(SHARE_ORDER);
        candidatesByShare.addAll(candidates);

        for (AdmissionRequest head = agedHead != null ? agedHead : candidatesByShare.poll();
                head != null;
                head = candidatesByShare.poll()) {
            if (!isBlocked(head)) {
                grantRequest(head, lastIndex, admitted);
                addCandidate(head.team, nowMillis, candidatesByShare);
            } else if (earmarkHolder == null) {
                setEarmark(head);
                // Free threads only decrease during a pass, so the heads that do not fit now need no sorting.
                candidatesByShare.removeIf(this::isBlocked);
            }
        }
        if (agedHead != null && !agedHead.isQueued) {
            agedTicketId = 0;
            nextAgingAtMillis = nowMillis + AGING_INTERVAL_MILLIS;
        }
        nextPassAtMillis = agedTicketId == 0 && earmarkHolder != null
                ? Math.max(nextAgingAtMillis, oldestBlockedSinceMillis + AGING_THRESHOLD_MILLIS)
                : Long.MAX_VALUE;
        backfillTeams(lastIndex, admitted);
        return admitted;
    }

    /** Returns the time at which aging alone can change the result of a pass, or {@code Long.MAX_VALUE}. */
    public long getNextPassAtMillis() {
        return nextPassAtMillis;
    }

    public boolean hasQueuedRequests() {
        return queuedCount > 0;
    }

    public ReadResult.TeamStatus getTeamStatus(String teamName) {
        TeamQueue team = getTeam(teamName);
        return new ReadResult.TeamStatus(team.definition, team.requestsBySequence.size(), team.grantCount);
    }

    public long getReservedThreads(String teamName) {
        return getTeam(teamName).reservedThreads.getTotal();
    }

    public ReadResult.TeamReservations listTeamReservations() {
        Map<String, ResourceVector> vectorsByTeam = new TreeMap<>();
        teamsByName.forEach((name, team) -> {
            if (team.reservedThreads.getTotal() > 0) {
                vectorsByTeam.put(name, team.reservedThreads.toVector());
            }
        });
        return new ReadResult.TeamReservations(vectorsByTeam);
    }

    /** Returns the first request of the team's queue, or null. */
    public @Nullable AdmissionRequest findHead(String teamName) {
        return getTeam(teamName).head;
    }

    /** Returns false while grants that predate a lowered limit keep the team above it. */
    public boolean isWithinLimit(String teamName) {
        TeamQueue team = teamsByName.get(teamName);
        return team == null || team.reservedThreads.getMaximum() <= team.getThreadLimit();
    }

    /** Returns an explainer for the result of the latest pass, valid until the next change. */
    public QueueExplainer createExplainer(Catalog catalog) {
        return new QueueExplainer(catalog, ledger, earmarkHolder == null ? 0 : earmarkHolder.ticketId);
    }

    public Snapshot createSnapshot() {
        return new Snapshot(
                ImmutableSortedMap.copyOf(Maps.transformValues(teamsByName, team -> team.lastSequence)),
                agedTicketId,
                nextAgingAtMillis);
    }

    /** Restores a new scheduler whose teams and workers are set, and returns the requests by ticket id. */
    public Map<Long, AdmissionRequest> restoreSnapshot(
            Snapshot snapshot, List<AdmissionRequest.Snapshot> requestSnapshots) {
        snapshot.lastSequenceByTeam().forEach((name, sequence) -> getTeam(name).lastSequence = sequence);
        agedTicketId = snapshot.agedTicketId();
        nextAgingAtMillis = snapshot.nextAgingAtMillis();
        nextPassAtMillis = 0;
        Map<Long, AdmissionRequest> requests = new HashMap<>();
        requestSnapshots.stream()
                .sorted(Comparator.comparingLong(AdmissionRequest.Snapshot::grantIndex))
                .forEach(saved -> {
                    AdmissionRequest request =
                            new AdmissionRequest(saved.ticketId(), getTeam(saved.team()), saved.sequence());
                    if (saved.isQueued()) {
                        requeueRequest(request);
                    }
                    request.vector = saved.vector();
                    request.headSinceMillis = saved.headSinceMillis();
                    request.isBackfilled = saved.isBackfilled();
                    request.needsSpacePriority = saved.needsSpacePriority();
                    if (saved.grantIndex() != 0) {
                        reserveThreads(request, saved.grantIndex());
                    }
                    requests.put(request.ticketId, request);
                });
        return requests;
    }

    /** Returns whether the candidate lacks capacity, and records its age if so. */
    private boolean isBlocked(AdmissionRequest candidate) {
        if (ledger.fitsCapacity(candidate)) {
            return false;
        }
        oldestBlockedSinceMillis = Math.min(oldestBlockedSinceMillis, candidate.headSinceMillis);
        return true;
    }

    private static void addCandidate(TeamQueue team, long nowMillis, Collection<AdmissionRequest> candidates) {
        AdmissionRequest head = team.getRunnableHead();
        if (head != null) {
            head.headSinceMillis = Math.min(head.headSinceMillis, nowMillis);
            if (team.fitsLimit(head)) {
                candidates.add(head);
            }
        }
    }

    private @Nullable AdmissionRequest selectAgedHead(List<AdmissionRequest> candidates, long nowMillis) {
        AdmissionRequest oldest = null;
        for (AdmissionRequest candidate : candidates) {
            if (candidate.ticketId == agedTicketId) {
                return candidate;
            }
            if (oldest == null || candidate.headSinceMillis < oldest.headSinceMillis) {
                oldest = candidate;
            }
        }
        if (oldest == null
                || nowMillis < Math.max(nextAgingAtMillis, oldest.headSinceMillis + AGING_THRESHOLD_MILLIS)) {
            agedTicketId = 0;
            return null;
        }
        agedTicketId = oldest.ticketId;
        return oldest;
    }

    private void backfillTeams(long lastIndex, List<AdmissionRequest> admitted) {
        List<AdmissionRequest> blockedHeads = new ArrayList<>();
        for (TeamQueue team : teamsByName.values()) {
            AdmissionRequest head = team.definition.settings().queueOrder() == TeamSettings.QueueOrder.BACKFILL
                    ? team.getRunnableHead()
                    : null;
            if (head != null) {
                blockedHeads.add(head);
            }
        }
        blockedHeads.sort(SHARE_ORDER);
        for (AdmissionRequest head : blockedHeads) {
            NavigableMap<Long, AdmissionRequest> queue = head.team.requestsBySequence;
            int skippedCount = 0;
            for (var entry = queue.higherEntry(head.sequence);
                    entry != null && skippedCount < BACKFILL_DEPTH;
                    entry = queue.higherEntry(entry.getKey())) {
                AdmissionRequest request = entry.getValue();
                if (canOvertake(request, head)) {
                    request.isBackfilled = true;
                    grantRequest(request, lastIndex, admitted);
                } else {
                    skippedCount++;
                }
            }
        }
    }

    /**
     * A head that fits its team's limit must continue to fit. Any other head must fit as soon as the grants that were
     * made in ticket order have ended, so only backfilled threads count against it.
     */
    private boolean canOvertake(AdmissionRequest request, AdmissionRequest head) {
        TeamQueue team = head.team;
        if (request.vector == null || !team.fitsLimit(request) || !ledger.fitsCapacity(request)) {
            return false;
        }
        ThreadCounts countedThreads = team.fitsLimit(head) ? team.reservedThreads : team.backfilledThreads;
        for (ResourceVector.Run run : request.requireVector().runs()) {
            for (int workerIndex = run.firstWorker(); workerIndex < run.getEndWorker(); workerIndex++) {
                if (countedThreads.get(workerIndex)
                                + run.threadCount()
                                + head.requireVector().getThreads(workerIndex)
                        > team.getThreadLimit()) {
                    return false;
                }
            }
        }
        return true;
    }

    private void grantRequest(AdmissionRequest request, long lastIndex, List<AdmissionRequest> admitted) {
        withdrawRequest(request);
        admitted.add(request);
        reserveThreads(request, lastIndex + admitted.size());
    }

    private void reserveThreads(AdmissionRequest request, long grantIndex) {
        request.grantIndex = grantIndex;
        ledger.reserveThreads(request);
        request.team.reserveThreads(request);
    }

    private void setEarmark(@Nullable AdmissionRequest holder) {
        earmarkHolder = holder;
        ledger.setEarmark(holder);
    }

    private TeamQueue getTeam(String teamName) {
        return requireNonNull(teamsByName.get(teamName), teamName);
    }
}
