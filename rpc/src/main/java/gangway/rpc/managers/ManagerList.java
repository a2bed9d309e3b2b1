package gangway.rpc.managers;

import java.util.List;

/** The committed members of the manager group, including those that are still joining. Managers tell it to workers and coordinators, which repeat it to them. */
public record ManagerList(long clusterId, int generation, long logIndex, List<String> addresses) {
    /** A forced recovery starts a new generation. */
    boolean isNewerThan(ManagerList other) {
        return generation != other.generation ? generation > other.generation : logIndex > other.logIndex;
    }
}
