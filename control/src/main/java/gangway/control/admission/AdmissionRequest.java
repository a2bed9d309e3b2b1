package gangway.control.admission;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.math.IntMath;
import gangway.control.catalog.TeamSettings;
import gangway.control.protocol.Admission;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Grant;
import gangway.control.ticket.Priority;
import gangway.plan.ResourceVector;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A ticket, as the scheduler sees it. It is in its team's queue, or holds a grant, or neither. */
public final class AdmissionRequest {
    /** The {@code headSinceMillis} of a request that has not been a runnable head since it was queued. */
    static final long NOT_HEAD = Long.MAX_VALUE;

    private static final long MIN_WORK_NANOS = 1_000_000;
    private static final long MAX_WORK_NANOS = 30_000_000_000_000L;
    private static final long UNBOUNDED_WORK_NANOS = 1_000_000_000;

    static final Comparator<AdmissionRequest> AGE_ORDER = Comparator.<AdmissionRequest>comparingLong(
                    request -> request.headSinceMillis)
            .thenComparingLong(request -> request.ticketId);

    static final Comparator<AdmissionRequest> SEQUENCE_ORDER = Comparator.comparingLong(request -> request.sequence);

    /**
     * The replicated fields.
     *
     * @param vector the vector that the ticket holds or waits for; null while the ticket has no valid plan
     * @param grantIndex 0 unless the ticket holds a grant
     * @param isBackfilled whether the grant overtook its team's head
     * @param isSized whether {@code vector} has been adapted to the team's load, and so stays as it is
     * @param isUnattended whether the ticket is to be dropped instead of admitted
     * @param priority null up to release 0.5.0, which stands for {@code NORMAL}
     * @param isExpress whether the grant is an {@link ExpressAdmission}
     */
    public record Snapshot(
            long ticketId,
            String team,
            long sequence,
            @Nullable ResourceVector vector,
            boolean isQueued,
            long headSinceMillis,
            long grantIndex,
            boolean isBackfilled,
            boolean needsSpacePriority,
            @Nullable Demand demand,
            boolean isSized,
            boolean usesFloor,
            boolean isUnattended,
            Priority priority,
            boolean isExpress) {
        public Snapshot {
            priority = requireNonNullElse(priority, Priority.NORMAL);
        }
    }

    final long ticketId;
    final TeamQueue team;
    final long sequence;
    final String userName;
    Priority priority;

    /** Valid while the team has the fair order, and the request is queued or granted. */
    @Nullable
    UserQueue userQueue;

    @Nullable
    ResourceVector vector;

    @Nullable
    Demand demand;

    /** The latest non-null {@link #demand}. Only the replay of a logged admission reads it, so it is not replicated. */
    @Nullable
    Demand latestDemand;

    /** The work that forecasts count: the estimate, within limits that keep a team's sum from overflowing. 0 without a demand. */
    long workNanos;

    /** For forecasts: the {@link TeamPace#getClockMillis} of the latest grant. */
    long grantedAtClockMillis;

    boolean isLong;
    boolean isSized;
    boolean usesFloor;
    boolean isUnattended;
    boolean isQueued;
    long headSinceMillis = NOT_HEAD;
    long grantIndex;
    boolean isBackfilled;
    boolean isExpress;
    boolean needsSpacePriority;

    /** Cache: the team's {@code ledgerVersion} for which {@link #fitsTeamLimit} was computed. */
    long checkedLedgerVersion = -1;

    boolean fitsTeamLimit;
    /** Cache: the worker that lacked capacity at the latest check, which probably still does; or -1. */
    int blockingWorker = -1;
    /** Cache: the threads that the request needs on {@link #blockingWorker}. */
    int blockedThreadCount;

    /** Cache: the sum of {@link #vector}. */
    int totalThreads;

    /** Cache: one thread on each worker of {@link #vector}. */
    private @Nullable ResourceVector minimalVector;

    AdmissionRequest(long ticketId, TeamQueue team, long sequence, String userName, Priority priority) {
        this.ticketId = ticketId;
        this.team = team;
        this.sequence = sequence;
        this.userName = userName;
        this.priority = priority;
    }

    public long getTicketId() {
        return ticketId;
    }

    public long getSequence() {
        return sequence;
    }

    public Priority getPriority() {
        return priority;
    }

    /** Changes the priority of a queued request, which keeps its sequence. */
    public void setPriority(Priority newPriority) {
        checkState(isQueued, "ticket %s is not queued", ticketId);
        if (newPriority != priority) {
            team.setPriority(this, newPriority);
        }
    }

    /** Returns the {@link Grant#cpuRank} of a request that holds a grant. */
    public int computeCpuRank() {
        if (team.fairQueue == null) {
            return 0;
        }
        return switch (priority) {
            case URGENT -> Grant.URGENT_CPU_RANK;
            case NORMAL -> isExpress || team.fairQueue.isLight(this) ? 2 : 3;
            case BATCH -> 4;
        };
    }

    public TeamSettings getTeamSettings() {
        return team.definition.settings();
    }

    public boolean isQueued() {
        return isQueued;
    }

    /** Returns the index of the grant that the request holds, or 0. */
    public long getGrantIndex() {
        return grantIndex;
    }

    public @Nullable ResourceVector getVector() {
        return vector;
    }

    public ResourceVector requireVector() {
        return requireNonNull(vector, "vector");
    }

    /** Replaces the demand of a queued request. Without one it keeps its position and age, but can't be admitted. */
    public void setDemand(@Nullable Demand newDemand) {
        checkState(isQueued, "ticket %s is not queued", ticketId);
        team.removeFromCostIndex(this);
        assignDemand(newDemand);
        isSized = false;
        minimalVector = null;
        setVector(newDemand == null ? null : newDemand.vector());
        team.indexByCost(this);
    }

    /** Sets whether nobody can read the result, so that the request leaves the queue without a grant in its turn. */
    public void setUnattended(boolean isUnattended) {
        this.isUnattended = isUnattended;
    }

    /** Returns whether the request has been a runnable head of its team since it was queued. */
    public boolean isHead() {
        return headSinceMillis != NOT_HEAD;
    }

    public boolean isUnattended() {
        return isUnattended;
    }

    void setVector(@Nullable ResourceVector newVector) {
        vector = newVector;
        totalThreads = newVector == null ? 0 : newVector.getTotalThreads();
        checkedLedgerVersion = -1;
        blockingWorker = -1;
    }

    /**
     * Lowers the vector to an equal share of the team's limit, since further threads would only make its other tickets wait. On
     * saturated workers it becomes the minimal one, unless the team has so few tickets that it may be served first.
     */
    void sizeVector(CapacityLedger ledger) {
        if (!isSized && demand != null) {
            isSized = true;
            int shareThreads = Math.ceilDiv(team.getThreadLimit(), team.getTicketCount());
            setVector(demand.vector().limitThreads(IntMath.saturatedMultiply(demand.minThreadCount(), shareThreads)));
            if (ledger.isSaturated() && ledger.fillsCores(team.getTicketCount())) {
                var _ = tryMinimizeVector();
            }
        }
    }

    /** Lowers the vector of a request that lacks capacity to its minimal one, and returns whether that changed it. */
    boolean tryMinimizeVector() {
        if (demand == null
                || !demand.allowsMinimalVector()
                || getMinimalVector().equals(vector)) {
            return false;
        }
        setVector(getMinimalVector());
        return true;
    }

    boolean overtakesLongRequests() {
        return !isLong && demand != null && team.allowsOvertaking();
    }

    boolean canUseFloor() {
        return demand != null
                && demand.allowsMinimalVector()
                && !needsSpacePriority
                && team.floorThreads.findWorkerAbove(1, getMinimalVector()) < 0;
    }

    ResourceVector getMinimalVector() {
        if (minimalVector == null) {
            minimalVector = requireVector().limitThreads(1);
        }
        return minimalVector;
    }

    private void assignDemand(@Nullable Demand newDemand) {
        demand = newDemand;
        if (newDemand == null) {
            workNanos = 0;
        } else {
            latestDemand = newDemand;
            workNanos = newDemand.estimatedCpuNanos() == Demand.UNBOUNDED_CPU_NANOS
                    ? UNBOUNDED_WORK_NANOS
                    : Math.clamp(newDemand.estimatedCpuNanos(), MIN_WORK_NANOS, MAX_WORK_NANOS);
        }
        isLong = newDemand != null
                && newDemand.estimatedCpuNanos()
                        > Demand.computeMaxShortCpuNanos(newDemand.vector().getWorkerCount());
    }

    public boolean needsSpacePriority() {
        return needsSpacePriority;
    }

    /** Makes later grants include the space priority of their workers, which one grant per worker can hold. */
    public void setNeedsSpacePriority(boolean isNeeded) {
        checkState(isQueued, "ticket %s is not queued", ticketId);
        needsSpacePriority = isNeeded;
    }

    /** Describes a request that the latest pass has admitted. */
    public Admission describeAdmission() {
        return new Admission(ticketId, requireVector().getMaxThreads(), usesFloor);
    }

    public Snapshot createSnapshot() {
        return new Snapshot(
                ticketId,
                team.definition.name(),
                sequence,
                vector,
                isQueued,
                headSinceMillis,
                grantIndex,
                isBackfilled,
                needsSpacePriority,
                demand,
                isSized,
                usesFloor,
                isUnattended,
                priority,
                isExpress);
    }

    /** Restores the fields that the scheduler's queues and ledgers do not set. */
    void restoreFields(Snapshot saved) {
        assignDemand(saved.demand());
        setVector(saved.vector());
        headSinceMillis = saved.headSinceMillis();
        isBackfilled = saved.isBackfilled();
        isExpress = saved.isExpress();
        needsSpacePriority = saved.needsSpacePriority();
        isSized = saved.isSized();
        usesFloor = saved.usesFloor();
        isUnattended = saved.isUnattended();
        team.indexByCost(this);
    }
}
