package gangway.control.query;

/**
 * Decides when a queued ticket is planned again, so that it runs on the replicas that are least loaded at its admission. That is
 * whenever its position in the queue has halved, so a queue that does not advance costs nothing. Not thread-safe. See
 * journal/replica-choice.md.
 */
public final class PlanReviewSchedule {
    /** A ticket that is further from the head gets no review. */
    public static final int MAX_POSITION = 32;

    /** The workers' loads change little within this time. */
    static final long MIN_PLAN_AGE_MILLIS = 400;

    private int maxPosition = MAX_POSITION;
    private long plannedAtMillis;

    public PlanReviewSchedule(long plannedAtMillis) {
        this.plannedAtMillis = plannedAtMillis;
    }

    /** Returns whether a review is due. If so, the next one is scheduled. */
    public boolean tryStartReview(int position, long nowMillis) {
        if (position > maxPosition || nowMillis - plannedAtMillis < MIN_PLAN_AGE_MILLIS) {
            return false;
        }
        maxPosition = position == 0 ? -1 : position / 2;
        plannedAtMillis = nowMillis;
        return true;
    }
}
