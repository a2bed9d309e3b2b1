package gangway.plan.catalog;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The layout of a table: how its rows are divided into shards. */
public sealed interface Distribution {
    int shardCount();

    default Spread spread() {
        return Spread.DISABLED;
    }

    default HotKeyMap getHotKeys() {
        return spread().hotKeys();
    }

    default Distribution withoutHotKeys() {
        return this instanceof Hashed hashed ? hashed.withSpread(spread().withoutHotKeys()) : this;
    }

    /**
     * Returns the ids of the columns whose values determine the shard of a row, or no id if values do not. A write that
     * changes none of them keeps a row in its shard, and a unique key must include them all. The spread column among
     * them may have been dropped.
     */
    default List<Integer> listShardColumnIds() {
        return List.of();
    }

    /** Returns whether rows with equal values in {@code keyColumnIds} are in the same shard, also once hot keys are spread. */
    default boolean isShardDeterminedBy(List<Integer> keyColumnIds) {
        return shardCount() == 1
                || (this instanceof Hashed
                        && keyColumnIds.containsAll(listShardColumnIds())
                        && (spread().mode() != Spread.Mode.FIXED_COLUMN || keyColumnIds.contains(spread().columnId())));
    }

    /** Returns the shards of this layout that can hold a row which {@code target} assigns to another shard. */
    default BitSet findShardsToRewrite(Distribution target) {
        BitSet shards = new BitSet();
        shards.set(0, equals(target) ? 0 : shardCount());
        return shards;
    }

    /** A row belongs to the shard that {@link HotKeyMap#getShard} gives for its values of {@code columnIds}. */
    record Hashed(List<Integer> columnIds, int shardCount, Spread spread) implements Distribution {
        public Hashed {
            // A definition that was stored without this component decodes it as null.
            spread = requireNonNullElse(spread, Spread.DEFAULT);
            checkArgument(
                    spread.hotKeys().shardsByKeyHash().values().stream()
                            .flatMap(List::stream)
                            .allMatch(shard -> shard >= 0 && shard < shardCount),
                    "a hot key has a shard that is not below shardCount %s",
                    shardCount);
        }

        public Hashed(List<Integer> columnIds, int shardCount) {
            this(columnIds, shardCount, Spread.DEFAULT);
        }

        public Hashed withSpread(Spread newSpread) {
            return new Hashed(columnIds, shardCount, newSpread);
        }

        @Override
        public List<Integer> listShardColumnIds() {
            return getHotKeys().isEmpty()
                    ? columnIds
                    : Stream.concat(columnIds.stream(), Stream.of(spread.columnId()))
                            .toList();
        }

        @Override
        public BitSet findShardsToRewrite(Distribution target) {
            if (!(target instanceof Hashed other
                    && other.columnIds.equals(columnIds)
                    && other.shardCount == shardCount)) {
                return Distribution.super.findShardsToRewrite(target);
            }
            Map<Long, List<Integer>> before = getHotKeys().shardsByKeyHash();
            Map<Long, List<Integer>> after = other.getHotKeys().shardsByKeyHash();
            BitSet shards = new BitSet();
            for (long keyHash : Sets.union(before.keySet(), after.keySet())) {
                List<Integer> keyShards = getHotKeys().listShards(keyHash, shardCount);
                if (!keyShards.equals(other.getHotKeys().listShards(keyHash, shardCount))
                        || (keyShards.size() > 1 && spread.columnId() != other.spread.columnId())) {
                    keyShards.forEach(shards::set);
                }
            }
            return shards;
        }
    }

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
