/**
 * Divides rows by the hash of a key, in memory or on disk, so that drivers can process the partitions independently
 * and one at a time. The entry point is {@link PartitionedRows}.
 */
@NullMarked
package gangway.engine.partition;

import org.jspecify.annotations.NullMarked;
