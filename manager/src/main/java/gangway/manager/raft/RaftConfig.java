package gangway.manager.raft;

import java.util.stream.IntStream;

/**
 * A member's view of its group.
 *
 * @param maxMessageBytes the size of a snapshot chunk, and the size at which an append takes no further entries
 */
public record RaftConfig(int memberCount, int self, int maxMessageBytes) {
    static final long HEARTBEAT_INTERVAL_MILLIS = 100;

    int getQuorumSize() {
        return memberCount / 2 + 1;
    }

    IntStream streamOthers() {
        return IntStream.range(0, memberCount).filter(member -> member != self);
    }
}
