/**
 * The protocol by which a coordinator and workers run one grant of a query. {@link QueryMessage} starts and ends it, and
 * {@link StreamMessage} carries its rows as pages, which are encoded batches.
 *
 * <p>Invariants: a consumer accepts a stream's pages only in order and without gaps, and finishes only with an end marker
 * whose counts match. Nothing is resent: a lost message fails the grant, through the counts or a missing keep-alive.
 */
@NullMarked
package gangway.rpc.query;

import org.jspecify.annotations.NullMarked;
