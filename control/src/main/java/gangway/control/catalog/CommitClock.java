package gangway.control.catalog;

import org.jspecify.annotations.Nullable;

/**
 * The source of commit timestamps, which strictly increase. Times are microseconds since the Unix epoch.
 *
 * @param startMicros the time from which the cluster has history
 * @param timeMicros the timestamp of the latest commit, or 0 if no commit has had one
 * @param clusterTimeMillis the monotonic cluster time of that commit
 */
public record CommitClock(long startMicros, long timeMicros, long clusterTimeMillis) {
    static final CommitClock STOPPED = new CommitClock(0, 0, 0);

    private static final long MAX_SKEW_MICROS = 1_000_000;

    public boolean isRunning() {
        return timeMicros != 0;
    }

    /** Returns the time at {@code laterClusterTimeMillis}, which no step of a wall clock affects. */
    public long extrapolateMicros(long laterClusterTimeMillis) {
        return timeMicros + (laterClusterTimeMillis - clusterTimeMillis) * 1000;
    }

    /**
     * Returns the clock after a commit. Users read {@code now()} from coordinators, so the proposed time counts, unless both the
     * leader's clock and the extrapolation contradict it. One wrong clock therefore moves no timestamp by more than a second.
     */
    public CommitClock advance(
            CatalogChange.@Nullable ProposeCommitTime proposal, long wallTimeMillis, long newClusterTimeMillis) {
        long leaderMicros = wallTimeMillis * 1000;
        long proposedMicros = proposal == null ? leaderMicros : proposal.timeMicros();
        long expectedMicros = isRunning() ? extrapolateMicros(newClusterTimeMillis) : leaderMicros;
        long medianMicros = Math.clamp(
                proposedMicros, Math.min(leaderMicros, expectedMicros), Math.max(leaderMicros, expectedMicros));
        long newTimeMicros = Math.max(
                timeMicros + 1,
                Math.abs(proposedMicros - medianMicros) <= MAX_SKEW_MICROS ? proposedMicros : medianMicros);
        long uptimeMicros = proposal == null ? 0 : proposal.uptimeMicros();
        return new CommitClock(
                isRunning() ? startMicros : newTimeMicros - 1 - uptimeMicros, newTimeMicros, newClusterTimeMillis);
    }
}
