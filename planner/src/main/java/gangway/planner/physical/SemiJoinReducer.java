package gangway.planner.physical;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.cost.ColumnEstimate;
import gangway.planner.physical.JoinGraphBuilder.GraphInput;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNode.Aggregate;
import gangway.sql.algebra.QueryNode.Extend;
import gangway.sql.algebra.QueryNode.Filter;
import gangway.sql.algebra.QueryNode.Join;
import gangway.sql.algebra.QueryNode.Scan;
import gangway.sql.algebra.QueryNode.Union;
import gangway.sql.algebra.QueryNode.Window;
import gangway.sql.algebra.QueryNodes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Restricts a grouped input of a join graph to the keys of a selective input, so that it does not compute groups which
 * the joins would discard. A decorrelated subquery is the usual case: it aggregates a whole table, although the outer
 * query needs a few groups. Columns are the slots of {@link JoinGraphBuilder}.
 */
final class SemiJoinReducer {
    /** The greatest fraction of a key's values that the selective input may have. */
    private static final double MAX_KEY_FRACTION = 0.1;

    /** The work that discarding one row early is taken to save, against which a second scan is weighed. */
    private static final double SAVED_ROW_WORK = 5;

    private final List<Expression> graphConjuncts;
    private final Map<Integer, KeySource> sourcesBySlot = new LinkedHashMap<>();

    private final Map<Integer, KeySource> scansBySlot = new LinkedHashMap<>();

    /** A column of a repeatable input. {@code keyFraction} is the part of its possible values that occurs. */
    private record KeySource(QueryNode node, ColumnReference field, Subplan plan, double keyFraction) {}

    /** Creates a reducer for a graph in which each result row stems from rows that satisfy {@code conjuncts}. */
    SemiJoinReducer(List<Expression> conjuncts) {
        graphConjuncts = conjuncts;
    }

    private static MutableGraph<Integer> connectSlots(List<Expression> conjuncts) {
        MutableGraph<Integer> slots =
                GraphBuilder.undirected().allowsSelfLoops(true).build();
        for (Expression conjunct : conjuncts) {
            if (KeyPair.fromConjunct(conjunct)
                            instanceof KeyPair(ColumnReference left, ColumnReference right, boolean nullsEqual)
                    && !nullsEqual) {
                slots.putEdge(left.index(), right.index());
            }
        }
        return slots;
    }

    /** Returns whether {@code node} is a filtered scan, which gives the same rows when it is evaluated again. */
    static boolean isRepeatable(QueryNode node) {
        return node instanceof Scan
                || ((node instanceof Filter || node instanceof Extend)
                        && QueryNodes.isDeterministic(node)
                        && isRepeatable(QueryNodes.getInputs(node).getFirst()));
    }

    /** Offers the columns of a repeatable input. Those in which only a small part of the possible values occurs become sources. */
    void addSource(GraphInput input, List<Integer> slots, Subplan plan) {
        Streams.forEachPair(slots.stream(), plan.columns().stream(), (slot, column) -> {
            ColumnEstimate estimate = plan.context().estimateValues(column);
            scansBySlot.put(
                    slot,
                    new KeySource(input.node(), input.getField(slot), plan, plan.rowCount() / estimate.domainSize()));
        });
    }

    /** Chooses the sources, after all inputs were offered. A table may become selective only through the dimensions that it joins. */
    void chooseSources() {
        MutableGraph<Integer> equalSlots = connectSlots(graphConjuncts);
        scansBySlot.keySet().forEach(equalSlots::addNode);
        Map<Integer, KeySource> selective =
                Map.copyOf(Maps.filterValues(scansBySlot, scan -> scan.keyFraction <= MAX_KEY_FRACTION));
        scansBySlot.forEach((slot, scan) -> {
            KeySource source = scan;
            for (Map.Entry<Integer, KeySource> sibling : scansBySlot.entrySet()) {
                if (sibling.getKey().equals(slot)
                        || !sibling.getValue().plan.columns().equals(scan.plan.columns())) {
                    continue;
                }
                for (int joinedSlot : equalSlots.adjacentNodes(sibling.getKey())) {
                    KeySource dimension = selective.get(joinedSlot);
                    if (dimension != null && dimension.plan.work() < scan.plan.work()) {
                        source = new KeySource(
                                joinKeys(source.node, sibling.getValue().field, dimension),
                                scan.field,
                                scan.plan,
                                source.keyFraction * dimension.keyFraction);
                    }
                }
            }
            if (source.keyFraction <= MAX_KEY_FRACTION) {
                sourcesBySlot.put(slot, source);
            }
        });
    }

    /**
     * Returns the node of {@code input} with a semi join below its aggregation or window for each source that pays off.
     *
     * @param ownConjuncts further conjuncts without which a row of {@code input} has no effect on the result
     * @param isBuilt whether the input can only be a build side, so that it pays to restrict it even if it is not grouped
     */
    QueryNode reduceInput(GraphInput input, List<Expression> ownConjuncts, boolean isBuilt) {
        MutableGraph<Integer> equalSlots = connectSlots(QueryNodes.concatenate(graphConjuncts, ownConjuncts));
        QueryNode reduced = input.node();
        for (Map.Entry<Integer, KeySource> entry : sourcesBySlot.entrySet()) {
            equalSlots.addNode(entry.getKey());
            for (int slot : Graphs.reachableNodes(equalSlots, entry.getKey())) {
                if (input.getSlots().get(slot)) {
                    reduced = addSemiJoin(reduced, input.getField(slot), entry.getValue(), isBuilt);
                }
            }
        }
        return reduced;
    }

    private static QueryNode addSemiJoin(QueryNode node, ColumnReference field, KeySource source, boolean isBuilt) {
        if (source.plan.work() > SAVED_ROW_WORK * countStoredRows(node, source.plan.context())) {
            return node;
        }
        QueryNode reduced = reduceGroups(node, field, source);
        return reduced != null ? reduced : isBuilt ? joinKeys(node, field, source) : node;
    }

    /** Returns null unless {@code field} is a key of an aggregation or a window. */
    private static @Nullable QueryNode reduceGroups(QueryNode node, ColumnReference field, KeySource source) {
        Expression value = QueryNodes.getDefinedColumns(node).contains(field)
                ? QueryNodes.getDerivedColumns(node).get(field)
                : field;
        if (!(node instanceof QueryNode.Unary unary && value instanceof ColumnReference inputField)) {
            return null;
        }
        boolean isGroupKey = node instanceof Aggregate
                || (node instanceof Window window && window.partitionBy().contains(field));
        QueryNode input = isGroupKey || node instanceof Filter || node instanceof Extend
                ? reduceGroups(unary.input(), inputField, source)
                : null;
        if (input == null && isGroupKey) {
            input = joinKeys(unary.input(), inputField, source);
        }
        return input == null ? null : QueryNodes.replaceInput(unary, input);
    }

    private static QueryNode joinKeys(QueryNode node, ColumnReference field, KeySource source) {
        // The node may hold a copy of the source, so a union of one branch gives the key a new id.
        ColumnReference key = source.plan.context().getAllocator().createColumn(source.field.type());
        QueryNode keys = new Union(List.of(source.node), List.of(key), List.of(List.of(source.field)));
        return new Join(Join.Kind.SEMI, node, keys, new Comparison(ComparisonOperator.EQUAL, field, key));
    }

    private static double countStoredRows(QueryNode node, PlanContext context) {
        return node instanceof Scan scan && scan.table() instanceof TableDefinition table
                ? (double) context.getRowCount(table)
                : QueryNodes.getInputs(node).stream()
                        .mapToDouble(input -> countStoredRows(input, context))
                        .sum();
    }
}
