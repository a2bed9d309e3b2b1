/**
 * The sessions of all coordinators: listing them, and cancelling or terminating one by its process id. The entry point
 * is {@link SessionDirectory}.
 *
 * <p>Invariant: a process id is unique in the cluster, and its high bits identify the coordinator that serves it.
 */
@NullMarked
package gangway.coordinator.activity;

import org.jspecify.annotations.NullMarked;
