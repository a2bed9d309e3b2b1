package gangway.manager.raft;

import gangway.manager.raft.RaftMessage.Append;
import gangway.manager.raft.RaftMessage.AppendReply;
import gangway.manager.raft.RaftMessage.SnapshotChunk;
import java.util.Arrays;

/**
 * Copies the log to the followers during one term of leadership. Each follower has at most one unanswered message with
 * data. A reply to a later heartbeat shows that this message or its reply was lost, and the data is sent again.
 */
final class Replicator {
    private static final class Progress {
        /** The entry after which the next message starts. */
        long previousIndex;

        long matchIndex;
        long awaitedSequence;
        boolean isAwaitingReply;
        int snapshotOffset;
        long lastSendMillis;
        long lastReplyMillis;
    }

    private final RaftConfig config;
    private final RaftLog log;
    private final RaftHost host;
    private final long term;
    private final Progress[] members;
    private long lastSequence;

    Replicator(RaftConfig config, RaftLog log, RaftHost host, long nowMillis) {
        this.config = config;
        this.log = log;
        this.host = host;
        term = log.getCurrentTerm();
        members = new Progress[config.memberCount()];
        for (int member = 0; member < members.length; member++) {
            members[member] = new Progress();
            members[member].previousIndex = log.getLastIndex();
            members[member].lastReplyMillis = nowMillis;
        }
    }

    void setOwnDurableIndex(long index) {
        members[config.self()].matchIndex = index;
    }

    /** Returns the highest index that is durable on a quorum. */
    long findQuorumIndex() {
        long[] matchIndexes = new long[members.length];
        Arrays.setAll(matchIndexes, member -> members[member].matchIndex);
        Arrays.sort(matchIndexes);
        return matchIndexes[members.length - config.getQuorumSize()];
    }

    boolean hasQuorumRepliedSince(long timeMillis) {
        long followerCount = config.streamOthers()
                .filter(member -> members[member].lastReplyMillis >= timeMillis)
                .count();
        return followerCount + 1 >= config.getQuorumSize();
    }

    void handleReply(int member, AppendReply reply, long nowMillis) {
        Progress progress = members[member];
        progress.lastReplyMillis = nowMillis;
        if (reply.sequence() < progress.awaitedSequence) {
            return;
        }
        progress.awaitedSequence = reply.sequence() + 1;
        progress.isAwaitingReply = false;
        progress.previousIndex = reply.index();
        progress.snapshotOffset = reply.snapshotOffset();
        // Unlike in standard Raft this can decrease, because the follower may have returned with an older disk.
        progress.matchIndex = reply.isMatched() ? reply.index() : 0;
    }

    /** Sends missing data to each follower that is ready for it, and a heartbeat where one is due. */
    void sendPending(long commitIndex, long nowMillis) {
        for (int member = 0; member < members.length; member++) {
            Progress progress = members[member];
            boolean sendsData = !progress.isAwaitingReply && progress.previousIndex < log.getLastIndex();
            if (member != config.self()
                    && (sendsData || nowMillis - progress.lastSendMillis >= RaftConfig.HEARTBEAT_INTERVAL_MILLIS)) {
                lastSequence++;
                if (sendsData) {
                    progress.isAwaitingReply = true;
                    progress.awaitedSequence = lastSequence;
                }
                progress.lastSendMillis = nowMillis;
                host.sendMessage(
                        member, createMessage(progress, sendsData ? config.maxMessageBytes() : 0, commitIndex));
            }
        }
    }

    private RaftMessage createMessage(Progress progress, int maxBytes, long commitIndex) {
        long index = progress.previousIndex;
        if (index >= log.getBaseIndex()) {
            return new Append(
                    term, lastSequence, log.getPosition(index), log.copyEntriesAfter(index, maxBytes), commitIndex);
        }
        Snapshot snapshot = log.getSnapshot();
        int totalBytes = snapshot.state().length;
        int offset = Math.min(progress.snapshotOffset, totalBytes);
        byte[] bytes = Arrays.copyOfRange(snapshot.state(), offset, offset + Math.min(maxBytes, totalBytes - offset));
        return new SnapshotChunk(term, lastSequence, snapshot.position(), totalBytes, offset, bytes);
    }
}
