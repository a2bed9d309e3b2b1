package gangway.migration.v2.catalog;

import java.util.List;

/** How the rows of a table are divided into shards. */
public sealed interface Distribution {
    int shardCount();

    /** A row belongs to the shard that {@link gangway.columnar.KeyHash} gives for its values of {@code columnIds}. */
    record Hashed(List<Integer> columnIds, int shardCount) implements Distribution {}

    /** Each write chooses its shards, so a small table occupies few of them. */
    record Unkeyed(int shardCount) implements Distribution {}

    /** One shard, with a replica on every worker. */
    record Replicated() implements Distribution {
        @Override
        public int shardCount() {
            return 1;
        }
    }
}
