package gangway.control.ticket;

import gangway.plan.ResourceVector;

/**
 * The vectors in which a plan can run. A grant is always one whole vector on all of the plan's workers.
 *
 * @param vector the preferred vector, which a ticket gets while its team has little else to run
 * @param minThreadCount the lowest cap on the threads per worker, which a ticket gets while its team has much to run
 * @param allowsMinimalVector whether the plan is short enough to run on one thread per worker
 * @param estimatedCpuNanos the CPU time on all workers, 0 if it is unknown, or {@link #UNBOUNDED_CPU_NANOS}
 */
public record Demand(ResourceVector vector, int minThreadCount, boolean allowsMinimalVector, long estimatedCpuNanos) {
    /** The estimate of a statement that reads a stream of unknown length from its client. */
    public static final long UNBOUNDED_CPU_NANOS = Long.MAX_VALUE;

    private static final long SHORT_CPU_NANOS = 20_000_000;
    private static final long SHORT_CPU_NANOS_PER_WORKER = 1_000_000;

    /** Returns the CPU time up to which a query on {@code workerCount} workers is <em>short</em>, and so is favored. */
    public static long computeMaxShortCpuNanos(int workerCount) {
        return SHORT_CPU_NANOS + SHORT_CPU_NANOS_PER_WORKER * workerCount;
    }

    /** Returns the demand for exactly {@code vector}. */
    public static Demand fromVector(ResourceVector vector) {
        return new Demand(vector, vector.getMaxThreads(), /* allowsMinimalVector= */ false, 0);
    }
}
