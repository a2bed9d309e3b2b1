package gangway.planner.physical;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Not;
import gangway.expression.Expressions;
import gangway.plan.Partitioning;
import gangway.plan.node.JoinInequality;
import gangway.plan.node.JoinKey;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode.Aggregate;
import gangway.plan.node.PlanNode.Join;
import gangway.planner.cost.ColumnEstimate;
import gangway.planner.cost.Costs;
import gangway.sql.algebra.AggregateComputation;
import gangway.sql.algebra.Predicates;
import gangway.sql.algebra.QueryNodes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Builds the plan nodes and stages of a chosen join tree. An instance is used once. */
final class JoinAssembler {
    /** NULL keys all hash to one partition, so they are dropped before an exchange if they would overload it, or exceed this fraction. */
    static final double MAX_NULL_KEY_FRACTION = 0.25;

    /** Tells which rows a left join has padded. */
    private static final Measure COUNT_ROWS = Measure.fromCall(AggregateComputation.ofCount());

    private final List<Measure> measures;
    private List<ColumnReference> stateColumns = List.of();

    /** Whether a left join pads the states with NULL. The last state column is then that of {@link #COUNT_ROWS}. */
    private boolean padsStates;

    /** Creates an assembler for a tree whose partial aggregation, if it has one, computes {@code measures}. */
    JoinAssembler(List<Measure> measures) {
        this.measures = measures;
    }

    /** Returns the states of the measures, as expressions over the assembled tree. */
    List<? extends Expression> getStates() {
        if (!padsStates) {
            return stateColumns;
        }
        List<Expression> states = new ArrayList<>();
        for (Measure measure : new Aggregation(List.of(), measures).getStateMeasures()) {
            ColumnReference state = stateColumns.get(states.size());
            states.add(new Expression.Case(
                    List.of(new Expression.Case.Branch(
                            new IsNull(stateColumns.getLast()), PaddedStates.createState(measure, state.type()))),
                    state,
                    state.type()));
        }
        return states;
    }

    /** Returns a plan with the state columns and with the tree's columns that {@code consumers} refer to. */
    Subplan assembleTree(JoinTree tree, List<? extends Expression> consumers) {
        Subplan plan = switch (tree.operator()) {
            case JoinTree.Input input -> input.plan();
            case JoinTree.BinaryJoin join ->
                assembleJoin(join, concatenate(consumers, join.filters()), tree.rowCount())
                        .addFilter(join.filters());
            case JoinTree.KeyScan scan -> scan.shuffle().planKeyScan();
            case JoinTree.KeyLookup(KeyShuffle shuffle, JoinTree keyJoin, List<Expression> filters) ->
                shuffle.selectRows(assembleTree(keyJoin, shuffle.listSentColumns()))
                        .addFilter(filters);
            case JoinTree.PartialAggregation partial -> {
                padsStates = partial.isPadded();
                Aggregation aggregation = new Aggregation(
                        List.copyOf(partial.keys()),
                        padsStates ? concatenate(measures, List.of(COUNT_ROWS)) : measures);
                Subplan states = aggregation.addStep(
                        assembleTree(partial.input(), aggregation.getInputs()),
                        Aggregate.Step.PARTIAL,
                        tree.rowCount());
                stateColumns = states.columns()
                        .subList(partial.keys().size(), states.columns().size());
                yield states;
            }
        };
        return plan.addProjection(selectColumns(plan.columns(), consumers)).withRowCount(tree.rowCount());
    }

    private Subplan assembleJoin(JoinTree.BinaryJoin join, List<Expression> consumers, double rowCount) {
        JoinCondition condition = join.condition();
        JoinStrategy strategy = join.strategy();
        List<Expression> inputConsumers = concatenate(consumers, condition.getExpressions());
        Subplan.Extension extendedBuild =
                prepareInput(assembleTree(join.build(), inputConsumers), join, /* isBuild= */ true);
        Subplan.Extension extendedProbe =
                prepareInput(assembleTree(join.probe(), inputConsumers), join, /* isBuild= */ false);
        List<JoinKey> keys = IntStream.range(0, condition.keys().size())
                .mapToObj(index -> new JoinKey(
                        extendedProbe.positions().get(index),
                        extendedBuild.positions().get(index),
                        condition.keys().get(index).nullsEqual()))
                .toList();

        List<Expression> conjuncts = new ArrayList<>(condition.residual());
        Subplan probe = extendedProbe.plan();
        Subplan build = extendedBuild.plan();
        if (keys.isEmpty() || condition.periodSide() != JoinCondition.PeriodSide.NONE) {
            BitSet probeIds = QueryNodes.getColumnIds(probe.columns());
            List<JoinInequality> inequalities = JoinInequality.fromConjuncts(conjuncts, probeIds::get);
            Map<Expression, Expression> columnsByBound = new HashMap<>();
            probe = precomputeBounds(probe, Lists.transform(inequalities, JoinInequality::probe), columnsByBound);
            build = precomputeBounds(build, Lists.transform(inequalities, JoinInequality::build), columnsByBound);
            conjuncts.replaceAll(conjunct -> JoinInequality.fromConjunct(conjunct, probeIds::get)
                            instanceof
                            JoinInequality(
                                    Expression value,
                                    ComparisonOperator operator,
                                    Expression bound,
                                    boolean acceptsNull)
                    ? new JoinInequality(
                                    columnsByBound.getOrDefault(value, value),
                                    operator,
                                    columnsByBound.getOrDefault(bound, bound),
                                    acceptsNull)
                            .toConjunct()
                    : conjunct);
        }
        List<ColumnReference> layout = concatenate(probe.columns(), build.columns());
        if (condition.mark() != null) {
            layout.add(condition.mark());
        }
        List<ColumnReference> columns = selectColumns(layout, consumers);
        Expression residual =
                conjuncts.isEmpty() ? null : Subplan.toPositional(Expressions.combineConjuncts(conjuncts), layout);
        Join node =
                new Join(condition.type(), probe.node(), build.node(), keys, residual, findPositions(columns, layout));

        restrictKeyEstimates(probe.context(), condition);
        probe.context()
                .getKeyUses()
                .addJoin(condition.getPartitionKeys(), Math.min(probe.rowCount(), build.rowCount()));
        int taskCount = strategy.locality().taskCount();
        double work = getWorkOfAllTasks(probe, taskCount)
                + getWorkOfAllTasks(build, taskCount)
                + JoinStrategies.estimateJoinWork(
                        probe.context(), describeInput(probe), describeInput(build), condition, taskCount)
                + Costs.estimateCopy(rowCount, probe.context().estimateRowBytes(columns));
        return new Subplan(probe.context(), node, columns, strategy.locality(), rowCount, work)
                .prepareToEvaluate(condition.getExpressions());
    }

    /**
     * Moves {@code operands} of inequalities, such as {@code starts_at - interval '1 hour'}, into columns, by which the engine can
     * search. Adds those to {@code columnsByBound}.
     */
    private static Subplan precomputeBounds(
            Subplan input, List<Expression> operands, Map<Expression, Expression> columnsByBound) {
        List<Expression> bounds = operands.stream().filter(Predicates::isSum).toList();
        Subplan.Extension extension = input.addColumns(bounds);
        Streams.forEachPair(
                bounds.stream(),
                extension.positions().stream().map(extension.plan().columns()::get),
                columnsByBound::put);
        return extension.plan();
    }

    /** A side whose unmatched rows are dropped keeps at most as many key values as the other side has. */
    private static void restrictKeyEstimates(PlanContext context, JoinCondition condition) {
        for (KeyPair key : condition.keys()) {
            double valueCount = Math.min(
                    context.estimateValues(key.probe()).distinctCount(),
                    context.estimateValues(key.build()).distinctCount());
            UnaryOperator<ColumnEstimate> updater =
                    estimate -> estimate.restrictDomain(valueCount / estimate.distinctCount());
            if (key.probe() instanceof ColumnReference column
                    && !condition.type().emitsUnmatchedProbeRows()) {
                context.updateEstimate(column.index(), updater);
            }
            if (key.build() instanceof ColumnReference column
                    && !condition.type().emitsUnmatchedBuildRows()) {
                context.updateEstimate(column.index(), updater);
            }
        }
    }

    /** Moves one input to the tasks of the join, and computes its keys. */
    private static Subplan.Extension prepareInput(Subplan wholeInput, JoinTree.BinaryJoin join, boolean isBuild) {
        JoinStrategy strategy = join.strategy();
        JoinType type = join.condition().type();
        Function<KeyPair, Expression> side = isBuild ? KeyPair::build : KeyPair::probe;
        boolean emitsUnmatchedRows = isBuild ? type.emitsUnmatchedBuildRows() : type.emitsUnmatchedProbeRows();
        JoinStrategy.Movement movement = isBuild ? strategy.buildMovement() : strategy.probeMovement();
        Subplan input = emitsUnmatchedRows
                ? wholeInput
                : restrictToKeyRange(wholeInput, join.condition(), isBuild, movement != JoinStrategy.Movement.NONE);
        Subplan moved = switch (movement) {
            case NONE -> input;
            case GATHER -> input.gatherRows();
            case BROADCAST -> {
                double transferWork = Costs.estimateTransfer(input.rowCount(), input.getRowBytes());
                boolean gathersFirst = Costs.shouldGatherBeforeBroadcast(
                        transferWork,
                        input.locality().taskCount(),
                        strategy.locality().taskCount());
                yield (gathersFirst ? input.gatherRows() : input).broadcastRows();
            }
            case REPARTITION, SPREAD, COPY_TO_PARTS -> {
                List<Expression> nullFilters = new ArrayList<>();
                for (KeyPair key : strategy.partitionKeys()) {
                    double nullFraction =
                            input.context().estimateValues(side.apply(key)).nullFraction();
                    if (!emitsUnmatchedRows
                            && !key.nullsEqual()
                            && (nullFraction > MAX_NULL_KEY_FRACTION
                                    || Costs.isHotKey(
                                            nullFraction, strategy.locality().taskCount()))) {
                        nullFilters.add(new Not(new IsNull(side.apply(key))));
                    }
                }
                Subplan rows = input.addFilter(nullFilters);
                List<Expression> keys =
                        strategy.partitionKeys().stream().map(side).toList();
                if (movement == JoinStrategy.Movement.REPARTITION) {
                    yield rows.repartitionRows(
                            keys, new Partitioning.HotKeys(strategy.hotKeyHashes(), /* isReplicated= */ isBuild));
                }
                Spreading target = requireNonNull(strategy.target());
                yield rows.spreadRows(
                        keys.subList(0, target.keys().size()),
                        movement == JoinStrategy.Movement.SPREAD ? keys.getLast() : null,
                        target);
            }
        };
        return moved.addColumns(join.condition().keys().stream().map(side).toList());
    }

    private static Subplan restrictToKeyRange(
            Subplan input, JoinCondition condition, boolean isBuild, boolean isMoved) {
        // A probe side that stays in its stage gets a runtime filter.
        if (!isBuild && !isMoved) {
            return input;
        }
        double laterWork = Costs.estimateHashJoin(0, input.rowCount(), input.getRowBytes())
                + (isMoved ? 2 * input.context().estimateRemoteTransfer(input.rowCount(), input.getRowBytes()) : 0);
        Subplan restricted = input;
        for (KeyPair key : condition.getPartitionKeys()) {
            if (!key.nullsEqual()) {
                restricted = isBuild
                        ? KeyRange.restrictInput(restricted, key.build(), key.probe(), laterWork)
                        : KeyRange.restrictInput(restricted, key.probe(), key.build(), laterWork);
            }
        }
        return restricted;
    }

    private List<ColumnReference> selectColumns(
            List<ColumnReference> availableColumns, List<? extends Expression> consumers) {
        Set<ColumnReference> neededColumns = Predicates.findColumns(concatenate(consumers, stateColumns));
        return availableColumns.stream()
                .filter(neededColumns::contains)
                .distinct()
                .toList();
    }

    private static List<Integer> findPositions(List<ColumnReference> columns, List<ColumnReference> layout) {
        Map<Integer, Integer> positionsById = new HashMap<>();
        for (int position = 0; position < layout.size(); position++) {
            positionsById.putIfAbsent(layout.get(position).index(), position);
        }
        return columns.stream()
                .map(column -> requireNonNull(positionsById.get(column.index())))
                .toList();
    }

    private static JoinStrategies.Input describeInput(Subplan input) {
        return new JoinStrategies.Input(input.locality(), input.rowCount(), input.getRowBytes());
    }

    private static double getWorkOfAllTasks(Subplan input, int taskCount) {
        return input.work() * (input.locality().isReplicated() ? taskCount : 1);
    }

    private static <T> List<T> concatenate(List<? extends T> first, List<? extends T> second) {
        return Lists.newArrayList(Iterables.concat(first, second));
    }
}
