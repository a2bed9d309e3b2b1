package gangway.manager.raft;

import gangway.manager.raft.PeerMessage.SnapshotTransfer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Collects the chunks of one snapshot from one leader, and then stores and decodes it in the background. */
final class SnapshotReceiver {
    private final RaftLog log;
    private final RaftHost host;
    private final int leaderTerm;
    private final LogPosition position;
    private byte[] state = {};
    private int byteCount;
    private int chunkCount;
    private @Nullable CompletableFuture<SnapshotContents> contents;

    SnapshotReceiver(RaftLog log, RaftHost host, SnapshotTransfer offer) {
        this.log = log;
        this.host = host;
        leaderTerm = offer.term();
        position = offer.position();
    }

    /** Returns a positive number if {@code transfer} belongs to a later transfer, and a negative one for an earlier. */
    int compareTransfer(SnapshotTransfer transfer) {
        return transfer.term() != leaderTerm
                ? Integer.compare(transfer.term(), leaderTerm)
                : transfer.position().compareTo(position);
    }

    int getNextChunkIndex() {
        return chunkCount;
    }

    /** Adds the chunk if it is the next one. Returns the snapshot once it is durable and decoded, otherwise null. */
    @Nullable
    SnapshotContents receiveChunk(SnapshotTransfer transfer) {
        if (transfer.bytes() != null && transfer.chunkIndex() == chunkCount && contents == null) {
            appendChunk(transfer.bytes(), transfer.totalBytes());
            if (transfer.isLast()) {
                state = byteCount == state.length ? state : Arrays.copyOf(state, byteCount);
                contents = log.storeInBackground(
                        position,
                        transfer.membership(),
                        () -> state,
                        snapshot -> SnapshotContents.decodeState(snapshot.state(), transfer.membership(), host));
            }
        }
        return contents != null && contents.isDone() ? contents.join() : null;
    }

    /** With {@code totalBytes}, the snapshot is allocated once. */
    private void appendChunk(byte[] chunk, int totalBytes) {
        if (byteCount + chunk.length > state.length) {
            state = Arrays.copyOf(state, totalBytes > 0 ? totalBytes : byteCount + byteCount / 2 + chunk.length);
        }
        System.arraycopy(chunk, 0, state, byteCount, chunk.length);
        byteCount += chunk.length;
        chunkCount++;
    }
}
