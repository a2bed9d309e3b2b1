package gangway.manager;

import gangway.control.manager.ManagerController;
import gangway.control.protocol.AbsentManager;
import gangway.control.protocol.RecoveryPins;
import gangway.manager.raft.ReplicationProgress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Computes the {@link RecoveryPins}. A manager that is behind keeps the files of its log's end. It also keeps those
 * of the states through which it would catch up, but only for {@link #MAX_LAG_MILLIS}.
 */
final class RecoveryHorizon {
    static final long MAX_LAG_MILLIS = 24 * 3_600_000;

    /** Far longer than a manager can receive entries without acknowledging any, because a silent connection closes. */
    static final long ABSENCE_TIMEOUT_MILLIS = 10 * 60_000;

    private static final long SAMPLE_INTERVAL_MILLIS = 1_000;

    private record Sample(long logIndex, long stateIndex, long timeMillis) {}

    private final ManagerController controller;

    /** Applied states that some manager's log lacks. */
    private final NavigableMap<Long, Sample> samplesByTime = new TreeMap<>();

    private long replicatedStateIndex;

    RecoveryHorizon(ManagerController controller) {
        this.controller = controller;
    }

    /** Returns the current pins, and has the controller log any change of the absent managers. */
    RecoveryPins updatePins(ReplicationProgress progress, long nowMillis) {
        if (samplesByTime.isEmpty() || nowMillis - samplesByTime.lastKey() >= SAMPLE_INTERVAL_MILLIS) {
            samplesByTime.put(
                    nowMillis,
                    new Sample(progress.appliedIndex(), controller.getState().getStateIndex(), nowMillis));
        }
        long replicatedIndex = Collections.min(progress.acknowledgedIndexes());
        while (!samplesByTime.isEmpty() && samplesByTime.firstEntry().getValue().logIndex() <= replicatedIndex) {
            replicatedStateIndex = samplesByTime.pollFirstEntry().getValue().stateIndex();
        }
        Sample expired = findSample(nowMillis - MAX_LAG_MILLIS);
        samplesByTime.headMap(expired.timeMillis()).clear();

        Map<Integer, AbsentManager> absentManagers = findAbsentManagers(progress.acknowledgedIndexes(), nowMillis);
        controller.proposeAbsentManagers(absentManagers);
        return new RecoveryPins(
                replicatedStateIndex,
                expired.stateIndex(),
                absentManagers.values().stream()
                        .mapToLong(AbsentManager::maxWriteId)
                        .max()
                        .orElse(0));
    }

    /** A logged bound holds until the manager's log grows. The current state index always holds: write ids are earlier indexes. */
    private Map<Integer, AbsentManager> findAbsentManagers(List<Long> acknowledgedIndexes, long nowMillis) {
        long overdueIndex = findSample(nowMillis - ABSENCE_TIMEOUT_MILLIS).logIndex();
        Map<Integer, AbsentManager> managersByMember = new TreeMap<>();
        for (int member = 0; member < acknowledgedIndexes.size(); member++) {
            long acknowledgedIndex = acknowledgedIndexes.get(member);
            AbsentManager logged = controller.getState().getAbsentManagers().get(member);
            if (logged != null && acknowledgedIndex <= logged.acknowledgedIndex()) {
                managersByMember.put(member, logged);
            } else if (acknowledgedIndex < overdueIndex) {
                managersByMember.put(
                        member,
                        new AbsentManager(
                                acknowledgedIndex, controller.getState().getStateIndex()));
            }
        }
        return managersByMember;
    }

    /** Returns the last sample up to {@code timeMillis}, or else that of an empty log. */
    private Sample findSample(long timeMillis) {
        Map.Entry<Long, Sample> entry = samplesByTime.floorEntry(timeMillis);
        return entry == null ? new Sample(0, 0, timeMillis) : entry.getValue();
    }
}
