package gangway.migration.v2.catalog;

import java.util.List;

/**
 * The file that a write has stored for one shard.
 *
 * @param durableWorkers the workers that have reported an fsync of the file. A writer sends it to every replica whose
 *     worker is alive, in sync or not.
 * @param readWriteIds for a compaction, the writes that the file replaces. Otherwise the writes that the statement's
 *     scan saw in this shard, which matter only if {@code deletedRowCount} is positive.
 */
public record ShardWrite(
        int shard,
        long rowCount,
        long deletedRowCount,
        long byteCount,
        List<Integer> durableWorkers,
        List<Long> readWriteIds) {}
