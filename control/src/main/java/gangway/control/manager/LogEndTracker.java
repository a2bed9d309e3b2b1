package gangway.control.manager;

import gangway.control.protocol.RecoveryPins;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Estimates, on the leader, where each manager's log ends. */
final class LogEndTracker {
    /** Longer than the acknowledgment of an entry takes to reach the recovery pins. */
    private static final long ACKNOWLEDGMENT_TIMEOUT_MILLIS = 10_000;

    private static final int MAX_SAMPLE_COUNT = 600;

    /** {@code sinceMillis} is the time since which the log is known to lack an entry, and has not grown. */
    private record LogEnd(long sinceMillis, long minVersion, long maxWriteId) {}

    private final ManagerContext context;
    private final NavigableMap<Long, Long> versionsByStateIndex = new TreeMap<>();
    private final Map<Long, LogEnd> logEndsByStateIndex = new TreeMap<>();
    private long term;

    LogEndTracker(ManagerContext context) {
        this.context = context;
    }

    /** Samples the state, and returns each {@code maxWriteId} by its {@code minVersion}. */
    Map<Long, Long> updateRanges(long timeMillis) {
        if (term != context.leaderTerm) {
            term = context.leaderTerm;
            logEndsByStateIndex.clear();
        }
        versionsByStateIndex.put(
                context.state.getStateIndex(), context.state.getCatalog().version());
        if (versionsByStateIndex.size() > MAX_SAMPLE_COUNT) {
            versionsByStateIndex.pollFirstEntry();
        }
        List<Long> recoveryIndexes = context.recoveryPins.recoveryIndexes();
        logEndsByStateIndex.keySet().retainAll(recoveryIndexes);
        recoveryIndexes.forEach(recoveryIndex -> updateLogEnd(recoveryIndex, timeMillis));
        Map<Long, Long> ranges = new TreeMap<>();
        logEndsByStateIndex.values().forEach(end -> ranges.merge(end.minVersion(), end.maxWriteId(), Math::max));
        return ranges;
    }

    private void updateLogEnd(long recoveryIndex, long timeMillis) {
        LogEnd known = logEndsByStateIndex.get(recoveryIndex);
        long sinceMillis =
                known == null || recoveryIndex >= context.state.getStateIndex() ? timeMillis : known.sinceMillis();
        if (timeMillis - sinceMillis <= ACKNOWLEDGMENT_TIMEOUT_MILLIS) {
            RecoveryPins pins = context.recoveryPins;
            long absentWriteId = recoveryIndex < pins.expiredStateIndex() ? pins.maxAbsentWriteId() : Long.MAX_VALUE;
            Map.Entry<Long, Long> sample = versionsByStateIndex.floorEntry(recoveryIndex);
            logEndsByStateIndex.put(
                    recoveryIndex,
                    new LogEnd(
                            sinceMillis,
                            sample == null ? 0 : sample.getValue(),
                            Math.min(absentWriteId, context.state.getStateIndex())));
        }
    }
}
