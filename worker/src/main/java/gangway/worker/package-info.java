/**
 * The worker process, which runs tasks inside their grants and stores shard replicas. The entry point is {@link WorkerNode}.
 *
 * <p>A worker has no catalog: a start message names every file that the query reads, and the managers list the files to keep.
 */
@NullMarked
package gangway.worker;

import org.jspecify.annotations.NullMarked;
