package gangway.manager.raft;

import java.util.List;

/** A committed membership that a worker or coordinator has learned. {@code logIndex} is that of its entry. */
public record KnownGroup(long clusterId, int generation, long logIndex, List<String> addresses) {
    /** Returns whether this has several members, and is later than {@code membership} of {@code ownGeneration}. */
    boolean hasOutgrown(Membership membership, int ownGeneration) {
        return addresses.size() > 1
                && (generation != ownGeneration ? generation > ownGeneration : logIndex > membership.index());
    }
}
