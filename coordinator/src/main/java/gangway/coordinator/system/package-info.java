/**
 * The {@code gangway.*} tables. The entry point is {@link SystemTables}.
 *
 * <p>Invariant: what a scan reads from the managers is linearizable, and shows only the tickets and reservations of
 * teams for which the reader may act.
 */
@NullMarked
package gangway.coordinator.system;

import org.jspecify.annotations.NullMarked;
