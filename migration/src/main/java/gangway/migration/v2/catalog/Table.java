package gangway.migration.v2.catalog;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** A stored table. {@code statistics} is keyed by column id. */
public record Table(
        TableDefinition definition,
        ObjectAttributes attributes,
        List<Shard> shards,
        long rowCount,
        Map<Integer, ColumnStatistics> statistics) {
    public long getId() {
        return definition.id();
    }

    Table withData(List<Shard> newShards, Map<Integer, ColumnStatistics> newStatistics) {
        return new Table(
                definition,
                attributes,
                List.copyOf(newShards),
                newShards.stream().mapToLong(Shard::getRowCount).sum(),
                ImmutableMap.copyOf(newStatistics));
    }

    /** Replaces one shard by a shard with the same rows. */
    Table mapShard(int shardIndex, UnaryOperator<Shard> function) {
        List<Shard> newShards = new ArrayList<>(shards);
        newShards.set(shardIndex, function.apply(shards.get(shardIndex)));
        return new Table(definition, attributes, List.copyOf(newShards), rowCount, statistics);
    }
}
