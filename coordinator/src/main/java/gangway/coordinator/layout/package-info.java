/** Requests layout changes, and performs the I/O of their runs. {@code gangway.control.layout} makes the decisions. */
@NullMarked
package gangway.coordinator.layout;

import org.jspecify.annotations.NullMarked;
