/**
 * Grants a query's entire resource vector atomically, or queues the query with no reservation. The entry point is
 * {@link AdmissionScheduler}.
 *
 * <p>Invariant: when a grant is made, every worker of its vector is within its capacity, and the grant's team is within
 * its {@code threadLimit} on each of them.
 *
 * <p>Replicas must make identical decisions, so this package uses no clock, I/O or hash-order iteration, and its caches
 * change only the cost of a decision.
 */
@NullMarked
package gangway.control.admission;

import org.jspecify.annotations.NullMarked;
