package gangway.planner.physical;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.plan.node.PlanNode.Aggregate;
import gangway.planner.cost.Cardinality;
import gangway.planner.cost.Costs;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Spreads {@code DISTINCT} aggregates over the workers by their values, so that few or skewed groups scale too. */
final class DistinctAggregatePlanner {
    /** The states of up to this many groups can go to one task, so the exchange need not hash the keys. */
    private static final double MAX_UNHASHED_GROUP_COUNT = 4096;

    private DistinctAggregatePlanner() {}

    /** Returns whether {@code aggregation} has {@code DISTINCT} measures, all of which can merge states of disjoint values. */
    static boolean canDivideValues(Aggregation aggregation) {
        return !aggregation.isDecomposable() && aggregation.withoutDistinct().isDecomposable();
    }

    /** Returns whether each value of each {@code DISTINCT} measure is in one task for given values of {@code keys}. */
    static boolean areValuesDisjoint(Subplan input, List<Expression> keys, Aggregation aggregation) {
        return aggregation.getCollectedArguments().stream()
                .allMatch(arguments ->
                        input.locality().keepsGroupsTogether(Lists.newArrayList(Iterables.concat(keys, arguments))));
    }

    /** Returns a plan that sends no value to another task, or null if there is none. */
    static @Nullable Subplan planIfDisjoint(Subplan input, Aggregation aggregation, double groupCount) {
        if (!canDivideValues(aggregation) || !areValuesDisjoint(input, aggregation.keys(), aggregation)) {
            return null;
        }
        if (aggregation.measures().stream()
                .anyMatch(measure -> measure.getStateMeasures().isEmpty())) {
            return mergeDisjointValues(
                    aggregation.addStep(input, Aggregate.Step.PARTIAL, aggregation.estimatePartialRows(input)),
                    aggregation,
                    groupCount);
        }
        Subplan states = new Aggregation(aggregation.keys(), aggregation.getStateMeasures())
                .addStep(input, Aggregate.Step.SINGLE, estimateStates(input, groupCount));
        return AggregatePlanner.mergeStates(states, aggregation.withoutDistinct(), groupCount);
    }

    static boolean hasFewGroups(double groupCount) {
        return groupCount <= MAX_UNHASHED_GROUP_COUNT;
    }

    /** Merges the output of a partial step by value, or returns null if each group is best merged in one task. */
    static @Nullable Subplan mergeByValueIfSkewed(Subplan states, Aggregation aggregation, double groupCount) {
        if (!canDivideValues(aggregation)) {
            return null;
        }
        List<ColumnReference> exchangeKeys = new ArrayList<>(aggregation.getValueColumns(states));
        if (!hasFewGroups(groupCount)) {
            List<ColumnReference> keys =
                    states.columns().subList(0, aggregation.keys().size());
            if (!keys.stream()
                    .allMatch(key -> Costs.isHotKey(
                            states.context().estimateValues(key).estimateLargestShare(true),
                            states.context().getWorkerCount()))) {
                return null;
            }
            exchangeKeys.addAll(keys);
        }
        Subplan values = HotKeyGroups.locateCollectedValues(states, aggregation).repartitionRows(exchangeKeys);
        return mergeDisjointValues(values, aggregation, groupCount);
    }

    /** Merges the output of a partial step in which no two tasks have the same value for the same group. */
    static Subplan mergeDisjointValues(Subplan values, Aggregation aggregation, double groupCount) {
        return AggregatePlanner.mergeStates(
                aggregation.addMergingStep(values, Aggregate.Step.DISJOINT, estimateStates(values, groupCount)),
                aggregation.withoutDistinct(),
                groupCount);
    }

    private static double estimateStates(Subplan input, double groupCount) {
        return Cardinality.estimatePartialGroups(
                groupCount, input.rowCount(), input.locality().taskCount());
    }
}
