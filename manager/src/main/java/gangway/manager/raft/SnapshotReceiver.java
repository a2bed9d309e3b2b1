package gangway.manager.raft;

import com.google.common.primitives.Bytes;
import gangway.manager.raft.PeerMessage.SnapshotTransfer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Collects the chunks of one snapshot from one leader, and then stores and decodes it in the background. */
final class SnapshotReceiver {
    private final RaftLog log;
    private final RaftHost host;
    private final int leaderTerm;
    private final LogPosition position;
    private final List<byte[]> chunks = new ArrayList<>();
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
            chunkCount++;
            chunks.add(transfer.bytes());
            if (transfer.isLast()) {
                contents = log.storeInBackground(
                        position,
                        transfer.membership(),
                        this::concatenateChunks,
                        snapshot -> SnapshotContents.decodeState(snapshot.state(), transfer.membership(), host));
            }
        }
        return contents != null && contents.isDone() ? contents.join() : null;
    }

    /** Frees the chunks, so that the decoded state has their heap. */
    private byte[] concatenateChunks() {
        byte[] state = Bytes.concat(chunks.toArray(byte[][]::new));
        chunks.clear();
        return state;
    }
}
