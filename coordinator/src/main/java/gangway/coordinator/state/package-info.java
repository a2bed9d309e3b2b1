/**
 * The state of one session that statements read and change. The entry point is {@link SessionState}.
 *
 * <p>Everything is confined to the session's thread, except {@link Cancellation} and the methods that say otherwise.
 */
@NullMarked
package gangway.coordinator.state;

import org.jspecify.annotations.NullMarked;
