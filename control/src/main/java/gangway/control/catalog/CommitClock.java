package gangway.control.catalog;

import gangway.columnar.ClusterVersion;
import gangway.columnar.SinceVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The source of commit timestamps, which strictly increase. Times are microseconds since the Unix epoch.
 *
 * @param startMicros the time from which the cluster has history
 * @param timeMicros the timestamp of the latest commit, or 0 if no commit has had one
 * @param clusterTimeMillis the monotonic cluster time of that commit
 * @param forwardStep the timestamps before and after the latest forward step of the clocks, or a restart
 * @param ambiguousRanges the times that passed twice, because the clocks stepped back; ascending and disjoint
 * @param skippedRanges the latest forward steps since cluster version 2, in ascending order. They count toward no retention period.
 */
public record CommitClock(
        long startMicros,
        long timeMicros,
        long clusterTimeMillis,
        TimeRange forwardStep,
        List<TimeRange> ambiguousRanges,
        @SinceVersion(2) List<TimeRange> skippedRanges) {
    static final CommitClock STOPPED = new CommitClock(0, 0, 0, new TimeRange(0, 0), List.of(), List.of());

    private static final long MAX_SKEW_MICROS = 1_000_000;
    private static final int MAX_AMBIGUOUS_RANGE_COUNT = 16;
    private static final int MAX_SKIPPED_RANGE_COUNT = 16;

    /** The times after {@code startMicros}, up to and including {@code endMicros}. */
    public record TimeRange(long startMicros, long endMicros) {}

    public CommitClock {
        // A clock that was stored without this component decodes it as null.
        skippedRanges = skippedRanges == null ? List.of() : skippedRanges;
    }

    public boolean isRunning() {
        return timeMicros != 0;
    }

    /** Returns whether the latest timestamp is later than {@code wallTimeMicros} by more than synchronized clocks differ. */
    public boolean isAheadOf(long wallTimeMicros) {
        return timeMicros - wallTimeMicros > MAX_SKEW_MICROS;
    }

    /** Returns whether a commit that happened before {@code pastMicros} may have a later timestamp. */
    public boolean isAmbiguous(long pastMicros) {
        return ambiguousRanges.stream()
                .anyMatch(range -> range.startMicros() < pastMicros && pastMicros <= range.endMicros());
    }

    /** Returns the time at {@code laterClusterTimeMillis}, which no step of a wall clock affects. */
    public long extrapolateMicros(long laterClusterTimeMillis) {
        return timeMicros + (laterClusterTimeMillis - clusterTimeMillis) * 1000;
    }

    /** Returns the start of the retention period that ends at {@code nowMicros}. */
    public long subtractRetention(long nowMicros, long retentionMillis) {
        long periodStartMicros = nowMicros - retentionMillis * 1000;
        for (TimeRange range : skippedRanges.reversed()) {
            long skippedEndMicros = Math.min(range.endMicros(), nowMicros);
            if (skippedEndMicros > Math.max(periodStartMicros, range.startMicros())) {
                periodStartMicros -= skippedEndMicros - range.startMicros();
            }
        }
        return periodStartMicros;
    }

    /** Advances the clock by the rules of the first cluster version. */
    public CommitClock advance(
            CatalogChange.@Nullable ProposeCommitTime proposal, long wallTimeMillis, long newClusterTimeMillis) {
        return advance(proposal, wallTimeMillis, newClusterTimeMillis, ClusterVersion.FIRST);
    }

    /**
     * Returns the clock after a commit. Users read {@code now()} from coordinators, so the proposed time counts, unless both the
     * leader's clock and the extrapolation contradict it. One wrong clock therefore moves no timestamp by more than a second.
     */
    public CommitClock advance(
            CatalogChange.@Nullable ProposeCommitTime proposal,
            long wallTimeMillis,
            long newClusterTimeMillis,
            int clusterVersion) {
        long leaderMicros = wallTimeMillis * 1000;
        long proposedMicros = proposal == null ? leaderMicros : proposal.timeMicros();
        long expectedMicros = isRunning() ? extrapolateMicros(newClusterTimeMillis) : leaderMicros;
        long medianMicros = Math.clamp(
                proposedMicros, Math.min(leaderMicros, expectedMicros), Math.max(leaderMicros, expectedMicros));
        long newTimeMicros = Math.max(
                timeMicros + 1,
                Math.abs(proposedMicros - medianMicros) <= MAX_SKEW_MICROS ? proposedMicros : medianMicros);
        long uptimeMicros = proposal == null ? 0 : proposal.uptimeMicros();
        TimeRange step = isRunning() && medianMicros - expectedMicros > MAX_SKEW_MICROS
                ? new TimeRange(expectedMicros, newTimeMicros)
                : null;
        return new CommitClock(
                isRunning() ? startMicros : newTimeMicros - 1 - uptimeMicros,
                newTimeMicros,
                newClusterTimeMillis,
                step == null ? forwardStep : step,
                // A commit without a proposal has only the leader's clock against the extrapolation.
                proposal != null && isAheadOf(Math.max(proposedMicros, leaderMicros))
                        ? addAmbiguousRange(medianMicros, newTimeMicros)
                        : ambiguousRanges,
                step == null || clusterVersion < 2 ? skippedRanges : addSkippedRange(step));
    }

    private List<TimeRange> addSkippedRange(TimeRange step) {
        return Stream.concat(skippedRanges.stream(), Stream.of(step))
                .skip(skippedRanges.size() < MAX_SKIPPED_RANGE_COUNT ? 0 : 1)
                .toList();
    }

    /** If the clocks are back before the end of their forward step, every commit since that step has too late a timestamp. */
    private List<TimeRange> addAmbiguousRange(long wallTimeMicros, long endMicros) {
        long rangeStartMicros = wallTimeMicros < forwardStep.endMicros()
                ? Math.min(wallTimeMicros, forwardStep.startMicros())
                : wallTimeMicros;
        List<TimeRange> ranges = new ArrayList<>(ambiguousRanges);
        while (!ranges.isEmpty() && ranges.getLast().endMicros() >= rangeStartMicros) {
            rangeStartMicros = Math.min(rangeStartMicros, ranges.removeLast().startMicros());
        }
        ranges.add(new TimeRange(rangeStartMicros, endMicros));
        if (ranges.size() > MAX_AMBIGUOUS_RANGE_COUNT) {
            TimeRange oldest = ranges.removeFirst();
            ranges.set(0, new TimeRange(oldest.startMicros(), ranges.getFirst().endMicros()));
        }
        return List.copyOf(ranges);
    }
}
