/** Decides when this coordinator compacts which table. The entry point is {@link Compactor}. */
@NullMarked
package gangway.coordinator.compaction;

import org.jspecify.annotations.NullMarked;
