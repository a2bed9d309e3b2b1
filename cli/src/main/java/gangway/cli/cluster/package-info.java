/**
 * Runs a cluster on this machine, with one process per node. The entry point is {@link LocalCluster}.
 *
 * <p>{@code cluster.json} is the only state. A process is signalled only if its command line names the node's data
 * directory, so a reused process id is harmless.
 */
@NullMarked
package gangway.cli.cluster;

import org.jspecify.annotations.NullMarked;
