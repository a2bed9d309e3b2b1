package gangway.simulator.policy;

import java.util.Arrays;

/** The threads in use on each worker, per team and in total. */
final class ThreadUsage {
    private final Trace trace;
    private final int[][] teamThreads;
    private final int[] totalThreads;
    private int peakTeamThreads;

    ThreadUsage(Trace trace) {
        this.trace = trace;
        teamThreads = new int[trace.teamCount()][trace.workerCount()];
        totalThreads = new int[trace.workerCount()];
    }

    boolean fitsWorker(TraceQuery query, int workerIndex) {
        return teamThreads[query.team][workerIndex] + query.threadCount <= trace.threadLimit()
                && totalThreads[workerIndex] + query.threadCount <= trace.threadCapacity();
    }

    /** Adds the query's threads if all of them fit. */
    boolean tryAddQuery(TraceQuery query) {
        for (int workerIndex : query.workers) {
            if (!fitsWorker(query, workerIndex)) {
                return false;
            }
        }
        addQuery(query);
        return true;
    }

    void addQuery(TraceQuery query) {
        for (int workerIndex : query.workers) {
            addThreads(query.team, workerIndex, query.threadCount);
        }
    }

    void removeQuery(TraceQuery query) {
        for (int workerIndex : query.workers) {
            addThreads(query.team, workerIndex, -query.threadCount);
        }
    }

    void addThreads(int team, int workerIndex, int threadCount) {
        teamThreads[team][workerIndex] += threadCount;
        totalThreads[workerIndex] += threadCount;
        peakTeamThreads = Math.max(peakTeamThreads, teamThreads[team][workerIndex]);
    }

    void copyFrom(ThreadUsage source) {
        Arrays.setAll(teamThreads, team -> source.teamThreads[team].clone());
        System.arraycopy(source.totalThreads, 0, totalThreads, 0, totalThreads.length);
    }

    int getPeakTeamThreads() {
        return peakTeamThreads;
    }
}
