package gangway.engine.context;

import java.util.List;

/**
 * The shards that a task's scan reads.
 *
 * @param layoutId equal for two scans only if equal values of their {@code keyColumnIds} give equal shards
 * @param keyColumnIds the columns that determine a row's shard; none if no columns do
 */
public record ScannedShards(int[] shards, int layoutId, List<Integer> keyColumnIds) {}
