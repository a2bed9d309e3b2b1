package gangway.planner.physical;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import gangway.columnar.Batch;
import gangway.expression.Checkpoints;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.function.RowFailures;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import gangway.planner.cost.Cardinality;
import gangway.planner.cost.ColumnEstimate;
import gangway.planner.cost.Costs;
import gangway.planner.physical.JoinGraph.Edge;
import gangway.sql.algebra.Predicates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds a cheap tree for a join graph: by dynamic programming over connected sets for a small graph, and by greedily
 * merging the pair with the smallest result until a large one is small.
 *
 * <p>Order, build sides, data movement and the position of a partial aggregation are chosen together. For each set, the
 * cheapest tree of each locality is kept, because a more expensive tree may save a later exchange.
 */
final class JoinEnumerator {
    /** Dynamic programming considers 3 to the power of this many splits. */
    private static final int MAX_EXHAUSTIVE_COUNT = 10;

    /** Bounds the search in a dense graph. A star of 10 inputs has 2,304 connected splits. */
    private static final int MAX_SPLIT_COUNT = 3100;

    private static final int MAX_TREES_PER_SET = 4;

    /** A scalar subquery has one row, and the domain of a subquery's guard up to three. */
    private static final double MAX_KEY_FACTOR_ROW_COUNT = 3;

    /** Aggregating below a join must be estimated to divide the row count by at least this. */
    private static final double MIN_AGGREGATION_REDUCTION = 3;

    /** The same for a hot key, or for rows that would cross the network. */
    private static final double MIN_SHUFFLED_REDUCTION = 1.25;

    /** Statistics do not tell whether the rows of one id are in the same shard. If they are not, the partial step stops grouping. */
    private static final double CLUSTERING_PROBABILITY = 0.5;

    private final JoinGraph graph;
    private final PlanContext context;
    private final @Nullable Aggregation aggregation;
    private final Set<ColumnReference> outputColumns;
    private final boolean canAggregateEarly;

    /** A set of inputs, with its estimated result and its best trees. */
    private record JoinedSet(long inputs, double rowCount, double rowBytes, List<JoinTree> trees) {}

    private record Split(JoinedSet left, JoinedSet right, Edge edge, double rowCount) {}

    /** Creates an enumerator for a graph whose rows are consumed by {@code aggregation}, if that is not null. */
    JoinEnumerator(JoinGraph graph, @Nullable Aggregation aggregation) {
        this.graph = graph;
        this.context = graph.getContext();
        this.aggregation = aggregation;
        outputColumns = Predicates.findColumns(graph.getOutputs());
        canAggregateEarly = aggregation != null
                && aggregation.isDecomposable()
                && graph.isReorderable()
                && aggregation.getCallInputs().stream().allMatch(RowFailures::cannotFail);
    }

    JoinTree findBestTree() {
        List<JoinedSet> sets = new ArrayList<>();
        for (Subplan original : graph.getInputs()) {
            Subplan input = removeIrrelevantDuplicates(original, 1L << sets.size());
            JoinedSet set = createSet(1L << sets.size(), input.rowCount());
            set.trees.add(
                    new JoinTree(set.inputs, new JoinTree.Input(input), input.locality(), input.rowCount(), 0, false));
            addAggregatedTrees(set);
            sets.add(set);
        }
        JoinedSet result = searchExhaustively(sets);
        while (result == null) {
            mergeBestPair(sets);
            result = searchExhaustively(sets);
        }
        return Collections.min(
                result.trees,
                Comparator.comparingDouble(tree -> tree.cost()
                        + (aggregation == null
                                ? 0
                                : aggregation.estimateCost(context, tree.locality(), tree.rowCount()))));
    }

    /** A semi, anti or mark join needs each row of its right input once, so tasks drop the repetitions if there are many. */
    private Subplan removeIrrelevantDuplicates(Subplan input, long set) {
        List<Expression> keys = List.copyOf(new LinkedHashSet<>(input.columns()));
        if (graph.getJoinType(set).emitsPairs()
                || !graph.isReorderable()
                || keys.isEmpty()
                || input.rowCount() <= Batch.MAX_ROW_COUNT
                || input.locality().keepsGroupsTogether(keys)
                || !keys.stream().allMatch(key -> key.type().areEqualValuesIdentical())) {
            return input;
        }
        double rowCount = estimatePartialRows(keys, input.rowCount(), input.locality());
        return rowCount * MIN_AGGREGATION_REDUCTION <= input.rowCount()
                ? new Aggregation(keys, List.of()).addStep(input, PlanNode.Aggregate.Step.PARTIAL, rowCount)
                : input;
    }

    private double estimatePartialRows(List<? extends Expression> keys, double inputRowCount, Locality locality) {
        double groupCount = context.estimateGroups(keys, inputRowCount);
        if (locality.keepsGroupsTogether(keys)) {
            return groupCount;
        }
        if (!locality.selectSpreadKey(keys).isEmpty()) {
            return locality.estimatePartialGroups(keys, groupCount, inputRowCount);
        }
        int tableCount = locality.taskCount() * Costs.estimatePartialTableCount(groupCount);
        double rowCount = Cardinality.estimatePartialGroups(groupCount, inputRowCount, tableCount);
        if (keys.size() > 1) {
            return rowCount;
        }
        double groupsPerTable =
                context.estimateValues(keys.getFirst()).estimateMaxDistinctCount(inputRowCount / tableCount);
        return Math.min(rowCount, Math.max(groupCount, tableCount * groupsPerTable));
    }

    /** Returns null if there are too many sets or splits, or if they cannot be joined without a cross product. */
    private @Nullable JoinedSet searchExhaustively(List<JoinedSet> sets) {
        if (sets.size() > MAX_EXHAUSTIVE_COUNT) {
            return null;
        }
        @Nullable JoinedSet[] setsByMask = new JoinedSet[1 << sets.size()];
        int splitCount = 0;
        for (int mask = 1; mask < setsByMask.length && splitCount <= MAX_SPLIT_COUNT; mask++) {
            List<Split> splits = new ArrayList<>();
            for (int leftMask = (mask - 1) & mask; leftMask > (mask ^ leftMask); leftMask = (leftMask - 1) & mask) {
                Split split = findSplit(setsByMask[leftMask], setsByMask[mask ^ leftMask]);
                if (split != null && !isAvoidedProduct(split)) {
                    splits.add(split);
                }
            }
            if (Integer.bitCount(mask) == 1) {
                setsByMask[mask] = sets.get(Integer.numberOfTrailingZeros(mask));
            } else if (!splits.isEmpty()) {
                setsByMask[mask] = joinSets(splits);
                splitCount += splits.size();
            }
        }
        return setsByMask[setsByMask.length - 1];
    }

    private void mergeBestPair(List<JoinedSet> sets) {
        List<Split> splits = new ArrayList<>();
        for (int index = 0; index < sets.size(); index++) {
            for (JoinedSet other : sets.subList(0, index)) {
                Optional.ofNullable(findSplit(other, sets.get(index))).ifPresent(splits::add);
            }
        }
        Split best = Collections.min(
                splits, Comparator.comparing(this::isAvoidedProduct).thenComparingDouble(Split::rowCount));
        sets.removeIf(set -> set.inputs == best.left.inputs || set.inputs == best.right.inputs);
        sets.add(joinSets(List.of(best)));
    }

    /** In {@code a.id = b.id + (SELECT ...)}, only the product of b and the subquery's row gives the join with a its key. */
    private boolean isAvoidedProduct(Split split) {
        return split.edge.isCrossProduct()
                && !(Math.min(split.left.rowCount, split.right.rowCount) <= MAX_KEY_FACTOR_ROW_COUNT
                        && graph.sharesKeyOperand(split.left.inputs, split.right.inputs));
    }

    private @Nullable Split findSplit(@Nullable JoinedSet first, @Nullable JoinedSet second) {
        if (first == null || second == null) {
            return null;
        }
        boolean isSwapped = graph.isAttachedInput(first.inputs);
        JoinedSet left = isSwapped ? second : first;
        JoinedSet right = isSwapped ? first : second;
        Edge edge = graph.connectSets(left.inputs, right.inputs);
        if (edge == null) {
            return null;
        }
        List<Cardinality.KeyEstimate> keys = new ArrayList<>();
        for (KeyPair key : edge.condition().keys()) {
            keys.add(new Cardinality.KeyEstimate(
                    context.estimateValues(key.probe()), context.estimateValues(key.build())));
        }
        double periodFraction = switch (edge.condition().periodSide()) {
            case NONE -> 1;
            case PROBE -> estimatePeriodFraction(left, Lists.transform(keys, Cardinality.KeyEstimate::probe), edge);
            case BUILD -> estimatePeriodFraction(right, Lists.transform(keys, Cardinality.KeyEstimate::build), edge);
        };
        double rowCount = Cardinality.estimateJoin(
                edge.condition().type(),
                left.rowCount,
                right.rowCount,
                keys,
                periodFraction < 1 ? periodFraction : edge.residualSelectivity());
        return new Split(left, right, edge, Cardinality.clampRowCount(rowCount * edge.filterSelectivity()));
    }

    /** The periods of a key are taken to be disjoint, so that a value lies in at most one, unless there are too few bounds for that. */
    private double estimatePeriodFraction(JoinedSet periods, List<ColumnEstimate> keys, Edge edge) {
        double periodsPerKey = periods.rowCount / Cardinality.estimateGroups(keys, periods.rowCount);
        boolean mayBeDisjoint = Predicates.findColumns(edge.condition().residual()).stream()
                .anyMatch(column -> JoinGraph.contains(periods.inputs, graph.getInput(column))
                        && 2 * context.estimateValues(column).distinctCount() >= periodsPerKey);
        return mayBeDisjoint ? 1 / periodsPerKey : 1;
    }

    /** All splits have the same result. Taking their least estimate makes it independent of the order of the inputs. */
    private JoinedSet joinSets(List<Split> splits) {
        Checkpoints.passCheckpoint();
        Split smallest = Collections.min(splits, Comparator.comparingDouble(Split::rowCount));
        JoinedSet set = createSet(smallest.left.inputs | smallest.right.inputs, smallest.rowCount);
        for (Split split : splits) {
            addJoins(set, split.left, split.right, split.edge.condition(), split.edge.filters());
            addKeyShuffles(set, split);
            JoinCondition swapped = split.edge.condition().swapSides();
            if (swapped != null) {
                addJoins(set, split.right, split.left, swapped, split.edge.filters());
            }
        }
        addAggregatedTrees(set);
        return set;
    }

    private JoinedSet createSet(long inputs, double rowCount) {
        return new JoinedSet(
                inputs,
                rowCount,
                context.estimateRowBytes(findNeededColumns(inputs, outputColumns)),
                new ArrayList<>());
    }

    private List<ColumnReference> findNeededColumns(long inputs, Set<ColumnReference> finalColumns) {
        Set<ColumnReference> columns = graph.findJoinColumns(inputs);
        finalColumns.stream()
                .filter(column -> JoinGraph.contains(inputs, graph.getInput(column)))
                .forEach(columns::add);
        return List.copyOf(columns);
    }

    private void addJoins(
            JoinedSet set, JoinedSet probeSet, JoinedSet buildSet, JoinCondition condition, List<Expression> filters) {
        for (JoinTree probe : probeSet.trees) {
            for (JoinTree build : buildSet.trees) {
                if (probe.isAggregated() && build.isAggregated()) {
                    continue;
                }
                double rowCount = Doubles.max(
                        1,
                        set.rowCount * (probe.rowCount() / probeSet.rowCount) * (build.rowCount() / buildSet.rowCount),
                        condition.type() == JoinType.LEFT && build.isAggregated() ? probe.rowCount() : 0,
                        condition.type() == JoinType.RIGHT && probe.isAggregated() ? build.rowCount() : 0);
                JoinStrategies.Input probeInput =
                        new JoinStrategies.Input(probe.locality(), probe.rowCount(), probeSet.rowBytes);
                JoinStrategies.Input buildInput =
                        new JoinStrategies.Input(build.locality(), build.rowCount(), buildSet.rowBytes);
                for (JoinStrategy strategy :
                        JoinStrategies.enumerateStrategies(context, probeInput, buildInput, condition)) {
                    double outputCost = Costs.weighWork(
                            Costs.estimateCopy(rowCount, set.rowBytes),
                            1.0 / strategy.locality().taskCount());
                    keepIfCheap(
                            set,
                            new JoinTree(
                                    set.inputs,
                                    new JoinTree.BinaryJoin(probe, build, condition, strategy, filters),
                                    strategy.locality(),
                                    rowCount,
                                    probe.cost()
                                            + build.cost()
                                            + strategy.cost()
                                            + outputCost
                                            - JoinShortcuts.estimateSavedCost(probe, build, condition, strategy),
                                    probe.isAggregated() || build.isAggregated()));
                }
            }
        }
    }

    /** Adds the trees that join only the keys of the left side, if those have to move. */
    private void addKeyShuffles(JoinedSet set, Split split) {
        JoinCondition condition = split.edge.condition();
        JoinTree rows = split.left.trees.getFirst();
        KeyShuffle shuffle = KeyShuffle.findShuffle(rows, condition);
        if (shuffle == null) {
            return;
        }
        JoinTree scan =
                new JoinTree(rows.inputs(), new JoinTree.KeyScan(shuffle), rows.locality(), rows.rowCount(), 0, false);
        JoinedSet keys = new JoinedSet(rows.inputs(), rows.rowCount(), shuffle.getSentBytes(), List.of(scan));
        JoinedSet joined = new JoinedSet(set.inputs, set.rowCount, keys.rowBytes, new ArrayList<>());
        addJoins(joined, keys, split.right, condition, List.of());
        addJoins(joined, split.right, keys, requireNonNull(condition.swapSides()), List.of());
        for (JoinTree keyJoin : joined.trees) {
            JoinTree.BinaryJoin join = (JoinTree.BinaryJoin) keyJoin.operator();
            JoinStrategy.Movement movement = join.condition().equals(condition)
                    ? join.strategy().probeMovement()
                    : join.strategy().buildMovement();
            if (movement != JoinStrategy.Movement.NONE) {
                keepIfCheap(
                        set,
                        new JoinTree(
                                set.inputs,
                                new JoinTree.KeyLookup(shuffle, keyJoin, split.edge.filters()),
                                rows.locality(),
                                set.rowCount,
                                keyJoin.cost() + shuffle.estimateCost(keyJoin.locality(), set.rowCount),
                                false));
            }
        }
    }

    /** A later join repeats or drops a row of states exactly as it would each of the rows that the states summarize. */
    private void addAggregatedTrees(JoinedSet set) {
        if (aggregation == null
                || !canAggregateEarly
                || set.inputs == graph.getAllInputs()
                || !graph.getJoinType(set.inputs).emitsPairs()
                || (graph.isAttachedInput(set.inputs)
                        && !aggregation.measures().stream().allMatch(PaddedStates::isSupported))
                || !JoinGraph.contains(set.inputs, graph.findInputs(aggregation.getCallInputs()))) {
            return;
        }
        List<ColumnReference> keys = findNeededColumns(set.inputs, Predicates.findColumns(aggregation.keys()));
        if (keys.isEmpty() || !keys.stream().allMatch(key -> key.type().areEqualValuesIdentical())) {
            return;
        }
        for (JoinTree tree : List.copyOf(set.trees)) {
            int taskCount = tree.locality().taskCount();
            double rowCount = estimatePartialRows(keys, set.rowCount, tree.locality());
            // Any reduction also spares the task that would otherwise receive all rows of a hot key.
            boolean hasHotKey = keys.size() == 1
                    && Costs.isHotKey(context.estimateValues(keys.getFirst()).estimateLargestShare(false), taskCount);
            boolean mayBeClustered = mayBeClustered(keys, set.rowCount, tree.locality());
            if (mayBeClustered) {
                rowCount -= CLUSTERING_PROBABILITY * (rowCount - context.estimateGroups(keys, set.rowCount));
            }
            if (rowCount * (hasHotKey || mayBeClustered ? MIN_SHUFFLED_REDUCTION : MIN_AGGREGATION_REDUCTION)
                            <= set.rowCount
                    && set.rowCount > Batch.MAX_ROW_COUNT) {
                double work = Costs.estimateAggregation(
                                set.rowCount,
                                rowCount / taskCount,
                                keys.size() + aggregation.measures().size())
                        + context.estimateTextHashing(keys, set.rowCount);
                keepIfCheap(
                        set,
                        new JoinTree(
                                set.inputs,
                                new JoinTree.PartialAggregation(tree, keys, graph.isAttachedInput(set.inputs)),
                                tree.locality(),
                                rowCount,
                                tree.cost() + Costs.weighWork(work, 1.0 / taskCount),
                                true));
            }
        }
    }

    /** Returns whether {@code keys} is the id of a parent with few rows, such as an order with its lines, on a cluster of several hosts. */
    private boolean mayBeClustered(List<ColumnReference> keys, double rowCount, Locality locality) {
        return keys.size() == 1
                && !locality.keepsGroupsTogether(keys)
                && context.estimateNetworkWork(rowCount, Long.BYTES) > 0
                && context.estimateValues(keys.getFirst()).hasStatistics()
                && context.estimateGroups(keys, rowCount) * KeyRange.MAX_ROWS_PER_ID >= rowCount;
    }

    /** A tree competes with the kept tree of the same locality, or else, in a full set, with the most expensive one. */
    private static void keepIfCheap(JoinedSet set, JoinTree tree) {
        int rivalIndex = -1;
        int keptCount = 0;
        for (int index = 0; index < set.trees.size(); index++) {
            JoinTree kept = set.trees.get(index);
            if (kept.isAggregated() != tree.isAggregated()) {
                continue;
            }
            if (kept.locality().equals(tree.locality())) {
                rivalIndex = index;
                keptCount = MAX_TREES_PER_SET;
                break;
            }
            if (keptCount++ == 0 || kept.cost() > set.trees.get(rivalIndex).cost()) {
                rivalIndex = index;
            }
        }
        if (keptCount < MAX_TREES_PER_SET) {
            set.trees.add(tree);
        } else if (tree.cost() < set.trees.get(rivalIndex).cost()) {
            set.trees.set(rivalIndex, tree);
        }
    }
}
