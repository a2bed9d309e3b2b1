package gangway.manager;

import gangway.control.manager.ManagerController;
import gangway.control.manager.OutboundMessage;
import gangway.control.protocol.LogEntry;
import gangway.control.state.ClusterSnapshot;
import gangway.control.state.ClusterStateMachine;
import gangway.migration.ReleasedState;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies encoded entries and snapshots to a {@link ManagerController}. A log may begin with those of format version 2.
 * They go to a {@link ReleasedState}, which the first committed entry of the current version converts. Raft orders that
 * entry like any other, so all managers convert the same state, and a crash before the next snapshot repeats the replay.
 */
final class LogApplier {
    private record Proposal(LogEntry entry, byte[] bytes) {}

    private final ManagerController controller;
    private @Nullable Proposal latestProposal;
    private @Nullable ReleasedState releasedState;
    private boolean isSnapshotRequired;

    LogApplier(ManagerController controller) {
        this.controller = controller;
    }

    /** While this is true, the controller lacks the state and must get no message. */
    boolean isAwaitingConversion() {
        return releasedState != null;
    }

    /** Returns whether the state was converted after the latest snapshot. */
    boolean isSnapshotRequired() {
        return isSnapshotRequired;
    }

    /** Encodes the leader's next entry, and keeps it so that it need not be decoded again. */
    byte[] encodeProposal(LogEntry entry) {
        latestProposal = new Proposal(entry, StateEncoding.encodeEntry(entry));
        return latestProposal.bytes();
    }

    List<OutboundMessage> applyEntry(byte[] entry, long nowMillis) {
        if (StateEncoding.hasCurrentFormat(entry)) {
            convertReleasedState();
            Proposal proposal = latestProposal;
            latestProposal = null;
            return controller.applyEntry(
                    proposal != null && Arrays.equals(proposal.bytes(), entry)
                            ? proposal.entry()
                            : StateEncoding.decodeEntry(entry),
                    nowMillis);
        }
        if (releasedState == null) {
            releasedState = new ReleasedState();
        }
        releasedState.applyEntry(entry);
        return List.of();
    }

    void convertReleasedState() {
        if (releasedState != null) {
            controller.restoreSnapshot(releasedState.convertState());
            isSnapshotRequired = true;
            releasedState = null;
        }
    }

    /** Captures the state. The supplier encodes it, and may run on any thread. */
    Supplier<byte[]> captureState() {
        if (releasedState != null) {
            byte[] encoded = releasedState.encodeSnapshot();
            return () -> encoded;
        }
        isSnapshotRequired = false;
        ClusterSnapshot snapshot = controller.createSnapshot();
        return () -> StateEncoding.encodeSnapshot(snapshot);
    }

    /** Decodes {@code snapshot}, on any thread. The returned action replaces the state with it. */
    Runnable prepareRestore(byte[] snapshot) {
        if (!StateEncoding.hasCurrentFormat(snapshot)) {
            ReleasedState decoded = new ReleasedState(snapshot);
            return () -> releasedState = decoded;
        }
        ClusterStateMachine state = new ClusterStateMachine(StateEncoding.decodeSnapshot(snapshot));
        return () -> {
            controller.restoreState(state);
            releasedState = null;
            isSnapshotRequired = false;
        };
    }
}
