package gangway.simulator.policy;

import gangway.plan.ResourceVector;

/** One query of a trace. Identity is by reference. */
final class TraceQuery {
    final int clientIndex;
    final int team;
    final ResourceVector vector;
    final int[] workers;
    final int threadCount;
    final long durationMillis;
    final long submittedAtMillis;

    TraceQuery(int clientIndex, int team, ResourceVector vector, long durationMillis, long submittedAtMillis) {
        this.clientIndex = clientIndex;
        this.team = team;
        this.vector = vector;
        this.durationMillis = durationMillis;
        this.submittedAtMillis = submittedAtMillis;
        workers = vector.getWorkers();
        threadCount = vector.getMaxThreads();
    }
}
