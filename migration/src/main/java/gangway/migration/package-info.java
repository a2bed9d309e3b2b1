/**
 * Opens the managers' log of release 0.2.0. The entry point is {@link ReleasedState}.
 *
 * <p>That log holds commands, so its meaning depends on the rules that applied them. The {@code v2} packages are a frozen
 * copy of those rules and records. The converters in this package change whenever a current record does.
 */
@NullMarked
package gangway.migration;

import org.jspecify.annotations.NullMarked;
