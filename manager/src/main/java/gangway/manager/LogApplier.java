package gangway.manager;

import com.google.common.base.Suppliers;
import gangway.control.manager.ManagerController;
import gangway.control.manager.OutboundMessage;
import gangway.control.protocol.LogEntry;
import gangway.control.state.ClusterSnapshot;
import gangway.control.state.ClusterStateMachine;
import gangway.control.state.StateMemory;
import gangway.migration.ReleasedState;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies encoded entries and snapshots to a {@link ManagerController}. A log may begin with those of format version 2.
 * They go to a {@link ReleasedState}, which the first committed entry of the current version converts. Raft orders that
 * entry like any other, so all managers convert the same state, and a crash before the next snapshot repeats the replay.
 */
final class LogApplier {
    private record Proposal(LogEntry entry, byte[] bytes) {}

    /** Beside a state of up to this size, the heap has room for one that is at its limit. */
    private static final long MAX_SMALL_STATE_BYTES = Runtime.getRuntime().maxMemory() / 8;

    private final ManagerController controller;
    private final AdmissionRepair repair = new AdmissionRepair();
    private long erasureCount;
    private @Nullable Proposal latestProposal;
    private @Nullable ReleasedState releasedState;
    private boolean isSnapshotRequired;
    private volatile boolean isStateLarge;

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
            return applyDecodedEntry(
                    proposal != null && Arrays.equals(proposal.bytes(), entry)
                            ? proposal.entry()
                            : StateEncoding.decodeEntry(entry),
                    entry,
                    nowMillis);
        }
        if (releasedState == null) {
            releasedState = new ReleasedState();
        }
        releasedState.applyEntry(entry);
        return List.of();
    }

    private List<OutboundMessage> applyDecodedEntry(LogEntry entry, byte[] bytes, long nowMillis) {
        ClusterStateMachine repairedState = repair.repairState(controller.getState(), entry);
        if (repairedState != null) {
            controller.restoreState(repairedState);
        }
        long previousErasureCount = controller.getState().getErasureCount();
        List<OutboundMessage> messages = controller.applyEntry(entry, nowMillis);
        erasureCount += controller.getState().getErasureCount() - previousErasureCount;
        repair.addEntry(controller.getState(), bytes);
        updateStateSize();
        return messages;
    }

    /** Counts the erasures that this object has applied. */
    long getErasureCount() {
        return erasureCount;
    }

    /** Returns whether this manager can derive the last grants of the previous leader, which no entry records. */
    boolean canLead() {
        return !repair.hasRecentRepair(controller.getState());
    }

    void convertReleasedState() {
        if (releasedState != null) {
            ClusterSnapshot converted = releasedState.convertState();
            controller.restoreSnapshot(converted);
            repair.setCheckpoint(() -> converted);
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
        Supplier<byte[]> encoder = Suppliers.memoize(() -> StateEncoding.encodeSnapshot(snapshot));
        repair.setCheckpoint(() -> StateEncoding.decodeSnapshot(encoder.get()));
        return encoder;
    }

    /**
     * Decodes {@code snapshot}, on any thread. The returned action replaces the state with it. If the heap may not hold both states,
     * that action discards the old one and then decodes, so the manager pauses for that long.
     */
    Runnable prepareRestore(byte[] snapshot) {
        if (!StateEncoding.hasCurrentFormat(snapshot)) {
            ReleasedState decoded = new ReleasedState(snapshot);
            return () -> releasedState = decoded;
        }
        if (isStateLarge) {
            return () -> {
                controller.restoreState(new ClusterStateMachine());
                restoreState(new ClusterStateMachine(StateEncoding.decodeSnapshot(snapshot)), snapshot);
            };
        }
        // The action outlives this state, so it must not keep a reference to it.
        AtomicReference<@Nullable ClusterStateMachine> state =
                new AtomicReference<>(new ClusterStateMachine(StateEncoding.decodeSnapshot(snapshot)));
        return () -> restoreState(Objects.requireNonNull(state.getAndSet(null)), snapshot);
    }

    private void restoreState(ClusterStateMachine state, byte[] snapshot) {
        controller.restoreState(state);
        repair.setCheckpoint(() -> StateEncoding.decodeSnapshot(snapshot));
        releasedState = null;
        isSnapshotRequired = false;
        updateStateSize();
    }

    private void updateStateSize() {
        StateMemory memory = controller.getState().getMemory();
        isStateLarge = memory.getDurableBytes() + memory.getTransientBytes() > MAX_SMALL_STATE_BYTES;
    }
}
