/**
 * Turns a bound plan into tasks: it chooses replicas, stage widths, phases and threads, and computes the resource
 * vector. The entry point is {@link StageScheduler}. It runs for every attempt of every statement.
 *
 * <p>Invariants: each shard that can contribute to the result is scanned by exactly one task, and any plan can be
 * lowered to one thread on each worker.
 */
@NullMarked
package gangway.planner.scheduling;

import org.jspecify.annotations.NullMarked;
