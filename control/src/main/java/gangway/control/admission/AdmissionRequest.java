package gangway.control.admission;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import gangway.control.catalog.TeamSettings;
import gangway.plan.ResourceVector;
import org.jspecify.annotations.Nullable;

/** A ticket, as the scheduler sees it. It is in its team's queue, or holds a grant, or neither. */
public final class AdmissionRequest {
    /** The {@code headSinceMillis} of a request that has not been a runnable head since it was queued. */
    static final long NOT_HEAD = Long.MAX_VALUE;

    /**
     * The replicated fields.
     *
     * @param vector null while the ticket has no valid plan
     * @param grantIndex 0 unless the ticket holds a grant
     * @param isBackfilled whether the grant overtook its team's head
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
            boolean needsSpacePriority) {}

    final long ticketId;
    final TeamQueue team;
    final long sequence;

    @Nullable
    ResourceVector vector;

    boolean isQueued;
    long headSinceMillis = NOT_HEAD;
    long grantIndex;
    boolean isBackfilled;
    boolean needsSpacePriority;

    /** Cache: the team's {@code ledgerVersion} for which {@link #fitsTeamLimit} was computed. */
    long checkedLedgerVersion = -1;

    boolean fitsTeamLimit;
    /** Cache: the worker that lacked capacity at the latest check, which probably still does; or -1. */
    int blockingWorker = -1;
    /** Cache: the threads that the request needs on {@link #blockingWorker}. */
    int blockedThreadCount;

    AdmissionRequest(long ticketId, TeamQueue team, long sequence) {
        this.ticketId = ticketId;
        this.team = team;
        this.sequence = sequence;
    }

    public long getTicketId() {
        return ticketId;
    }

    public long getSequence() {
        return sequence;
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

    /** Replaces the vector of a queued request. Without one it keeps its position and age, but can't be admitted. */
    public void setVector(@Nullable ResourceVector newVector) {
        checkState(isQueued, "ticket %s is not queued", ticketId);
        vector = newVector;
        checkedLedgerVersion = -1;
        blockingWorker = -1;
    }

    public boolean needsSpacePriority() {
        return needsSpacePriority;
    }

    /** Makes later grants include the space priority of their workers, which one grant per worker can hold. */
    public void requireSpacePriority() {
        checkState(isQueued, "ticket %s is not queued", ticketId);
        needsSpacePriority = true;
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
                needsSpacePriority);
    }
}
