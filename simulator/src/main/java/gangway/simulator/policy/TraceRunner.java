package gangway.simulator.policy;

import gangway.plan.ResourceVector;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one trace on one design. Each client has its own random stream, so its queries are the same on every design. */
public final class TraceRunner {
    public static final long STEP_MILLIS = 20;

    /**
     * The outcome of a run. A query that is still waiting at the end counts with its wait so far.
     *
     * @param fullWidthCount the admitted queries that need their team's whole limit on every worker
     * @param maxHeadWaitMillis the longest time for which a query was the oldest waiting one of its team
     * @param maxShortHeadWaitMillis the same among the queries that allow a minimal vector
     * @param peakTeamThreads the most threads that one team ran on one worker
     */
    public record Result(
            long admittedCount,
            long fullWidthCount,
            long maxFullWidthWaitMillis,
            long maxHeadWaitMillis,
            long maxShortHeadWaitMillis,
            int peakTeamThreads) {}

    private record Arrival(
            long dueMillis, int clientIndex, @Nullable TraceQuery finishedQuery) {}

    private final Trace trace;
    private final AdmissionStrategy strategy;
    private final ThreadUsage runningThreads;
    private final List<SplittableRandom> clientRandoms;
    private final List<LinkedHashSet<TraceQuery>> waitingByTeam;
    private final long[] headSinceMillis;
    private final Queue<Arrival> arrivals =
            new PriorityQueue<>(Comparator.comparingLong(Arrival::dueMillis).thenComparingInt(Arrival::clientIndex));

    private long nowMillis;
    private long admittedCount;
    private long fullWidthCount;
    private long maxFullWidthWaitMillis;
    private long maxHeadWaitMillis;
    private long maxShortHeadWaitMillis;

    private TraceRunner(Trace trace, Design design, long seed) {
        this.trace = trace;
        strategy = design.createStrategy(trace);
        runningThreads = new ThreadUsage(trace);
        clientRandoms = Stream.generate(new SplittableRandom(seed)::split)
                .limit(trace.clients().size())
                .toList();
        waitingByTeam = Stream.generate(LinkedHashSet<TraceQuery>::new)
                .limit(trace.teamCount())
                .toList();
        headSinceMillis = new long[trace.teamCount()];
    }

    public static Result runTrace(Trace trace, Design design, long seed, long durationMillis) {
        return new TraceRunner(trace, design, seed).runSteps(durationMillis);
    }

    private Result runSteps(long durationMillis) {
        for (int clientIndex = 0; clientIndex < trace.clients().size(); clientIndex++) {
            arrivals.add(new Arrival(trace.clients().get(clientIndex).startMillis(), clientIndex, null));
        }
        for (; nowMillis < durationMillis; nowMillis += STEP_MILLIS) {
            while (!arrivals.isEmpty() && arrivals.element().dueMillis() <= nowMillis) {
                Arrival arrival = arrivals.remove();
                if (arrival.finishedQuery() != null) {
                    runningThreads.removeQuery(arrival.finishedQuery());
                    strategy.releaseQuery(arrival.finishedQuery());
                }
                submitQuery(arrival.clientIndex());
            }
            strategy.admitQueries(nowMillis).forEach(this::startQuery);
        }
        waitingByTeam.forEach(queries -> queries.forEach(this::recordWait));
        return new Result(
                admittedCount,
                fullWidthCount,
                maxFullWidthWaitMillis,
                maxHeadWaitMillis,
                maxShortHeadWaitMillis,
                runningThreads.getPeakTeamThreads());
    }

    private void submitQuery(int clientIndex) {
        Trace.Client client = trace.clients().get(clientIndex);
        SplittableRandom random = clientRandoms.get(clientIndex);
        int[] threadsByWorker = new int[trace.workerCount()];
        // Floyd's algorithm draws a uniform subset.
        for (int bound = trace.workerCount() - client.width(); bound < trace.workerCount(); bound++) {
            int workerIndex = random.nextInt(bound + 1);
            threadsByWorker[threadsByWorker[workerIndex] == 0 ? workerIndex : bound] = client.threadCount();
        }
        TraceQuery query = new TraceQuery(
                clientIndex,
                client.team(),
                ResourceVector.of(threadsByWorker),
                1 + random.nextLong(client.maxDurationMillis()),
                nowMillis);
        if (waitingByTeam.get(query.team).isEmpty()) {
            headSinceMillis[query.team] = nowMillis;
        }
        waitingByTeam.get(query.team).add(query);
        strategy.submitQuery(query);
    }

    private void startQuery(TraceQuery query) {
        recordWait(query);
        waitingByTeam.get(query.team).remove(query);
        admittedCount++;
        fullWidthCount += isFullWidth(query) ? 1 : 0;
        runningThreads.addQuery(query);
        arrivals.add(new Arrival(nowMillis + query.durationMillis, query.clientIndex, query));
    }

    private void recordWait(TraceQuery query) {
        if (isFullWidth(query)) {
            maxFullWidthWaitMillis = Math.max(maxFullWidthWaitMillis, nowMillis - query.submittedAtMillis);
        }
        if (waitingByTeam.get(query.team).getFirst().equals(query)) {
            maxHeadWaitMillis = Math.max(maxHeadWaitMillis, nowMillis - headSinceMillis[query.team]);
            if (trace.clients().get(query.clientIndex).allowsMinimalVector()) {
                maxShortHeadWaitMillis = Math.max(maxShortHeadWaitMillis, nowMillis - headSinceMillis[query.team]);
            }
            headSinceMillis[query.team] = nowMillis;
        }
    }

    private boolean isFullWidth(TraceQuery query) {
        return query.workers.length == trace.workerCount() && query.threadCount == trace.threadLimit();
    }
}
