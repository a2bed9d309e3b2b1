/** The coordinator process. {@link CoordinatorNode} connects its parts; it keeps no durable state. */
@NullMarked
package gangway.coordinator;

import org.jspecify.annotations.NullMarked;
