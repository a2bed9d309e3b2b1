/**
 * A manager's decisions that are not replicated. The entry point is {@link ManagerController}.
 *
 * <p>Nothing here is needed for safety, and a failover loses nothing that the other nodes do not send again. Every
 * message that a manager sends is derived from committed state, so a deposed leader can only repeat the past. Every
 * manager tracks liveness, so a new leader restarts no lease timer.
 */
@NullMarked
package gangway.control.manager;

import org.jspecify.annotations.NullMarked;
