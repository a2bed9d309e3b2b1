package gangway.control.manager;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import gangway.control.catalog.Assignment;
import gangway.control.catalog.ShardPlacement;
import java.util.List;

/** Finds a worker's replicas in a placement group. It indexes each version of a group once. Thread-safe. */
final class PlacementIndex {
    record ShardAssignment(int shard, Assignment assignment) {}

    private final LoadingCache<List<ShardPlacement>, ListMultimap<Integer, ShardAssignment>> indexes =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(PlacementIndex::indexByWorker));

    List<ShardAssignment> listAssignments(List<ShardPlacement> shards, int workerIndex) {
        return indexes.getUnchecked(shards).get(workerIndex);
    }

    private static ListMultimap<Integer, ShardAssignment> indexByWorker(List<ShardPlacement> shards) {
        ImmutableListMultimap.Builder<Integer, ShardAssignment> index = ImmutableListMultimap.builder();
        for (int shard = 0; shard < shards.size(); shard++) {
            for (Assignment assignment : shards.get(shard).assignments()) {
                index.put(assignment.workerIndex(), new ShardAssignment(shard, assignment));
            }
        }
        return index.build();
    }
}
