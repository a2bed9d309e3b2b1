package gangway.manager.raft;

import java.util.random.RandomGenerator;

/** Decides when a member campaigns, and whether it considers a leader alive. Safety does not depend on it. */
final class ElectionTimer {
    private static final long LEADER_TIMEOUT_MILLIS = 700;
    private static final long RETRY_DELAY_MILLIS = 150;
    private static final int MAX_BACKOFF_EXPONENT = 5;

    private final RandomGenerator random;
    private int leader = HardState.NO_MEMBER;
    private long leaderExpiryMillis = Long.MIN_VALUE;
    private long deadlineMillis;
    private int failedTermCount;

    ElectionTimer(RandomGenerator random) {
        this.random = random;
    }

    boolean isExpired(long nowMillis) {
        return nowMillis >= deadlineMillis;
    }

    boolean hasLiveLeader(long nowMillis) {
        return nowMillis < leaderExpiryMillis;
    }

    void recordLeaderContact(int member, long nowMillis) {
        leader = member;
        leaderExpiryMillis = nowMillis + LEADER_TIMEOUT_MILLIS;
        resetBackoff();
        scheduleAfter(leaderExpiryMillis);
    }

    /** Skips the leader timeout if {@code member} is the leader, because its process has probably ended. */
    void recordMemberFailure(int member, long nowMillis) {
        if (member == leader) {
            leader = HardState.NO_MEMBER;
            leaderExpiryMillis = nowMillis;
            scheduleAfter(nowMillis);
        }
    }

    /** Doubles the retry delay, so that an election can finish even on slow disks. */
    void increaseBackoff() {
        failedTermCount = Math.min(failedTermCount + 1, MAX_BACKOFF_EXPONENT);
    }

    void resetBackoff() {
        failedTermCount = 0;
    }

    /** Leaves time for an election that is in progress. */
    void scheduleRetry(long nowMillis) {
        scheduleAfter(nowMillis + (RETRY_DELAY_MILLIS << failedTermCount));
    }

    void scheduleAfter(long timeMillis) {
        deadlineMillis = timeMillis + random.nextLong(RETRY_DELAY_MILLIS << failedTermCount);
    }
}
