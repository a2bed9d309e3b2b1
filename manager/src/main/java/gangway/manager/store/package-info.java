/**
 * A manager's Raft state on disk: the files {@code log}, {@code log.length} and {@code snapshot}. The entry point is {@link RaftFiles}.
 *
 * <p>A crash at any point leaves a state that includes every write that was reported durable.
 */
@NullMarked
package gangway.manager.store;

import org.jspecify.annotations.NullMarked;
