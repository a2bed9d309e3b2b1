/**
 * What the manager, coordinator and worker processes share: options, start-up and shutdown. The entry point is
 * {@link NodeCommand}.
 */
@NullMarked
package gangway.node;

import org.jspecify.annotations.NullMarked;
