/**
 * Shares a worker's cores among drivers, which outnumber them. The entry point is {@link CpuScheduler}.
 *
 * <p>Invariants: a team runs at most {@code coreCount} threads on carriers; no core is idle while a thread is runnable; a blocked
 * thread holds no core.
 */
@NullMarked
package gangway.worker.scheduler;

import org.jspecify.annotations.NullMarked;
