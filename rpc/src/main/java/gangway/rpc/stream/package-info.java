/**
 * Streams of pages, which are encoded batches, from one task to another or to the coordinator: {@link StreamMessage}.
 *
 * <p>Invariants: a consumer accepts a stream's pages only in order and without gaps, and finishes only with an end marker
 * whose counts match. Nothing is resent: a lost message fails the grant, through the counts or a missing keep-alive.
 */
@NullMarked
package gangway.rpc.stream;

import org.jspecify.annotations.NullMarked;
