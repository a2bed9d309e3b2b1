package gangway.migration;

import gangway.migration.v2.state.ClusterSnapshot;
import gangway.migration.v2.state.ClusterStateMachine;
import gangway.migration.v2.state.LogEntry;
import gangway.rpc.codec.Codec;

/** The replicated state while a manager applies log entries of format version 2. Not thread-safe. */
public final class ReleasedState {
    private static final Codec<LogEntry> ENTRY_CODEC = Codec.of(LogEntry.class);
    private static final Codec<ClusterSnapshot> SNAPSHOT_CODEC = Codec.of(ClusterSnapshot.class);

    private final ClusterStateMachine stateMachine;

    /** Creates the state before the first entry. */
    public ReleasedState() {
        stateMachine = new ClusterStateMachine();
    }

    public ReleasedState(byte[] snapshot) {
        stateMachine = new ClusterStateMachine(SNAPSHOT_CODEC.decode(snapshot));
    }

    public static long readWallTimeMillis(byte[] entry) {
        return ENTRY_CODEC.decode(entry).wallTimeMillis();
    }

    public void applyEntry(byte[] entry) {
        stateMachine.applyEntry(ENTRY_CODEC.decode(entry));
    }

    /** Returns a snapshot of format version 2, which further entries of that version may follow. */
    public byte[] encodeSnapshot() {
        return SNAPSHOT_CODEC.encode(stateMachine.createSnapshot());
    }

    /**
     * Ends the replay and returns the state in the current format, deterministically. No coordinator of the old release
     * can connect again, so their leases expire first: the result has no coordinator, grant, plan or write intent.
     */
    public gangway.control.state.ClusterSnapshot convertState() {
        stateMachine.expireAllLeases();
        return SnapshotConverter.convertSnapshot(stateMachine.createSnapshot());
    }
}
