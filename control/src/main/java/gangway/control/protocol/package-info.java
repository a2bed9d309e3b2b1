/**
 * The messages between the controllers, and the contents of the replicated log.
 *
 * <p>Every message is one-way, and may be lost, delayed, duplicated or reordered. Addresses are {@code host:port}
 * strings. On top of that, each boot of a coordinator has an ordered, exactly-once channel to the replicated state: it
 * numbers its {@link Command}s, the state numbers its {@link Event}s, and each side retains what the other has not
 * acknowledged. Both ends of the manager's side are replicated, so a failover loses and repeats nothing.
 *
 * <pre>
 * coordinator                  manager                         worker
 *     | -- Renewal (to all) --&gt;   |   &lt;-- Heartbeat (to all) --   |
 *     | -- CommandBatch ------&gt;   |   --- HeartbeatReply -----&gt;   |
 *     | &lt;- EventBatch ---------   |   &lt;-- StorageReport -------   |
 *     | ------------------ CoordinatorHeartbeat --------------&gt;   |
 * </pre>
 */
@NullMarked
package gangway.control.protocol;

import org.jspecify.annotations.NullMarked;
