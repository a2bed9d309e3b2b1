package gangway.manager.raft;

import gangway.manager.raft.RaftMessage.SnapshotChunk;
import java.nio.ByteBuffer;

/** Assembles one snapshot from one leader. Two leaders' snapshots at the same position may differ in their bytes. */
final class SnapshotReceiver {
    private final long term;
    private final LogPosition position;
    private final ByteBuffer state;

    SnapshotReceiver(SnapshotChunk chunk) {
        term = chunk.term();
        position = chunk.position();
        state = ByteBuffer.allocate(chunk.totalBytes());
    }

    boolean isSameSnapshot(SnapshotChunk chunk) {
        return chunk.term() == term && chunk.position().equals(position);
    }

    /** Adds {@code chunk} if it is the next one, and returns the number of bytes received. */
    int addChunk(SnapshotChunk chunk) {
        if (chunk.offset() == state.position()) {
            state.put(chunk.bytes());
        }
        return state.position();
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer spans its whole array.
    Snapshot toSnapshot() {
        return new Snapshot(position, state.array());
    }
}
