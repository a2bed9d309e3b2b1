package gangway.engine.context;

import java.util.List;

/**
 * The shards that a task's scan reads.
 *
 * @param keyColumnIds the columns whose {@code KeyHash} gives a row's shard among {@code shardCount}; none if no columns do
 */
public record ScannedShards(int[] shards, int shardCount, List<Integer> keyColumnIds) {}
