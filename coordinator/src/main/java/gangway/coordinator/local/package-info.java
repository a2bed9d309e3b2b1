/**
 * Runs plans without stored tables on the coordinator, with no ticket. Their rows come from {@link VirtualTable}s.
 *
 * <p>Invariant: the work of a local plan is capped, because no grant accounts for it.
 */
@NullMarked
package gangway.coordinator.local;

import org.jspecify.annotations.NullMarked;
