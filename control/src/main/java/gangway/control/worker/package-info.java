/**
 * A worker's protocol decisions. The entry points are {@link WorkerController} and {@link StorageReconciler}.
 *
 * <p>Invariant: the grants whose threads run on a worker at one time were all live in the manager's ledger at one
 * index. The worker therefore never exceeds its capacity or a team's limit. This follows from the log's order alone:
 * time only decides when to send a heartbeat and when to stop the work of a silent coordinator.
 */
@NullMarked
package gangway.control.worker;

import org.jspecify.annotations.NullMarked;
