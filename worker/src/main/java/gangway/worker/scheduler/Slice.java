package gangway.worker.scheduler;

/**
 * One period for which a thread held a core.
 *
 * @param elapsedNanos includes collection pauses and the time for which the kernel ran other threads
 */
record Slice(long cpuNanos, long elapsedNanos, long endNanos) {}
