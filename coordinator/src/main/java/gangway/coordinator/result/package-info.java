/** Holds result pages until they are read. {@link ResultTransfer} serves those that outlive their statement to all coordinators. */
@NullMarked
package gangway.coordinator.result;

import org.jspecify.annotations.NullMarked;
