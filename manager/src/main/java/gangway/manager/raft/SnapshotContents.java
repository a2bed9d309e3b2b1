package gangway.manager.raft;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A whole snapshot, which MicroRaft holds as its only chunk. MicroRaft fixes the chunk count before the state is encoded,
 * so it can't bound the size of a message; {@link SnapshotReceiver} does.
 *
 * @param restoreAction the result of {@link RaftHost#prepareRestore}, or null for a snapshot that this member took
 */
record SnapshotContents(
        CompletableFuture<byte[]> state,
        Membership membership,
        @Nullable Runnable restoreAction) {
    static SnapshotContents decodeState(byte[] state, Membership membership, RaftHost host) {
        return new SnapshotContents(CompletableFuture.completedFuture(state), membership, host.prepareRestore(state));
    }
}
