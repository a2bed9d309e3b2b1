/**
 * Keeps the replicas of shards on this worker. {@link SegmentTransfer} makes new segments durable on several workers, and {@link ReplicaMaintenance} repairs and deletes files.
 *
 * <p>Invariants: a worker reports a file as stored only after its fsync and checksum verification; a file is deleted only when a manifest no longer lists it, even if it is damaged.
 */
@NullMarked
package gangway.worker.replica;

import org.jspecify.annotations.NullMarked;
