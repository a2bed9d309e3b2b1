package gangway.rpc.query;

import java.util.List;
import java.util.Set;

/**
 * Tells a node that the worker still runs grants for which that node waits.
 *
 * @param stalledGrantIndexes those of the grants for which the keep-alive of another worker is overdue
 */
public record KeepAlive(int workerIndex, List<Long> grantIndexes, Set<Long> stalledGrantIndexes) {}
