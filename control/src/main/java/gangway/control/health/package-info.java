/**
 * Decides which live workers plans avoid. Nodes send their evidence to the managers, whose {@link HealthAggregator} derives
 * one verdict for the cluster. {@link WorkerHealth} adds a coordinator's own latest evidence to that verdict.
 *
 * <p>Nothing here is replicated or needed for safety: an avoided worker still serves a shard that has no other replica.
 */
@NullMarked
package gangway.control.health;

import org.jspecify.annotations.NullMarked;
