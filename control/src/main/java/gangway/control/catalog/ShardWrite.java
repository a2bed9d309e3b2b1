package gangway.control.catalog;

import java.util.List;

/**
 * The file that a write has stored for one shard.
 *
 * @param durableWorkers the workers that have reported an fsync of the file. A writer sends it to every replica whose
 *     worker is alive, in sync or not.
 * @param replacedWriteIds the inputs of a compaction; otherwise empty
 */
public record ShardWrite(
        int shard,
        long rowCount,
        long deletedRowCount,
        long byteCount,
        List<Integer> durableWorkers,
        List<Long> replacedWriteIds) {
    public ShardWrite {
        // A decoded list is three objects, and a commit has millions of them. The copy of a short list is one.
        durableWorkers = List.copyOf(durableWorkers);
    }
}
