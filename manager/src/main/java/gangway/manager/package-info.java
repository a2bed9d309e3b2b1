/**
 * Hosts {@link gangway.control.manager.ManagerController} on a Raft group. The entry point is {@link ManagerNode}.
 *
 * <p>One lock guards the controller and the Raft replica. I/O threads, the storage thread and the timer take it
 * directly, because handing work to a dedicated thread would add two wake-ups to every commit. No thread waits for the
 * network while it holds the lock.
 */
@NullMarked
package gangway.manager;

import org.jspecify.annotations.NullMarked;
