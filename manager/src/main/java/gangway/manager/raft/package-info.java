/**
 * Raft for a fixed group: MicroRaft, inside a restart protocol that does not trust the member's own disk.
 * The entry point is {@link RaftReplica}.
 *
 * <p>Invariant: an entry that any member has applied is in the log of every later leader. This holds while fewer than
 * half of the members have an empty, damaged or stale disk, unless a stale disk coincides with a second such disk.
 *
 * <p>The package has no clock, thread or I/O, and its classes are not thread-safe. Members are indexes from 0.
 */
@NullMarked
package gangway.manager.raft;

import org.jspecify.annotations.NullMarked;
