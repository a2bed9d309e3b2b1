/**
 * Hosts {@link gangway.control.manager.ManagerController} on a Raft group. The entry point is {@link ManagerNode}.
 *
 * <p>One lock guards the controller and the Raft replica. I/O threads and the timer take it directly, because
 * handing work to another thread would add wake-ups to every commit. Only a lone manager holds it during disk I/O.
 */
@NullMarked
package gangway.manager;

import org.jspecify.annotations.NullMarked;
