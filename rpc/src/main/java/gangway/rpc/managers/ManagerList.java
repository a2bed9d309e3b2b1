package gangway.rpc.managers;

import java.util.List;

/** Tells a worker or coordinator the committed members of the manager group, including those that are still joining. */
public record ManagerList(long clusterId, int generation, long logIndex, List<String> addresses) {
    /** A forced recovery starts a new generation. */
    boolean isNewerThan(ManagerList other) {
        return generation != other.generation ? generation > other.generation : logIndex > other.logIndex;
    }
}
