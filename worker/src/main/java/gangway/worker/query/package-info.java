/**
 * Starts and stops the queries of a worker as its ledger decides. The entry point is {@link QueryRegistry}.
 *
 * <p>Invariants: a query has drivers only while the ledger holds its grant, and never more than the grant has threads; its report is sent only after its last driver has done all of its work.
 */
@NullMarked
package gangway.worker.query;

import org.jspecify.annotations.NullMarked;
