package gangway.control.admission;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Team;
import gangway.control.protocol.Admission;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Priority;
import gangway.plan.ResourceVector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The admission policy.
 *
 * <ol>
 *   <li>Only a team's head is a candidate, and a head that waits for its own team's limit blocks no other team.
 *   <li>While the workers are saturated, a small ticket of a busy team gets its minimal vector.
 *   <li>Candidates are tried in order of share: the team's recent use of threads over its weight.
 *   <li>The first candidate that does not fit the workers' capacity gets the <em>earmark</em>. It holds nothing, but
 *       the others are admitted only where they leave room for it.
 *   <li>The candidate that has been a head longest, if for {@link #AGING_THRESHOLD_MILLIS}, goes first and keeps the
 *       earmark until it is admitted. The next one is chosen {@link #AGING_INTERVAL_MILLIS} later.
 *   <li>In a team with the backfill order, later tickets may overtake a blocked head, and short ones a long head.
 *       They also precede other teams, while short tickets hold less than half of the reserved threads.
 *   <li>In a team with the fair order, a {@link FairQueue} selects the head. Short tickets overtake it in the same way, and so
 *       does an {@link ExpressAdmission}.
 *   <li>Candidates that are still blocked then get their minimal vectors, if they have any, from the {@link FloorLedger floor}.
 * </ol>
 *
 * <p>{@code docs/architecture/promises.md} proves the resulting bound on the wait.
 */
public final class AdmissionScheduler {
    public static final long AGING_THRESHOLD_MILLIS = 5_000;
    public static final long AGING_INTERVAL_MILLIS = 1_000;

    /** The time constant of the moving average of a team's threads. */
    private static final double USAGE_WINDOW_MILLIS = 2_000;

    private static final Comparator<AdmissionRequest> SHARE_ORDER = (left, right) -> {
        int order = Long.compare(left.team.preferredTicketId, right.team.preferredTicketId);
        order = order != 0 ? order : Double.compare(left.team.share, right.team.share);
        return order != 0 ? order : Long.compare(left.ticketId, right.ticketId);
    };

    /** The replicated fields, other than those of the requests. {@code agedTicketId} is 0 if there is none. */
    public record Snapshot(
            Map<String, Long> lastSequenceByTeam,
            long agedTicketId,
            long nextAgingAtMillis,
            Map<String, Double> averageThreadsByTeam,
            long lastPassAtMillis,
            Map<String, FairQueue.Snapshot> fairQueuesByTeam) {}

    private final CapacityLedger ledger = new CapacityLedger();

    /** In name order. */
    private ImmutableMap<String, TeamQueue> teamsByName = ImmutableMap.of();

    private @Nullable AdmissionRequest earmarkHolder;
    private long oldestBlockedSinceMillis;
    private List<AdmissionRequest> admitted = new ArrayList<>();
    private long lastGrantIndex;
    private long lastPassAtMillis;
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
            queue.setDefinition(team, ledger);
            queues.put(name, queue);
        });
        teamsByName = queues.buildOrThrow();
        ledger.setTeamCount(teams.size());
    }

    /** Sets the cores of a worker that has a capacity in the ledger. */
    public void setCoreCount(int workerIndex, int coreCount) {
        ledger.setCoreCount(workerIndex, coreCount);
        teamsByName.values().forEach(team -> team.setMaxCoreCount(ledger.getMaxCoreCount()));
    }

    /** Appends a request without a vector to the team's queue. */
    public AdmissionRequest enqueueTicket(long ticketId, String teamName, String userName, Priority priority) {
        TeamQueue team = getTeam(teamName);
        AdmissionRequest request = new AdmissionRequest(ticketId, team, ++team.lastSequence, userName, priority);
        requeueRequest(request);
        return request;
    }

    /** Inserts a withdrawn request into its team's queue by its sequence, without a vector. */
    public void requeueRequest(AdmissionRequest request) {
        queuedCount++;
        request.isQueued = true;
        request.team.addRequest(request);
        request.setDemand(null);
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
            request.isExpress = false;
            request.usesFloor = false;
        }
    }

    /**
     * Runs one admission pass, and returns the requests that left their queues. Unattended ones hold no grant, and the
     * others' grant indexes follow {@code lastIndex}.
     */
    public List<AdmissionRequest> admitRequests(long nowMillis, long lastIndex) {
        admitted = new ArrayList<>();
        lastGrantIndex = lastIndex;
        runPass(nowMillis, () -> {
            do {
                admitByShare(nowMillis);
            } while (admitFromFloor());
        });
        return admitted;
    }

    /** Accounts for the teams' use of threads around {@code admission}, which makes or replays the decisions of a pass. */
    public void runPass(long nowMillis, Runnable admission) {
        double decayFactor = StrictMath.exp((lastPassAtMillis - nowMillis) / USAGE_WINDOW_MILLIS);
        lastPassAtMillis = nowMillis;
        for (TeamQueue team : teamsByName.values()) {
            team.averageThreads = team.threadsAfterPass + (team.averageThreads - team.threadsAfterPass) * decayFactor;
        }
        admission.run();
        teamsByName.values().forEach(TeamQueue::finishPass);
    }

    private void admitByShare(long nowMillis) {
        List<AdmissionRequest> heads = new ArrayList<>();
        for (TeamQueue team : teamsByName.values()) {
            addHead(team, nowMillis, heads);
        }
        setEarmark(null);
        oldestBlockedSinceMillis = AdmissionRequest.NOT_HEAD;
        AdmissionRequest agedHead = selectAgedHead(heads, nowMillis);
        heads.remove(agedHead);
        Queue<AdmissionRequest> headsByShare = new PriorityQueue<>(SHARE_ORDER);
        headsByShare.addAll(heads);
        for (AdmissionRequest head = agedHead != null ? agedHead : headsByShare.poll();
                head != null;
                head = headsByShare.poll()) {
            AdmissionRequest selected = selectRequest(head, head.equals(agedHead), headsByShare);
            if (selected != null) {
                grantRequest(selected, /* usesFloor= */ false);
                addHead(head.team, nowMillis, headsByShare);
            }
        }
        if (agedHead != null && !agedHead.isQueued) {
            agedTicketId = 0;
            nextAgingAtMillis = nowMillis + AGING_INTERVAL_MILLIS;
        }
        nextPassAtMillis = agedTicketId == 0 && earmarkHolder != null
                ? Math.max(nextAgingAtMillis, oldestBlockedSinceMillis + AGING_THRESHOLD_MILLIS)
                : Long.MAX_VALUE;
    }

    /** Returns the request of the head's team that is to be granted next, or null. A blocked head may get the earmark. */
    private @Nullable AdmissionRequest selectRequest(
            AdmissionRequest head, boolean isAged, Queue<AdmissionRequest> otherHeads) {
        FairQueue fairQueue = head.team.fairQueue;
        AdmissionRequest express =
                fairQueue != null && !isAged ? ExpressAdmission.selectRequest(head, fairQueue, ledger) : null;
        if (express != null) {
            return express;
        }
        boolean prefersOvertaker = head.team.isRestricted(head) && !isAged;
        AdmissionRequest overtaker = prefersOvertaker ? Backfill.findOvertaker(head, ledger) : null;
        ResourceVector headVector = head.vector;
        if (overtaker != null
                && !head.team.isRestricted(overtaker)
                && (fairQueue == null || !head.priority.precedes(overtaker.priority))) {
            return overtaker;
        }
        if (head.team.fitsLimit(head)) {
            if (!isBlocked(head)) {
                return head;
            }
            if (earmarkHolder == null) {
                setEarmark(head);
                // Free threads only decrease during a pass, so the heads that do not fit now need no sorting.
                otherHeads.removeIf(other -> !other.team.allowsOvertaking() && isBlocked(other));
            }
        }
        // An earmark only takes threads away, so a search that has failed can succeed only beside a smaller head.
        boolean hasSearchFailed =
                prefersOvertaker && overtaker == null && head.requireVector().equals(headVector);
        return head.team.allowsOvertaking() && !hasSearchFailed ? Backfill.findOvertaker(head, ledger) : null;
    }

    /** Returns whether a head was admitted, so that its team has a new one. */
    private boolean admitFromFloor() {
        if (earmarkHolder == null) {
            return false;
        }
        List<AdmissionRequest> blockedHeads = new ArrayList<>();
        for (TeamQueue team : teamsByName.values()) {
            AdmissionRequest head = team.getRunnableHead();
            if (head != null && team.fitsLimit(head) && head.canUseFloor()) {
                blockedHeads.add(head);
            }
        }
        int admittedCount = admitted.size();
        ledger.floor.admitHeads(blockedHeads, head -> {
            // A floor that has just grown may overlap with older grants.
            boolean fitsCapacity = ledger.findFullWorker(head.getMinimalVector()) < 0;
            if (fitsCapacity) {
                head.setVector(head.getMinimalVector());
                grantRequest(head, /* usesFloor= */ true);
            }
            return fitsCapacity;
        });
        return admitted.size() > admittedCount;
    }

    /**
     * Repeats a logged decision, whose grant index follows {@code lastIndex}. Returns false if the request is not queued, or has
     * never had a demand.
     */
    public boolean tryReplayAdmission(AdmissionRequest request, Admission admission, long lastIndex) {
        Demand demand = request.latestDemand;
        if (!request.isQueued || demand == null) {
            return false;
        }
        if (request.demand == null) {
            // A lowered limit has invalidated the demand here, but not the smaller vector that the leader's pass had
            // chosen.
            request.setDemand(demand);
        }
        admitted = new ArrayList<>();
        lastGrantIndex = lastIndex;
        request.setVector(demand.vector().limitThreads(admission.maxThreadCount()));
        grantRequest(request, admission.usesFloor());
        return true;
    }

    /**
     * Derives all fields that only passes write from the queues and grants. A manager that has replayed decisions instead of
     * running passes has the values of its own snapshot. The caller must validate the queued requests' vectors again.
     */
    public void resetPolicyState(long nowMillis) {
        lastPassAtMillis = nowMillis;
        agedTicketId = 0;
        nextAgingAtMillis = 0;
        for (AdmissionRequest holder : ledger.listGrantHolders()) {
            holder.team.resetGrant(holder);
        }
        teamsByName.values().forEach(team -> team.resetQueue(ledger));
    }

    /** Returns the time at which aging alone can change the result of a pass, or {@code Long.MAX_VALUE}. */
    public long getNextPassAtMillis() {
        return nextPassAtMillis;
    }

    public boolean hasQueuedRequests() {
        return queuedCount > 0;
    }

    /** Returns whether the queue that a request of this user and priority would join has any request. */
    public boolean hasQueuedRequests(String teamName, String userName, Priority priority) {
        TeamQueue team = getTeam(teamName);
        return team.fairQueue == null
                ? team.head != null
                : team.fairQueue.hasRequests(new FairQueue.QueueName(userName, priority));
    }

    /** Returns the number of the user's queued requests if the team has the fair order, and otherwise 0. */
    public int countFairRequests(String teamName, String userName) {
        FairQueue queue = getTeam(teamName).fairQueue;
        return queue == null ? 0 : queue.countRequests(userName);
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

    /** Returns the queued request of the team with the lowest sequence, or null. */
    public @Nullable AdmissionRequest findOldestRequest(String teamName) {
        return getTeam(teamName).findOldestRequest();
    }

    /** Returns the first short request of the team's queue, or null. */
    public @Nullable AdmissionRequest findFirstShortRequest(String teamName) {
        return getTeam(teamName).findFirstShortRequest();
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
        Map<String, FairQueue.Snapshot> fairQueuesByTeam = new TreeMap<>();
        teamsByName.forEach((name, team) -> {
            if (team.fairQueue != null) {
                fairQueuesByTeam.put(name, team.fairQueue.createSnapshot());
            }
        });
        return new Snapshot(
                ImmutableSortedMap.copyOf(Maps.transformValues(teamsByName, team -> team.lastSequence)),
                agedTicketId,
                nextAgingAtMillis,
                ImmutableSortedMap.copyOf(Maps.transformValues(teamsByName, team -> team.averageThreads)),
                lastPassAtMillis,
                fairQueuesByTeam);
    }

    /** Restores a new scheduler whose teams and workers are set, and returns the requests by ticket id. */
    public Map<Long, AdmissionRequest> restoreSnapshot(
            Snapshot snapshot,
            List<AdmissionRequest.Snapshot> requestSnapshots,
            Map<Long, String> userNamesByTicketId) {
        snapshot.lastSequenceByTeam().forEach((name, sequence) -> getTeam(name).lastSequence = sequence);
        snapshot.averageThreadsByTeam().forEach((name, threadCount) -> getTeam(name).averageThreads = threadCount);
        lastPassAtMillis = snapshot.lastPassAtMillis();
        agedTicketId = snapshot.agedTicketId();
        nextAgingAtMillis = snapshot.nextAgingAtMillis();
        nextPassAtMillis = 0;
        Map<Long, AdmissionRequest> requests = new HashMap<>();
        requestSnapshots.stream()
                .sorted(Comparator.comparingLong(AdmissionRequest.Snapshot::grantIndex))
                .forEach(saved -> {
                    AdmissionRequest request = new AdmissionRequest(
                            saved.ticketId(),
                            getTeam(saved.team()),
                            saved.sequence(),
                            requireNonNull(userNamesByTicketId.get(saved.ticketId())),
                            saved.priority());
                    if (saved.isQueued()) {
                        requeueRequest(request);
                    }
                    request.restoreFields(saved);
                    if (saved.grantIndex() != 0) {
                        reserveThreads(request, saved.grantIndex());
                    }
                    requests.put(request.ticketId, request);
                });
        snapshot.fairQueuesByTeam().forEach((name, saved) -> {
            requireNonNull(getTeam(name).fairQueue).restoreSnapshot(saved);
            getTeam(name).updateHead();
        });
        teamsByName.values().forEach(TeamQueue::finishPass);
        return requests;
    }

    /** Returns whether the candidate lacks capacity, and records its age if so. */
    private boolean isBlocked(AdmissionRequest candidate) {
        if (ledger.fitsCapacity(candidate) || (candidate.tryMinimizeVector() && ledger.fitsCapacity(candidate))) {
            return false;
        }
        oldestBlockedSinceMillis = Math.min(oldestBlockedSinceMillis, candidate.headSinceMillis);
        return true;
    }

    /** Adds the team's head if it is a candidate, or if other tickets may overtake it. */
    private void addHead(TeamQueue team, long nowMillis, Collection<AdmissionRequest> heads) {
        AdmissionRequest head = team.getRunnableHead();
        if (head != null) {
            head.headSinceMillis = Math.min(head.headSinceMillis, nowMillis);
            if (team.fairQueue != null) {
                team.fairQueue.pinHead(head);
            }
            head.sizeVector(ledger);
            if (team.fitsLimit(head) || team.allowsOvertaking()) {
                team.updateShare(head);
                AdmissionRequest preferred =
                        team.allowsOvertaking() && ledger.prefersShortRequests() ? team.findFirstShortRequest() : null;
                team.preferredTicketId = preferred == null ? Long.MAX_VALUE : preferred.ticketId;
                heads.add(head);
            }
        }
    }

    private @Nullable AdmissionRequest selectAgedHead(List<AdmissionRequest> heads, long nowMillis) {
        AdmissionRequest oldest = null;
        for (AdmissionRequest candidate : heads) {
            if (!candidate.team.fitsLimit(candidate)) {
                continue;
            }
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

    private void grantRequest(AdmissionRequest request, boolean usesFloor) {
        boolean isBackfilled = !request.equals(request.team.head);
        withdrawRequest(request);
        admitted.add(request);
        if (!request.isUnattended) {
            request.isBackfilled = isBackfilled;
            request.usesFloor = usesFloor;
            reserveThreads(request, ++lastGrantIndex);
        }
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

    Collection<TeamQueue> listTeams() {
        return teamsByName.values();
    }

    TeamQueue getTeam(String teamName) {
        return requireNonNull(teamsByName.get(teamName), teamName);
    }
}
