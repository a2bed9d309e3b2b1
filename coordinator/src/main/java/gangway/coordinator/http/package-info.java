/**
 * The HTTP ticket API, the console, the metrics and the health check. The entry point is {@link HttpApiServer}.
 *
 * <p>Invariants: the server keeps no state about tickets, so any coordinator answers for any ticket. A result that
 * can't be read to its end aborts the connection, so that no client takes a prefix for the whole.
 */
@NullMarked
package gangway.coordinator.http;

import org.jspecify.annotations.NullMarked;
