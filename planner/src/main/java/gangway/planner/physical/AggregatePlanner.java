package gangway.planner.physical;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.plan.node.PlanNode.Aggregate;
import gangway.planner.cost.ColumnEstimate;
import gangway.planner.cost.Costs;
import gangway.sql.algebra.Predicates;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Distributes an aggregation: in one step where each group is in one task, else in two steps around an exchange. */
final class AggregatePlanner {
    /** A partial step that is known to keep more than this fraction of its rows is not worth its work. */
    private static final double MAX_PARTIAL_FRACTION = 0.7;

    private static final double MAX_ROWS_PER_SELECTIVE_VALUE = 5;

    /** One key stands for all in an exchange if it has at least this fraction of their distinct values. */
    private static final double MIN_REPRESENTATIVE_FRACTION = 0.05;

    /** With fewer values of an exchange's key for each receiver, chance alone would make the receivers' shares differ much. */
    private static final double MIN_VALUES_PER_RECEIVER = 64;

    private AggregatePlanner() {}

    /** Joins the inputs of {@code graph} and aggregates the result, possibly with the partial step below a join. */
    static Subplan planAggregation(JoinGraph graph, Aggregation aggregation) {
        JoinTree tree = new JoinEnumerator(graph, aggregation).findBestTree();
        JoinAssembler assembler = new JoinAssembler(aggregation.measures());
        if (!tree.isAggregated()) {
            // A constant such as a percentile's fraction is added after any exchange of the rows.
            List<Expression> inputs = aggregation.getInputs().stream()
                    .filter(input -> !Predicates.isInvariant(input)
                            || aggregation.isDecomposable()
                            || aggregation.keys().contains(input))
                    .toList();
            Subplan rows = assembler.assembleTree(tree, inputs).addProjection(inputs);
            Aggregation bound = aggregation.mapInputs(
                    input -> inputs.contains(input) ? rows.columns().get(inputs.indexOf(input)) : input);
            Subplan parallel = PercentilePlanner.planIfFaster(rows, bound);
            return parallel != null ? parallel : aggregateRows(rows, bound);
        }
        Subplan joined = assembler.assembleTree(tree, aggregation.keys());
        Subplan states =
                joined.addProjection(Lists.newArrayList(Iterables.concat(aggregation.keys(), assembler.getStates())));
        return mergeRepeatedStates(states, aggregation);
    }

    /**
     * Aggregates the concatenation of {@code parts}, which have the same columns but cannot share a stage. If partial steps are known
     * to remove rows, each part gets its own, so that only states move, and only once. The measures must be decomposable.
     */
    static Subplan aggregateParts(List<Subplan> parts, Aggregation aggregation) {
        if (parts.stream().mapToDouble(aggregation::estimatePartialRows).sum()
                > MAX_PARTIAL_FRACTION
                        * parts.stream().mapToDouble(Subplan::rowCount).sum()) {
            Subplan rows =
                    UnionPlanner.planUnion(parts, parts.getFirst().columns()).addProjection(aggregation.getInputs());
            return aggregateRows(rows, aggregation.withInputs(rows.columns()));
        }
        List<Subplan> states = parts.stream()
                .map(part -> aggregation.addStep(
                        part.forbidReplication(), Aggregate.Step.PARTIAL, aggregation.estimatePartialRows(part)))
                .toList();
        Subplan allStates = Collections.max(states, Comparator.comparingDouble(Subplan::rowCount))
                .withRowCount(states.stream().mapToDouble(Subplan::rowCount).sum());
        List<ColumnReference> keys =
                allStates.columns().subList(0, aggregation.keys().size());
        double groupCount = allStates.context().estimateGroups(keys, allStates.rowCount());
        List<Integer> keyPositions = keys.isEmpty() || fitsOneTask(allStates, aggregation, groupCount)
                ? List.of()
                : allStates.getPositions(chooseExchangeKeys(allStates, keys, groupCount));
        Subplan grouped = UnionPlanner.planUnion(states.stream()
                .map(part -> keyPositions.isEmpty()
                        ? part.gatherRows()
                        : part.repartitionRows(Lists.transform(keyPositions, part.columns()::get)))
                .toList());
        return aggregation.addMergingStep(grouped, Aggregate.Step.FINAL, groupCount);
    }

    /** Like {@link #mergeStates}, for tasks that may hold many states of a group: they merge those first. */
    static Subplan mergeRepeatedStates(Subplan states, Aggregation aggregation) {
        return mergeRepeatedStates(states, aggregation, states.rowCount());
    }

    /** Like the other overload, if at most {@code maxStateCount} states are known to remain when each task has merged its own. */
    static Subplan mergeRepeatedStates(Subplan states, Aggregation aggregation, double maxStateCount) {
        List<ColumnReference> keys =
                states.columns().subList(0, aggregation.keys().size());
        double groupCount = states.context().estimateGroups(keys, maxStateCount);
        double stateCount =
                Math.min(maxStateCount, states.locality().estimatePartialGroups(keys, groupCount, states.rowCount()));
        boolean mergesLocally =
                !states.locality().keepsGroupsTogether(keys) && stateCount < MAX_PARTIAL_FRACTION * states.rowCount();
        return mergeStates(
                mergesLocally
                        ? aggregation.addMergingStep(
                                states,
                                Aggregate.Step.INTERMEDIATE,
                                aggregation.isDecomposable() ? stateCount : states.rowCount())
                        : states,
                aggregation,
                groupCount);
    }

    /** Aggregates {@code input}, whose columns include all inputs of {@code aggregation}. */
    static Subplan aggregateRows(Subplan input, Aggregation aggregation) {
        List<Expression> keys = aggregation.keys();
        double groupCount = input.context().estimateGroups(keys, input.rowCount());
        List<Expression> exchangeKeys = keys;
        if (!input.locality().keepsGroupsTogether(keys)) {
            Subplan disjoint = DistinctAggregatePlanner.planIfDisjoint(input, aggregation, groupCount);
            if (disjoint != null) {
                return disjoint;
            }
            // Small inputs are gathered.
            Expression selectiveKey =
                    fitsOneTask(input, aggregation, groupCount) ? null : findSelectiveKey(input, aggregation);
            if (selectiveKey != null && input.locality().selectSpreadKey(keys).isEmpty()) {
                exchangeKeys = List.of(selectiveKey);
            }
            if (aggregation.hasPartialStep() && selectiveKey == null && !areOrderedValuesUnique(input, aggregation)) {
                return mergeStates(
                        aggregation.addStep(input, Aggregate.Step.PARTIAL, aggregation.estimatePartialRows(input)),
                        aggregation,
                        groupCount);
            }
        }

        Subplan result = aggregation.addStep(input.colocateGroups(exchangeKeys), Aggregate.Step.SINGLE, groupCount);
        return aggregation.measures().stream().allMatch(Measure::isOrderIndependent)
                ? result
                : result.forbidReplication();
    }

    /**
     * Returns a key that alone has so many values that a partial step would keep most rows, or null. The group count of several or
     * computed keys cannot show that, because its estimate is only an upper bound.
     */
    private static @Nullable Expression findSelectiveKey(Subplan input, Aggregation aggregation) {
        for (Expression key : aggregation.keys()) {
            ColumnEstimate values = input.context().estimateValues(key);
            double minGroupCount = input.context().estimateGroups(List.of(key), input.rowCount());
            // With many groups, each also has at least one row for each set of values.
            double stateCount =
                    input.locality().estimatePartialGroups(aggregation.keys(), minGroupCount, input.rowCount())
                            * (1 + aggregation.getCollectedArguments().size());
            if (values.hasStatistics()
                    && (aggregation.keys().size() == 1 || isRarelyRepeated(values, input))
                    && stateCount > MAX_PARTIAL_FRACTION * input.rowCount()
                    && !Costs.isHotKey(
                            values.estimateLargestShare(true), input.locality().taskCount())) {
                return key;
            }
        }
        return null;
    }

    /**
     * Returns whether each of {@code values} has few rows, and no join with a larger table repeats it. Such repeats are often in
     * one task, where a partial step would remove them, and with several keys each costs much to send.
     */
    private static boolean isRarelyRepeated(ColumnEstimate values, Subplan input) {
        return input.rowCount()
                        <= Math.min(values.sourceRowCount(), MAX_ROWS_PER_SELECTIVE_VALUE * values.distinctCount())
                && input.columns().stream()
                        .map(input.context()::estimateValues)
                        .noneMatch(other -> other.hasStatistics() && other.sourceRowCount() > values.sourceRowCount());
    }

    /** Returns whether the values of some ordered set are known to repeat too rarely for a partial step to count them. */
    private static boolean areOrderedValuesUnique(Subplan input, Aggregation aggregation) {
        return aggregation.measures().stream()
                .anyMatch(measure -> measure.function().isOrderedSet()
                        && input.context()
                                .estimateValues(measure.arguments().getFirst())
                                .hasStatistics()
                        && new Aggregation(aggregation.keys(), List.of(measure)).estimatePartialRows(input)
                                > MAX_PARTIAL_FRACTION * input.rowCount());
    }

    /** Merges {@code states}, which has the output layout of a partial step. */
    static Subplan mergeStates(Subplan states, Aggregation aggregation, double groupCount) {
        List<ColumnReference> keys =
                states.columns().subList(0, aggregation.keys().size());
        Subplan grouped;
        if (states.locality().keepsGroupsTogether(keys)) {
            grouped = states.forbidReplication();
        } else if (fitsOneTask(states, aggregation, groupCount)) {
            grouped = states.gatherRows();
        } else {
            Subplan merged = DistinctAggregatePlanner.mergeByValueIfSkewed(states, aggregation, groupCount);
            if (merged != null) {
                return merged;
            }
            grouped = keys.isEmpty()
                    ? states.gatherRows()
                    : HotKeyGroups.colocateGroups(states, keys, aggregation.isDecomposable());
            if (grouped == null) {
                grouped = states.repartitionRows(chooseExchangeKeys(states, keys, groupCount));
            }
        }
        return aggregation.addMergingStep(grouped, Aggregate.Step.FINAL, groupCount);
    }

    static boolean fitsOneTask(Subplan input, Aggregation aggregation, double groupCount) {
        double work = Costs.estimateTransfer(input.rowCount(), input.getRowBytes())
                + aggregation.estimateWork(input.rowCount(), groupCount);
        return Costs.chooseTaskCount(work, 1, input.context().getWorkerCount()) == 1;
    }

    /** A single key is cheaper to hash, and later joins and windows are more likely to reuse its partitioning. */
    private static List<ColumnReference> chooseExchangeKeys(
            Subplan states, List<ColumnReference> keys, double groupCount) {
        PlanContext context = states.context();
        ColumnReference bestKey = Collections.max(
                keys,
                Comparator.comparingDouble(key -> context.estimateValues(key).distinctCount()));
        ColumnEstimate estimate = context.estimateValues(bestKey);
        return (estimate.nullFraction() == 0 && estimate.distinctCount() >= MIN_REPRESENTATIVE_FRACTION * groupCount)
                        || isBalanced(states, bestKey, keys)
                ? List.of(bestKey)
                : keys;
    }

    /** Returns whether the statistics show that {@code key}, one of {@code keys}, divides {@code states} about evenly among their receivers. */
    private static boolean isBalanced(Subplan states, ColumnReference key, List<ColumnReference> keys) {
        ColumnEstimate estimate = states.context().estimateValues(key);
        int receiverCount = states.estimateShuffleWidth();
        // However frequent a value is, each task has one state for each of its groups.
        double maxStatesPerValue = states.locality().taskCount()
                * states.context()
                        .estimateGroups(
                                keys.stream()
                                        .filter(other -> !other.equals(key))
                                        .toList(),
                                states.rowCount());
        return estimate.hasStatistics()
                && estimate.distinctCount() >= MIN_VALUES_PER_RECEIVER * receiverCount
                && !Costs.isHotKey(
                        Math.min(estimate.estimateLargestShare(true), maxStatesPerValue / states.rowCount()),
                        receiverCount);
    }
}
