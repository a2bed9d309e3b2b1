package gangway.planner.physical;

import com.google.common.collect.Iterables;
import gangway.columnar.KeyHash;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.plan.catalog.HotKeyMap;
import gangway.planner.cost.Costs;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans the exchange for groups that include a distribution key, so that only those of hot keys are divided. */
final class HotKeyGroups {
    private HotKeyGroups() {}

    /**
     * Brings rows that agree on {@code keys} to one task by moving only hot keys. Returns null if other groups are divided
     * too, or if an ordinary shuffle is better.
     *
     * @param isAggregated whether each task has about one row for each group
     */
    static @Nullable Subplan colocateGroups(Subplan input, List<? extends Expression> keys, boolean isAggregated) {
        Spreading spreading = input.locality().spreading();
        List<Expression> distributionKeys = input.locality().selectSpreadKey(keys);
        if (spreading == null || distributionKeys.isEmpty()) {
            return null;
        }
        PlanContext context = input.context();
        List<? extends Expression> otherKeys = keys.stream()
                .filter(key -> spreading.keys().stream().noneMatch(set -> set.contains(Locality.stripCasts(key))))
                .toList();
        double largestKeyRowCount = Math.min(
                input.rowCount() * spreading.estimateLargestShare(),
                isAggregated
                        ? context.estimateGroups(otherKeys, input.rowCount()) * spreading.countPartsOfLargestKey()
                        : Double.POSITIVE_INFINITY);
        int taskCount = input.locality().taskCount();
        if (otherKeys.isEmpty() || !Costs.isHotKey(largestKeyRowCount / input.rowCount(), taskCount)) {
            return input.repartitionRows(distributionKeys);
        }
        // One task would get too many rows, so another group key divides each hot key among the same shards.
        Expression spreadKey = Collections.max(
                otherKeys,
                Comparator.comparingDouble(key -> context.estimateValues(key).distinctCount()));
        double transferWork = Costs.estimateTransfer(input.rowCount(), input.getRowBytes());
        return Costs.isAlignmentCheaper(transferWork, taskCount, input.estimateShuffleWidth())
                ? input.spreadRows(distributionKeys, spreadKey, spreading)
                : null;
    }

    /**
     * Returns {@code states}, the output of a partial step of {@code aggregation}, with what is known about the partitions
     * of its collected values: they keep theirs if they are the distribution key.
     */
    static Subplan locateCollectedValues(Subplan states, Aggregation aggregation) {
        Spreading spreading = states.locality().spreading();
        List<List<Expression>> arguments = aggregation.getCollectedArguments();
        List<ColumnReference> valueColumns = aggregation.getValueColumns(states);
        if (spreading == null
                || valueColumns.size() != 1
                || arguments.size() != 1
                || states.locality()
                                .selectSpreadKey(Iterables.getOnlyElement(arguments))
                                .size()
                        != 1) {
            return states;
        }
        // Every partition has rows of states, whose value is NULL.
        Map<Long, List<Integer>> shardsByKeyHash =
                new HashMap<>(spreading.hotKeys().shardsByKeyHash());
        shardsByKeyHash.put(
                KeyHash.NULL_HASH,
                IntStream.range(0, spreading.shardCount()).boxed().toList());
        return states.withLocality(states.locality()
                .withSpreading(new Spreading(
                        Locality.toKeySets(valueColumns),
                        Set.of(),
                        new HotKeyMap(shardsByKeyHash),
                        spreading.shardCount())));
    }
}
