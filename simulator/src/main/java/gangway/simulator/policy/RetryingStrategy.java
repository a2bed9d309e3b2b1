package gangway.simulator.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A design without a queue: every waiting query tries again at each step, in order of arrival. */
abstract sealed class RetryingStrategy implements AdmissionStrategy {
    private static final int COORDINATOR_COUNT = 50;

    final ThreadUsage usage;
    private final List<TraceQuery> waitingQueries = new ArrayList<>();

    private RetryingStrategy(Trace trace) {
        usage = new ThreadUsage(trace);
    }

    abstract boolean tryAdmitQuery(TraceQuery query, long nowMillis);

    @Override
    public final void submitQuery(TraceQuery query) {
        waitingQueries.add(query);
    }

    @Override
    public final void releaseQuery(TraceQuery query) {
        usage.removeQuery(query);
    }

    @Override
    public final List<TraceQuery> admitQueries(long nowMillis) {
        List<TraceQuery> admitted = new ArrayList<>();
        waitingQueries.removeIf(query -> tryAdmitQuery(query, nowMillis) && admitted.add(query));
        return admitted;
    }

    /** All or nothing on an exact ledger, but a query that does not fit keeps nothing from later ones. */
    static final class FirstComeRetry extends RetryingStrategy {
        FirstComeRetry(Trace trace) {
            super(trace);
        }

        @Override
        boolean tryAdmitQuery(TraceQuery query, long nowMillis) {
            return usage.tryAddQuery(query);
        }
    }

    /** Each worker grants its own threads, and a query holds what it has won while it waits for the rest. */
    static final class ServerByServer extends RetryingStrategy {
        /** Requests reach the workers at different times, which lets those of two queries interleave. */
        private static final int REQUESTS_PER_STEP = 100;

        private final Map<TraceQuery, Integer> reservedCounts = new HashMap<>();

        ServerByServer(Trace trace) {
            super(trace);
        }

        @Override
        boolean tryAdmitQuery(TraceQuery query, long nowMillis) {
            int width = query.workers.length;
            int reservedCount = reservedCounts.getOrDefault(query, 0);
            int endCount = Math.min(width, reservedCount + REQUESTS_PER_STEP);
            for (; reservedCount < endCount; reservedCount++) {
                int workerIndex = query.workers[(query.clientIndex * width / 2 + reservedCount) % width];
                if (!usage.fitsWorker(query, workerIndex)) {
                    break;
                }
                usage.addThreads(query.team, workerIndex, query.threadCount);
            }
            reservedCounts.put(query, reservedCount);
            return reservedCounts.remove(query, width);
        }
    }

    /** Each coordinator decides alone, on the usage at the latest sync plus its own grants since. */
    static final class StaleViews extends RetryingStrategy {
        private static final long SYNC_INTERVAL_MILLIS = 500;

        private final List<ThreadUsage> views;
        private long nextSyncAtMillis;

        StaleViews(Trace trace) {
            super(trace);
            views = Stream.generate(() -> new ThreadUsage(trace))
                    .limit(COORDINATOR_COUNT)
                    .toList();
        }

        @Override
        boolean tryAdmitQuery(TraceQuery query, long nowMillis) {
            if (nowMillis >= nextSyncAtMillis) {
                nextSyncAtMillis = nowMillis + SYNC_INTERVAL_MILLIS;
                views.forEach(view -> view.copyFrom(usage));
            }
            boolean isAdmitted =
                    views.get(query.clientIndex % COORDINATOR_COUNT).tryAddQuery(query);
            if (isAdmitted) {
                usage.addQuery(query);
            }
            return isAdmitted;
        }
    }
}
