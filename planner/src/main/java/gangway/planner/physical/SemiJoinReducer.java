package gangway.planner.physical;

import com.google.common.collect.Streams;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.algebra.QueryNode;
import gangway.planner.algebra.QueryNode.Aggregate;
import gangway.planner.algebra.QueryNode.Extend;
import gangway.planner.algebra.QueryNode.Filter;
import gangway.planner.algebra.QueryNode.Join;
import gangway.planner.algebra.QueryNode.Scan;
import gangway.planner.algebra.QueryNode.Union;
import gangway.planner.algebra.QueryNode.Window;
import gangway.planner.algebra.QueryNodes;
import gangway.planner.physical.JoinGraphBuilder.GraphInput;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Restricts a grouped input of a join graph to the keys of a selective input, so that it does not compute groups which
 * the joins would discard. A decorrelated subquery is the usual case: it aggregates a whole table, although the outer
 * query needs a few groups. Columns are the slots of {@link JoinGraphBuilder}.
 */
final class SemiJoinReducer {
    /** The greatest fraction of a key's values that the selective input may have. */
    private static final double MAX_KEY_FRACTION = 0.2;

    /** The work that discarding one row early is taken to save, against which a second scan is weighed. */
    private static final double SAVED_ROW_WORK = 5;

    private final List<Expression> graphConjuncts;
    private final Map<Integer, KeySource> sourcesBySlot = new LinkedHashMap<>();

    private record KeySource(QueryNode node, ColumnReference field, Subplan plan) {}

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

    /** Offers the columns of a repeatable input in which only a small part of the possible values occurs. */
    void addSource(GraphInput input, List<Integer> slots, Subplan plan) {
        Streams.forEachPair(slots.stream(), plan.columns().stream(), (slot, column) -> {
            if (plan.rowCount()
                    <= MAX_KEY_FRACTION * plan.context().estimateValues(column).domainSize()) {
                sourcesBySlot.put(slot, new KeySource(input.node(), input.getField(slot), plan));
            }
        });
    }

    /**
     * Returns the node of {@code input} with a semi join below its aggregation or window for each source that pays off.
     *
     * @param ownConjuncts further conjuncts without which a row of {@code input} has no effect on the result
     */
    QueryNode reduceInput(GraphInput input, List<Expression> ownConjuncts) {
        MutableGraph<Integer> equalSlots = connectSlots(QueryNodes.concatenate(graphConjuncts, ownConjuncts));
        QueryNode reduced = input.node();
        for (Map.Entry<Integer, KeySource> entry : sourcesBySlot.entrySet()) {
            equalSlots.addNode(entry.getKey());
            for (int slot : Graphs.reachableNodes(equalSlots, entry.getKey())) {
                if (input.getSlots().get(slot)) {
                    reduced = addSemiJoin(reduced, input.getField(slot), entry.getValue());
                }
            }
        }
        return reduced;
    }

    private static QueryNode addSemiJoin(QueryNode node, ColumnReference field, KeySource source) {
        Expression value = QueryNodes.getDefinedColumns(node).contains(field)
                ? QueryNodes.getDerivedColumns(node).get(field)
                : field;
        if (!(node instanceof QueryNode.Unary unary && value instanceof ColumnReference inputField)) {
            return node;
        }
        if (node instanceof Filter || node instanceof Extend) {
            return QueryNodes.replaceInput(unary, addSemiJoin(unary.input(), inputField, source));
        }
        PlanContext context = source.plan.context();
        boolean isGroupKey = node instanceof Aggregate
                || (node instanceof Window window && window.partitionBy().contains(field));
        if (!isGroupKey || source.plan.work() > SAVED_ROW_WORK * countStoredRows(node, context)) {
            return node;
        }
        // The input may hold a copy of the source, so a union of one branch gives the key a new id.
        ColumnReference key = context.getAllocator().createColumn(source.field.type());
        QueryNode keys = new Union(List.of(source.node), List.of(key), List.of(List.of(source.field)));
        return QueryNodes.replaceInput(
                unary,
                new Join(
                        Join.Kind.SEMI,
                        unary.input(),
                        keys,
                        new Comparison(ComparisonOperator.EQUAL, inputField, key)));
    }

    private static double countStoredRows(QueryNode node, PlanContext context) {
        return node instanceof Scan scan && scan.table() instanceof TableDefinition table
                ? (double) context.getRowCount(table)
                : QueryNodes.getInputs(node).stream()
                        .mapToDouble(input -> countStoredRows(input, context))
                        .sum();
    }
}
