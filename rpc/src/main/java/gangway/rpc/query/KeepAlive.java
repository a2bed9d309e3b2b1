package gangway.rpc.query;

import gangway.rpc.stream.StreamId;
import java.util.List;
import java.util.Map;

/**
 * Tells a node that the worker still runs grants for which that node waits.
 *
 * @param brokenPeersByGrant the workers for which a grant waits, and to which the sender's links are broken
 * @param delayedGrantIndexes the grants that would end sooner in another attempt, because the sender is degraded
 */
public record KeepAlive(
        int workerIndex,
        List<Long> grantIndexes,
        Map<Long, List<Integer>> brokenPeersByGrant,
        List<Long> delayedGrantIndexes) {
    /** Returns a coordinator's keep-alive, whose only purpose is the answer {@link Finished}. */
    public static KeepAlive createInquiry(long grantIndex) {
        return new KeepAlive(StreamId.COORDINATOR, List.of(grantIndex), Map.of(), List.of());
    }

    /**
     * A worker's answer for the grants that it no longer runs.
     *
     * @param splitIndexesByGrant the last split for which it has sent all of its messages
     */
    public record Finished(int workerIndex, Map<Long, Integer> splitIndexesByGrant) {}
}
