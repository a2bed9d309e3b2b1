/** Statements that use object storage. Every access goes through a {@link gangway.coordinator.external.LocationPath}. */
@NullMarked
package gangway.coordinator.external;

import org.jspecify.annotations.NullMarked;
