/**
 * Accounts for the memory and spill files of a task. The entry point is {@link TaskResources}.
 *
 * <p>Invariant: whatever a failed operator leaves behind is released when the task closes.
 */
@NullMarked
package gangway.engine.memory;

import org.jspecify.annotations.NullMarked;
