/**
 * Takes a planned statement through admission and execution to its spooled result. The entry point is {@link
 * QueryService}.
 *
 * <p>Invariants: a result ends normally only after every worker of its attempt has reported success; a client reads the
 * rows of at most one attempt; a grant is released without waiting for the client to read.
 */
@NullMarked
package gangway.coordinator.execution;

import org.jspecify.annotations.NullMarked;
