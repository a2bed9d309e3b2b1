/**
 * A manager's Raft state on disk: the files {@code log} and {@code snapshot}. {@link RaftFiles} reads and writes them,
 * and {@link GroupCommitStorage} does so on a thread of its own.
 *
 * <p>A crash at any point leaves a state that includes every write that was reported durable.
 */
@NullMarked
package gangway.manager.store;

import org.jspecify.annotations.NullMarked;
