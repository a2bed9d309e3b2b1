package gangway.control.ticket;

import gangway.plan.ResourceVector;

/**
 * The vectors in which a plan can run. A grant is always one whole vector on all of the plan's workers.
 *
 * @param vector the preferred vector, which a ticket gets while its team has little else to run
 * @param minThreadCount the lowest cap on the threads per worker that leaves the plan's phases as they are
 * @param allowsMinimalVector whether the plan is short enough to run on one thread per worker
 * @param estimatedCpuNanos the CPU time on all workers, or 0 if it is unknown
 */
public record Demand(ResourceVector vector, int minThreadCount, boolean allowsMinimalVector, long estimatedCpuNanos) {
    /** Returns the demand for exactly {@code vector}. */
    public static Demand fromVector(ResourceVector vector) {
        return new Demand(vector, vector.getMaxThreads(), /* allowsMinimalVector= */ false, 0);
    }
}
