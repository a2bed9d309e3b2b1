/**
 * Connects the engine to exchanges, storage, memory and the CPU scheduler. The entry point is {@link TaskRunner}.
 *
 * <p>Invariant: a driver that waits holds no core, and wakes up when its query fails.
 */
@NullMarked
package gangway.worker.task;

import org.jspecify.annotations.NullMarked;
