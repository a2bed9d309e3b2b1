package gangway.manager;

import gangway.columnar.ClusterVersion;
import gangway.control.protocol.Admission;
import gangway.control.protocol.LogEntry;
import gangway.control.state.ClusterSnapshot;
import gangway.control.state.ClusterStateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the leader's admissions prevail at cluster version 1. Release 0.6.0 continued the log of an earlier release with the
 * policy state of each manager's own snapshot, so a pass can differ from the one that the next entry records. The state is then
 * rebuilt with the recorded pass. It retains only arrays that the Raft log holds too.
 */
final class AdmissionRepair {
    /** The differences in the teams' average use have decayed completely after this time. */
    private static final long CONVERGENCE_MILLIS = 60_000;

    /** The entries that were applied since {@link #checkpoint}. */
    private final List<byte[]> entries = new ArrayList<>();

    private Supplier<ClusterSnapshot> checkpoint = () -> new ClusterStateMachine().createSnapshot();
    private long repairEpochId;
    private long repairClusterTimeMillis = Long.MIN_VALUE;

    /** {@code snapshot} supplies the current state. */
    void setCheckpoint(Supplier<ClusterSnapshot> snapshot) {
        checkpoint = snapshot;
        entries.clear();
    }

    /** Records that {@code entry} has led to {@code state}. */
    void addEntry(ClusterStateMachine state, byte[] entry) {
        if (state.getClusterVersion() == ClusterVersion.FIRST) {
            entries.add(entry);
        } else {
            entries.clear();
        }
    }

    /** Returns the state to which {@code nextEntry} applies, or null if that is {@code state} or cannot be derived. */
    @Nullable
    ClusterStateMachine repairState(ClusterStateMachine state, LogEntry nextEntry) {
        List<Admission> logged = nextEntry.previousAdmissions();
        if (entries.isEmpty()
                || nextEntry.previousStateHash() == 0
                || logged == null
                || logged.equals(state.getLastAdmissions())) {
            return null;
        }
        ClusterStateMachine repaired = new ClusterStateMachine(checkpoint.get());
        for (int index = 0; index < entries.size(); index++) {
            repaired.applyEntry(
                    StateEncoding.decodeEntry(entries.get(index)), index == entries.size() - 1 ? logged : null);
        }
        ClusterSnapshot snapshot = repaired.createSnapshot();
        setCheckpoint(() -> snapshot);
        repairEpochId = nextEntry.epochId();
        repairClusterTimeMillis = nextEntry.clusterTimeMillis();
        return repaired;
    }

    /** Returns whether the passes of {@code state} may still differ from those of the leader of its latest entry. */
    boolean hasRecentRepair(ClusterStateMachine state) {
        return state.getClusterVersion() == ClusterVersion.FIRST
                && state.getClusterTimeMillis() < repairClusterTimeMillis + CONVERGENCE_MILLIS
                && state.getHistory().getPosition().epochId() == repairEpochId;
    }
}
