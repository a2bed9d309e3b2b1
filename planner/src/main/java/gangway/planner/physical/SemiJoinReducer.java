package gangway.planner.physical;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expressions;
import gangway.expression.function.RowFailures;
import gangway.plan.node.JoinType;
import gangway.planner.cost.Cardinality;
import gangway.planner.cost.Costs;
import gangway.planner.physical.JoinGraphBuilder.GraphInput;
import gangway.planner.rewrite.BarrierRules;
import gangway.sql.algebra.Nullability;
import gangway.sql.algebra.Predicates;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restricts the scans below an input of a join graph to the keys of a selective input, where no runtime filter can: before an
 * exchange, or on a side that must be built. The rows that the joins would discard are then neither shuffled nor grouped.
 * Columns are the slots of {@link JoinGraphBuilder}. See journal/key-transfer.md.
 */
final class SemiJoinReducer {

    /** The work that each operator is taken to spend on a row, and that of testing a row against the keys. */
    private static final double JOINED_ROW_WORK = 10;

    private static final double SHUFFLED_ROW_WORK = 15;
    private static final double GROUPED_ROW_WORK = 15;
    private static final double SORTED_ROW_WORK = 50;
    private static final double TESTED_ROW_WORK = 2;

    /** Each of those operators does this much more work for a text key. */
    private static final double TEXT_FACTOR = 2;

    /** A stored source needs two more stages, and the restricted input can no longer run beside it. */
    private static final double STORED_SOURCE_WORK = 4 * Costs.STAGE_WORK;
    /** Bounds the size of the plan, because each use of a source repeats its scans. */
    private static final int MAX_SOURCE_SCAN_COUNT = 4;

    private final PlanContext context;
    private final List<Expression> graphConjuncts;
    private final Function<GraphInput, List<Expression>> ownConjuncts;
    private final IdentityHashMap<QueryNode, @Nullable ScanEstimate> scansByNode = new IdentityHashMap<>();
    private final List<KeySource> sources = new ArrayList<>();
    private final IdentityHashMap<GraphInput, List<KeyPair>> computedKeysByInput = new IdentityHashMap<>();
    private final IdentityHashMap<GraphInput, Map<Integer, BitSet>> equalSlotsByInput = new IdentityHashMap<>();

    /**
     * Creates a reducer for a graph in which each result row stems from rows that satisfy {@code conjuncts}.
     *
     * @param ownConjuncts further conjuncts without which a row of an input has no effect on the result
     */
    SemiJoinReducer(
            PlanContext context, List<Expression> conjuncts, Function<GraphInput, List<Expression>> ownConjuncts) {
        this.ownConjuncts = ownConjuncts;
        this.context = context;
        graphConjuncts = conjuncts;
    }

    /** Adds the scans among {@code inputs} as sources. */
    void addScans(List<GraphInput> inputs) {
        for (GraphInput input : inputs) {
            ScanEstimate scan = findScan(input.node());
            if (scan != null) {
                sources.add(KeySource.fromScan(input, scan));
            }
        }
        restrictSources();
    }

    /** Restricts each scan's source by the smaller sources, since a table may become selective only through those that it joins. */
    private void restrictSources() {
        List<KeySource> pending = new ArrayList<>(sources);
        sources.clear();
        while (!pending.isEmpty()) {
            pending.sort(Comparator.comparingDouble(KeySource::rowCount));
            KeySource smallest = pending.removeFirst();
            sources.add(smallest);
            pending.replaceAll(target -> restrictSource(target, smallest));
        }
    }

    /** Adds a planned input as a source. {@code storedRows} is called only if the source is used. */
    void addPlannedInput(GraphInput input, PlannedRel planned, Supplier<QueryNode> storedRows) {
        Subplan plan = planned.plan();
        sources.add(new KeySource(
                input,
                storedRows,
                plan.rowCount(),
                STORED_SOURCE_WORK + 4 * Costs.estimateTransfer(plan.rowCount(), plan.getRowBytes()),
                1,
                /* maySelectPeriod= */ true,
                field -> context.estimateValues(planned.resolveFields(field)).distinctCount(),
                field -> context.estimateValues(planned.resolveFields(field)).domainSize()));
        restrictSources();
    }

    /**
     * Returns the node of {@code input}, with a semi join above each scan for which that pays off.
     *
     * @param joinType of the join that attaches {@code input}, or {@code INNER}
     */
    QueryNode reduceInput(GraphInput input, JoinType joinType) {
        List<Key> keys = sources.stream()
                .flatMap(source -> findKeys(source, input).stream())
                .toList();
        // The small side of an inner join is broadcast, and then filters the scan by itself.
        return reduceNode(
                dropNullKeys(input), keys, joinType == JoinType.INNER ? 0 : JOINED_ROW_WORK, !joinType.hasMark());
    }

    /** Makes a scan skip the rows whose key is NULL if they are many, as in a reference to the entry that a posting reverses. */
    private QueryNode dropNullKeys(GraphInput input) {
        QueryNode node = input.node();
        Set<Integer> slots =
                equalSlotsByInput.computeIfAbsent(input, this::findEqualSlots).keySet();
        ScanEstimate scan = slots.isEmpty() || node instanceof QueryNode.Extend ? null : findScan(node);
        if (scan == null) {
            return node;
        }
        List<Expression> conjuncts = new ArrayList<>(QueryNodes.getExpressions(node));
        BitSet testedIds = QueryNodes.getColumnIds(conjuncts);
        int ownCount = conjuncts.size();
        for (int slot : slots) {
            ColumnReference field = input.getField(slot);
            if (!testedIds.get(field.index())
                    && scan.estimateStoredValues(field).nullFraction() > JoinAssembler.MAX_NULL_KEY_FRACTION) {
                conjuncts.add(new Expression.Not(new Expression.IsNull(field)));
            }
        }
        return conjuncts.size() == ownCount ? node : QueryNodes.addFilter(scan.scan(), conjuncts);
    }

    /** Estimates an unplanned join of a fact table with its dimensions: the largest table, times the least fraction that a scan selects. */
    private double estimateJoinedRows(QueryNode node) {
        double maxRowCount = 1;
        double minFraction = 1;
        Deque<QueryNode> pending = new ArrayDeque<>(List.of(node));
        while (!pending.isEmpty()) {
            QueryNode next = pending.pop();
            ScanEstimate scan = findScan(next);
            if (scan == null) {
                pending.addAll(QueryNodes.getInputs(next));
            } else {
                double rowCount =
                        Math.max(1, context.getRowCount(scan.getTable().id()));
                maxRowCount = Math.max(maxRowCount, rowCount);
                minFraction = Math.min(minFraction, scan.bound().rowCount() / rowCount);
            }
        }
        return Cardinality.clampRowCount(maxRowCount * minFraction);
    }

    private @Nullable ScanEstimate findScan(QueryNode node) {
        return scansByNode.computeIfAbsent(node, _ -> ScanEstimate.findEstimate(node, context));
    }

    /**
     * The equality of a node's {@code field} with the {@code sourceField} of {@code source}.
     *
     * @param functions what is compared: an expression of one column for {@code field} on the probe side, and likewise for the source
     */
    private record Key(ColumnReference field, KeySource source, ColumnReference sourceField, KeyPair functions) {
        boolean isComputed() {
            return !(Locality.stripCasts(functions.probe()) instanceof ColumnReference);
        }

        double countMatches(ScanEstimate scan) {
            return scan.countMatches(source.estimateKeyFraction(sourceField, scan, field), source.maySelectPeriod());
        }

        double estimateWork(ScanEstimate scan) {
            return source.estimateSemiJoinWork(sourceField, scan, field);
        }

        double estimateSavedWork(ScanEstimate scan, double rowWork) {
            double rowCount = scan.bound().rowCount();
            double factor = field.type().getRepresentation() == TypeKind.Representation.TEXT ? TEXT_FACTOR : 1;
            double testWork = isComputed() ? JOINED_ROW_WORK : TESTED_ROW_WORK;
            return factor * (rowWork * (rowCount - countMatches(scan)) - testWork * rowCount)
                    - estimateWork(scan)
                    - Costs.STAGE_WORK * source.scanCount();
        }

        QueryNode addSemiJoin(QueryNode node, PlanContext context) {
            return source.addSemiJoin(
                    Predicates.substituteColumns(functions.build(), _ -> sourceField),
                    node,
                    Predicates.substituteColumns(functions.probe(), _ -> field),
                    context.getAllocator());
        }
    }

    private KeySource restrictSource(KeySource target, KeySource source) {
        ScanEstimate scan = findScan(target.input().node());
        if (scan == null) {
            return target;
        }
        return findKeys(source, target.input()).stream()
                .min(Comparator.comparingDouble(key -> key.countMatches(scan)))
                .filter(key -> 2 * key.countMatches(scan) < target.rowCount()
                        && target.scanCount() + source.scanCount() <= MAX_SOURCE_SCAN_COUNT)
                .map(key -> new KeySource(
                        target.input(),
                        () -> key.addSemiJoin(target.rows().get(), context),
                        Cardinality.clampRowCount(key.countMatches(scan)),
                        target.work() * (1 + key.countMatches(scan) / target.rowCount()) / 2 + key.estimateWork(scan),
                        target.scanCount() + source.scanCount(),
                        target.maySelectPeriod() || source.maySelectPeriod(),
                        target.valueCounts(),
                        target.domainSizes()))
                .orElse(target);
    }

    private List<Key> findKeys(KeySource source, GraphInput target) {
        List<Key> keys = new ArrayList<>();
        if (source.input().index() == target.index()) {
            return keys;
        }
        for (Map.Entry<Integer, BitSet> entry :
                equalSlotsByInput.computeIfAbsent(target, this::findEqualSlots).entrySet()) {
            ColumnReference field = target.getField(entry.getKey());
            for (ColumnReference sourceField : source.input().selectFields(entry.getValue())) {
                keys.add(new Key(field, source, sourceField, new KeyPair(field, sourceField, false)));
            }
        }
        for (KeyPair pair : computedKeysByInput.computeIfAbsent(target, this::findComputedKeys)) {
            int sourceSlot = findOnlySlot(pair.build());
            if (source.input().getSlots().get(sourceSlot)) {
                keys.add(new Key(
                        target.getField(findOnlySlot(pair.probe())),
                        source,
                        source.input().getField(sourceSlot),
                        pair));
            }
        }
        return keys;
    }

    /** Returns equalities such as {@code upper(a.code) = upper(b.code)}, with {@code input} on the probe side. */
    private List<KeyPair> findComputedKeys(GraphInput input) {
        List<KeyPair> pairs = new ArrayList<>();
        for (Expression conjunct : Iterables.concat(graphConjuncts, ownConjuncts.apply(input))) {
            KeyPair pair = KeyPair.fromConjunct(conjunct);
            if (pair != null
                    && !(pair.probe() instanceof ColumnReference && pair.build() instanceof ColumnReference)
                    && pair.probe().type().getRepresentation() == TypeKind.Representation.TEXT
                    && Stream.of(pair.probe(), pair.build())
                            .allMatch(side -> findOnlySlot(side) >= 0
                                    && !RowFailures.canFail(side)
                                    && Nullability.rejectsNulls(conjunct, Expressions.getColumnIndexes(side)))) {
                Stream.of(pair, pair.swapSides())
                        .filter(ordered -> input.getSlots().get(findOnlySlot(ordered.probe())))
                        .forEach(pairs::add);
            }
        }
        return pairs;
    }

    /** Returns -1 unless {@code expression} reads exactly one slot. */
    private static int findOnlySlot(Expression expression) {
        BitSet slots = Expressions.getColumnIndexes(expression);
        return slots.cardinality() == 1 ? slots.nextSetBit(0) : -1;
    }

    /** Returns, for the slots of {@code input}, the slots that equal each in every row that affects the result. */
    private Map<Integer, BitSet> findEqualSlots(GraphInput input) {
        MutableGraph<Integer> slots =
                GraphBuilder.undirected().allowsSelfLoops(true).build();
        for (Expression conjunct : Iterables.concat(graphConjuncts, ownConjuncts.apply(input))) {
            if (KeyPair.fromConjunct(conjunct)
                            instanceof KeyPair(ColumnReference left, ColumnReference right, boolean nullsEqual)
                    && !nullsEqual) {
                slots.putEdge(left.index(), right.index());
            }
        }
        Map<Integer, BitSet> equalSlots = new LinkedHashMap<>();
        input.getSlots().stream()
                .filter(slots.nodes()::contains)
                .forEach(slot -> Graphs.reachableNodes(slots, slot)
                        .forEach(equalSlots.computeIfAbsent(slot, _ -> new BitSet())::set));
        return equalSlots;
    }

    /**
     * Adds the semi joins below {@code node}.
     *
     * @param rowWork what the operators above {@code node} spend on each of its rows
     * @param hasRuntimeFilter whether the join filters {@code node} by itself, if no exchange separates them
     */
    private QueryNode reduceNode(QueryNode node, List<Key> keys, double rowWork, boolean hasRuntimeFilter) {
        if (keys.isEmpty()
                || (rowWork == 0 && ScanEstimate.isFilteredScan(node))
                || !QueryNodes.isDeterministic(node)) {
            return node;
        }
        ScanEstimate scan = node instanceof QueryNode.Extend ? null : findScan(node);
        if (scan != null) {
            boolean staysInPlace = scan.isPartitionedBy(keys.stream()
                    .filter(key -> !key.isComputed())
                    .map(Key::field)
                    .toList());
            if (hasRuntimeFilter && staysInPlace) {
                return node;
            }
            double savedRowWork = rowWork + (staysInPlace ? 0 : SHUFFLED_ROW_WORK);
            Key best =
                    Collections.max(keys, Comparator.comparingDouble(key -> key.estimateSavedWork(scan, savedRowWork)));
            return best.estimateSavedWork(scan, savedRowWork) > 0 ? best.addSemiJoin(node, context) : node;
        }
        return switch (node) {
            case QueryNode.Union union
            when !KeySource.holdsKeys(union) ->
                new QueryNode.Union(
                        Streams.zip(
                                        union.inputs().stream(),
                                        union.rows().stream(),
                                        (input, row) -> reduceNode(
                                                input,
                                                mapKeys(keys, QueryNodes.mapColumns(union.columns(), row), input),
                                                rowWork,
                                                hasRuntimeFilter))
                                .toList(),
                        union.columns(),
                        union.rows());
            case QueryNode.Filter _, QueryNode.Extend _, QueryNode.ErrorBarrier _ ->
                reduceInputs(node, keys, rowWork, hasRuntimeFilter);
            case QueryNode.Aggregate _ -> reduceInputs(node, keys, rowWork + GROUPED_ROW_WORK, hasRuntimeFilter);
            case QueryNode.Sort sort
            when BarrierRules.isBarrier(sort) ->
                reduceInputs(
                        node,
                        keys.stream()
                                .filter(key -> !RowFailures.canFailDeliberately(
                                        key.functions.probe(), /* hasChosenColumns= */ true))
                                .toList(),
                        // The view's joins come before the reader's, however selective those are.
                        ScanEstimate.isFilteredScan(sort.input()) ? rowWork : rowWork + JOINED_ROW_WORK,
                        hasRuntimeFilter);
            case QueryNode.Window window ->
                reduceInputs(
                        node,
                        keys.stream()
                                .filter(key -> window.partitionBy().contains(key.field))
                                .toList(),
                        rowWork + SORTED_ROW_WORK,
                        hasRuntimeFilter);
            case QueryNode.Join join
            when join.kind() != QueryNode.Join.Kind.FULL ->
                new QueryNode.Join(
                        join.kind(),
                        reduceJoinInput(join, join.left(), keys, rowWork),
                        join.kind() == QueryNode.Join.Kind.INNER
                                ? reduceJoinInput(join, join.right(), keys, rowWork)
                                : join.right(),
                        join.condition());
            default -> node;
        };
    }

    /** A row of a dimension saves the work of all rows that it joins. */
    private QueryNode reduceJoinInput(QueryNode.Join join, QueryNode input, List<Key> keys, double rowWork) {
        List<Key> inputKeys = mapKeys(keys, Map.of(), input);
        return inputKeys.isEmpty()
                ? input
                : reduceNode(
                        input,
                        inputKeys,
                        rowWork * estimateJoinedRows(join) / estimateJoinedRows(input),
                        /* hasRuntimeFilter= */ false);
    }

    private QueryNode reduceInputs(QueryNode node, List<Key> keys, double rowWork, boolean hasRuntimeFilter) {
        return QueryNodes.mapNode(
                node,
                input -> reduceNode(
                        input, mapKeys(keys, QueryNodes.getDerivedColumns(node), input), rowWork, hasRuntimeFilter),
                UnaryOperator.identity());
    }

    /** Returns those of {@code keys} that are columns of {@code input}, directly or by {@code valuesByColumn}. */
    private static List<Key> mapKeys(List<Key> keys, Map<ColumnReference, Expression> valuesByColumn, QueryNode input) {
        BitSet inputIds = QueryNodes.getOutputIds(input);
        List<Key> mapped = new ArrayList<>();
        for (Key key : keys) {
            if (valuesByColumn.getOrDefault(key.field, key.field) instanceof ColumnReference field
                    && inputIds.get(field.index())) {
                mapped.add(new Key(field, key.source, key.sourceField, key.functions));
            }
        }
        return mapped;
    }
}
