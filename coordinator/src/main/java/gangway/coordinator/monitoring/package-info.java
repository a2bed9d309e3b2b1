/**
 * What the console and the Prometheus metrics show. The entry points are {@link ClusterMonitor}, {@link QueueHistory}
 * and {@link PrometheusScrape}.
 *
 * <p>Invariants: nothing here runs on a query's path. The overview and the history hold only what the
 * {@code gangway.*} tables show to every user, so one value can be shared by all viewers.
 */
@NullMarked
package gangway.coordinator.monitoring;

import org.jspecify.annotations.NullMarked;
