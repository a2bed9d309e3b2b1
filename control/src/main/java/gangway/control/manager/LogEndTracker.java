package gangway.control.manager;

import static java.util.Objects.requireNonNullElse;

import gangway.control.protocol.RecoveryPins;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Converts the {@link RecoveryPins} to catalog versions, so that the files that workers keep for a recovery are also repaired. */
final class LogEndTracker {
    private static final int MAX_SAMPLE_COUNT = 600;

    private final ManagerContext context;
    private final NavigableMap<Long, Long> versionsByStateIndex = new TreeMap<>();

    LogEndTracker(ManagerContext context) {
        this.context = context;
    }

    /** Samples the state, and returns for each manager's log a version that it has reached, with a bound of its write ids. */
    Map<Long, Long> updateRanges() {
        versionsByStateIndex.put(
                context.state.getStateIndex(), context.state.getCatalog().version());
        RecoveryPins pins = context.recoveryPins;
        Map<Long, Long> usedSamples = new TreeMap<>();
        Map<Long, Long> ranges = new TreeMap<>();
        for (long recoveryIndex : pins.recoveryIndexes()) {
            Map.Entry<Long, Long> sample =
                    requireNonNullElse(versionsByStateIndex.floorEntry(recoveryIndex), Map.entry(0L, 0L));
            usedSamples.put(sample.getKey(), sample.getValue());
            long maxWriteId = recoveryIndex < pins.expiredStateIndex() ? pins.maxAbsentWriteId() : Long.MAX_VALUE;
            ranges.merge(sample.getValue(), maxWriteId, Math::max);
        }
        while (versionsByStateIndex.size() > MAX_SAMPLE_COUNT) {
            versionsByStateIndex.pollFirstEntry();
        }
        versionsByStateIndex.putAll(usedSamples);
        return ranges;
    }
}
