package gangway.control.protocol;

import java.util.List;

/**
 * A node's reply to a {@link Request}. Workers answer from cluster version 2.
 *
 * @param stateIndex the node has completed every {@link Event.TicketsErased} up to this index
 * @param keptFiles a manager's copies of damaged files, and of its files before a forced recovery, or a worker's quarantine directories. They may have any value, and only an operator deletes them.
 */
public record ErasureProgress(long stateIndex, List<String> keptFiles) {
    /** Asks a node how far it has erased. */
    public record Request() {}
}
