package gangway.planner.physical;

import com.google.common.collect.Lists;
import gangway.expression.Expression;
import gangway.plan.catalog.HotKeyMap;
import gangway.planner.spread.HotKeyMapBuilder;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The partitioning of rows whose hot keys are spread: a row is in the partition that {@link HotKeyMap#getShard} gives.
 *
 * @param keys the equal expressions of each column of the distribution key
 * @param spreadKeys the equal expressions of the spread column; empty if the rows lack it
 */
record Spreading(List<Set<Expression>> keys, Set<Expression> spreadKeys, HotKeyMap hotKeys, int shardCount) {
    /** Returns the spreading of rows whose key is {@code newKeys}, and whose spread column is {@code newSpreadKeys}. */
    Spreading withKeys(List<? extends Expression> newKeys, List<? extends Expression> newSpreadKeys) {
        return new Spreading(
                Locality.toKeySets(newKeys),
                Set.copyOf(Lists.transform(newSpreadKeys, Locality::stripCasts)),
                hotKeys,
                shardCount);
    }

    Spreading mapKeys(UnaryOperator<Set<Expression>> mapper) {
        return new Spreading(keys.stream().map(mapper).toList(), mapper.apply(spreadKeys), hotKeys, shardCount);
    }

    boolean hasSameMap(Spreading other) {
        return shardCount == other.shardCount && hotKeys.equals(other.hotKeys);
    }

    /** Returns false if the map only moves whole keys to other shards. */
    boolean dividesKeys() {
        return hotKeys.shardsByKeyHash().values().stream().anyMatch(shards -> shards.size() > 1);
    }

    /** Returns whether rows that agree on the distribution key and on {@code expressions} are in one partition. */
    boolean isDeterminedBy(List<? extends Expression> expressions) {
        return !dividesKeys() || !Collections.disjoint(spreadKeys, Lists.transform(expressions, Locality::stripCasts));
    }

    int countParts() {
        return hotKeys.shardsByKeyHash().values().stream().mapToInt(List::size).sum();
    }

    int countPartsOfLargestKey() {
        return hotKeys.shardsByKeyHash().values().stream()
                .mapToInt(List::size)
                .max()
                .orElse(1);
    }

    /** Returns the fraction of the rows that have the most frequent key. */
    double estimateLargestShare() {
        return Math.min(1, HotKeyMapBuilder.PART_SIZE * countPartsOfLargestKey() / shardCount);
    }
}
