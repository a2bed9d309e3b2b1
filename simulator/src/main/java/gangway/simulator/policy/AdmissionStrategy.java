package gangway.simulator.policy;

import java.util.List;

/** A way to decide which queries start. */
interface AdmissionStrategy {
    void submitQuery(TraceQuery query);

    void releaseQuery(TraceQuery query);

    /** Returns the queries that start now. */
    List<TraceQuery> admitQueries(long nowMillis);
}
