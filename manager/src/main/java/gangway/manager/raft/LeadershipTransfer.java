package gangway.manager.raft;

import gangway.manager.raft.PeerMessage.PriorityReport;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a leader hands over to a follower with a higher priority. Constant priorities cause no cycle, because
 * each transfer raises the leader's. Varying ones cause at most one transfer by each member in {@link #COOLDOWN_MILLIS},
 * unless the leader can serve no request.
 */
final class LeadershipTransfer {
    /** For this long after it has handed over, a member replaces only a leader that can serve no request. */
    static final long COOLDOWN_MILLIS = 30_000;

    private static final long REPORT_INTERVAL_MILLIS = 200;

    /** For how long a follower's priority must be higher. Members notice a node's start or stop at different times. */
    private static final long PERSISTENCE_MILLIS = 1_000;

    /** After a longer gap between two reports, one of the two members has paused, so the comparison starts again. */
    private static final long MAX_REPORT_GAP_MILLIS = 800;

    /** For how long the leader proposes nothing, so that its successor can catch up and campaign. */
    private static final long TIMEOUT_MILLIS = 500;

    private static final long RETRY_INTERVAL_MILLIS = 5_000;

    /** The times of the first and the last of a follower's consecutive reports of a higher priority. */
    private record Interval(long startMillis, long endMillis) {}

    private final Map<String, Interval> higherPriorityIntervals = new HashMap<>();
    private long priority;
    private long nextReportMillis = Long.MIN_VALUE;
    private long cooldownEndMillis = Long.MIN_VALUE;
    private long nextTransferMillis = Long.MIN_VALUE;
    private long postponedUntilMillis = Long.MIN_VALUE;
    private @Nullable String successor;
    private int transferTerm;
    private long deadlineMillis;

    PriorityReport createReport(int term, long nowMillis) {
        return new PriorityReport(term, priority, nowMillis < cooldownEndMillis);
    }

    void setPriority(long priority) {
        this.priority = priority;
    }

    /** Starts no transfer before {@code timeMillis}. */
    void postponeUntil(long timeMillis) {
        postponedUntilMillis = Math.max(postponedUntilMillis, timeMillis);
    }

    /** Restarts the comparisons too, because the leader may have yet to read the heartbeats that waited behind the commit. */
    void endPostponement() {
        postponedUntilMillis = Long.MIN_VALUE;
        higherPriorityIntervals.clear();
    }

    /** Returns the follower to which this member is handing over, or null. */
    @Nullable
    String getSuccessor() {
        return successor;
    }

    /** Returns whether a follower's report is due. The lowest priority is never reported. */
    boolean tryStartReport(long nowMillis) {
        if (priority == 0 || nowMillis < nextReportMillis) {
            return false;
        }
        nextReportMillis = nowMillis + REPORT_INTERVAL_MILLIS;
        return true;
    }

    /** Handles a report of the term that this member leads. */
    void addReport(String follower, PriorityReport report, long nowMillis) {
        Interval previous = higherPriorityIntervals.remove(follower);
        long startMillis = previous == null || nowMillis - previous.endMillis() > MAX_REPORT_GAP_MILLIS
                ? nowMillis
                : previous.startMillis();
        boolean isPreferred = report.isInCooldown()
                ? priority < RaftReplica.MIN_SERVING_PRIORITY && report.priority() >= RaftReplica.MIN_SERVING_PRIORITY
                : report.priority() > priority;
        if (isPreferred) {
            higherPriorityIntervals.put(follower, new Interval(startMillis, nowMillis));
        }
        if (isPreferred
                && nowMillis - startMillis >= PERSISTENCE_MILLIS
                && nowMillis >= Math.max(nextTransferMillis, postponedUntilMillis)) {
            startTransfer(follower, report.term(), nowMillis);
        }
    }

    /** Hands over whatever the priorities are, unless the previous attempt is recent. */
    void requestTransfer(String follower, int term, long nowMillis) {
        if (nowMillis >= nextTransferMillis) {
            startTransfer(follower, term, nowMillis);
        }
    }

    private void startTransfer(String follower, int term, long nowMillis) {
        successor = follower;
        transferTerm = term;
        deadlineMillis = nowMillis + TIMEOUT_MILLIS;
        nextTransferMillis = nowMillis + RETRY_INTERVAL_MILLIS;
        cooldownEndMillis = nowMillis + COOLDOWN_MILLIS;
    }

    void onTick(int term, long nowMillis) {
        if (term != transferTerm || nowMillis >= deadlineMillis) {
            successor = null;
        }
    }
}
