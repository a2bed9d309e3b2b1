package gangway.manager;

import gangway.control.manager.ManagerController;
import gangway.control.protocol.AbsentManager;
import gangway.control.protocol.RecoveryPins;
import gangway.manager.raft.ReplicationProgress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link RecoveryPins}. They keep the files of each state that does not list a manager as absent, from the last
 * such state that it has acknowledged. Those are the states that {@link RecoverableLog} can select.
 */
final class RecoveryHorizon {
    /** For this long, a manager that is behind makes the workers keep and repair every file that is replaced. */
    private static final long ABSENCE_TIMEOUT_MILLIS = 10_000;

    private static final long SAMPLE_INTERVAL_MILLIS = 1_000;

    /** The {@link AbsentManager#maxWriteId} that keeps every file. */
    private static final long UNBOUNDED = Long.MAX_VALUE;

    private record Sample(long logIndex, long stateIndex, Set<Integer> absentMembers) {}

    private final ManagerController controller;

    /** The applied states since the last one that is older than {@link #ABSENCE_TIMEOUT_MILLIS}. */
    private final NavigableMap<Long, Sample> samplesByTime = new TreeMap<>();

    /** For each member, a state index at or after which a forced recovery from its log would start. */
    private final Map<Integer, Long> recoveryIndexesByMember = new TreeMap<>();

    RecoveryHorizon(ManagerController controller) {
        this.controller = controller;
    }

    /** Returns the current pins, and has the controller log any change of the absent managers. */
    RecoveryPins updatePins(ReplicationProgress progress, long nowMillis) {
        Set<Integer> members = progress.acknowledgedIndexes().keySet();
        if (members.isEmpty()) {
            return RecoveryPins.ALL;
        }
        long stateIndex = controller.getState().getStateIndex();
        Map<Integer, AbsentManager> absentManagers = controller.getState().getAbsentManagers();
        if (samplesByTime.isEmpty() || nowMillis - samplesByTime.lastKey() >= SAMPLE_INTERVAL_MILLIS) {
            samplesByTime.put(nowMillis, new Sample(progress.appliedIndex(), stateIndex, absentManagers.keySet()));
        }
        Long overdueMillis = samplesByTime.floorKey(nowMillis - ABSENCE_TIMEOUT_MILLIS);
        if (overdueMillis != null) {
            samplesByTime.headMap(overdueMillis).clear();
        }
        Map<Integer, AbsentManager> nextManagers = new TreeMap<>(absentManagers);
        // No recovery starts from the log of a removed manager.
        nextManagers.keySet().retainAll(members);
        recoveryIndexesByMember.keySet().retainAll(members);
        for (Map.Entry<Integer, Long> acknowledgment :
                progress.acknowledgedIndexes().entrySet()) {
            int member = acknowledgment.getKey();
            long acknowledgedIndex = acknowledgment.getValue();
            recoveryIndexesByMember.merge(member, findRecoveryIndex(member, acknowledgedIndex), Math::max);
            boolean isBehind =
                    acknowledgedIndex < samplesByTime.firstEntry().getValue().logIndex();
            if (!isBehind) {
                nextManagers.computeIfPresent(member, (_, logged) -> advanceReturn(logged, acknowledgedIndex));
            } else if (overdueMillis != null) {
                nextManagers.compute(member, (_, logged) -> advanceAbsence(logged, acknowledgedIndex, stateIndex));
            }
        }
        if (controller.isLeader()) {
            controller.proposeAbsentManagers(nextManagers);
        } else {
            // A new leader has no acknowledgments yet, so the timeout starts with its term.
            samplesByTime.clear();
        }
        return computePins(absentManagers);
    }

    private RecoveryPins computePins(Map<Integer, AbsentManager> absentManagers) {
        return new RecoveryPins(
                Collections.min(recoveryIndexesByMember.values()),
                recoveryIndexesByMember.entrySet().stream()
                        .filter(entry -> !absentManagers.containsKey(entry.getKey()))
                        .mapToLong(Map.Entry::getValue)
                        .min()
                        .orElse(0),
                absentManagers.values().stream()
                        .mapToLong(AbsentManager::maxWriteId)
                        .max()
                        .orElse(0),
                List.copyOf(recoveryIndexesByMember.values()));
    }

    private long findRecoveryIndex(int member, long acknowledgedIndex) {
        for (Sample sample : samplesByTime.descendingMap().values()) {
            if (sample.logIndex() <= acknowledgedIndex
                    && !sample.absentMembers().contains(member)) {
                return sample.stateIndex();
            }
        }
        return 0;
    }

    /** Write ids are earlier state indexes, so once the absence is committed, {@code stateIndex} bounds those before it. */
    private static AbsentManager advanceAbsence(
            @Nullable AbsentManager logged, long acknowledgedIndex, long stateIndex) {
        return logged == null
                ? new AbsentManager(acknowledgedIndex, UNBOUNDED)
                : new AbsentManager(logged.acknowledgedIndex(), Math.min(logged.maxWriteId(), stateIndex));
    }

    /** The end of the absence may reach the manager's log and yet never commit, so the bound's removal commits first. */
    private static @Nullable AbsentManager advanceReturn(AbsentManager logged, long acknowledgedIndex) {
        return logged.maxWriteId() == UNBOUNDED ? null : new AbsentManager(acknowledgedIndex, UNBOUNDED);
    }
}
