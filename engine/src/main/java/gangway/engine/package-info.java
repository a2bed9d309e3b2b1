/**
 * Runs a plan tree with vectorized operators. The entry point is {@link TaskExecution}.
 *
 * <p>The engine uses no sockets, threads or storage of its own. Its host supplies them through the interfaces of
 * {@code gangway.engine.context}.
 */
@NullMarked
package gangway.engine;

import org.jspecify.annotations.NullMarked;
