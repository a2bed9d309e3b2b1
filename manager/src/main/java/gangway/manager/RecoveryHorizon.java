package gangway.manager;

import gangway.manager.raft.ReplicationProgress;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Tracks the oldest state to which forced recovery may return: that of the manager whose log is furthest behind. Workers
 * keep the files of that state. A manager that is absent for {@link #MAX_LAG_MILLIS} no longer counts.
 */
final class RecoveryHorizon {
    static final long MAX_LAG_MILLIS = 24 * 3_600_000;
    private static final long SAMPLE_INTERVAL_MILLIS = 1_000;

    private record Sample(long logIndex, long stateIndex, long timeMillis) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private long replicatedStateIndex;

    /** Records that the applied log has {@code stateIndex}, and returns the state index of the horizon. */
    long updateStateIndex(ReplicationProgress progress, long stateIndex, long nowMillis) {
        if (samples.isEmpty() || nowMillis - samples.getLast().timeMillis() >= SAMPLE_INTERVAL_MILLIS) {
            samples.add(new Sample(progress.appliedIndex(), stateIndex, nowMillis));
        }
        while (!samples.isEmpty()
                && (samples.getFirst().logIndex() <= progress.replicatedIndex()
                        || nowMillis - samples.getFirst().timeMillis() >= MAX_LAG_MILLIS)) {
            replicatedStateIndex = samples.removeFirst().stateIndex();
        }
        return replicatedStateIndex;
    }
}
