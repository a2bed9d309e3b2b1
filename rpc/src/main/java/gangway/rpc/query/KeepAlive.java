package gangway.rpc.query;

import java.util.List;

/** Tells a node that the worker still runs grants for which that node waits; see {@link SilenceDetector}. */
public record KeepAlive(int workerIndex, List<Long> grantIndexes) {}
