package gangway.planner.physical;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.relational.GangwayTableScan;
import gangway.planner.relational.RexBridge;
import gangway.planner.relational.TypeBridge;
import gangway.planner.rewrite.Rels;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;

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

    private record KeySource(RelNode rel, int field, Subplan plan) {}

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

    /** Returns whether {@code rel} is a filtered scan, which gives the same rows when it is evaluated again. */
    static boolean isRepeatable(RelNode rel) {
        return rel instanceof GangwayTableScan
                || ((rel instanceof LogicalFilter || rel instanceof LogicalProject)
                        && Rels.isDeterministic(rel)
                        && isRepeatable(rel.getInput(0)));
    }

    /** Offers the columns of a repeatable input in which only a small part of the possible values occurs. */
    void addSource(RelNode rel, int firstSlot, PlannedRel planned) {
        Subplan plan = planned.plan();
        planned.columnsByField().forEach((field, column) -> {
            if (plan.rowCount()
                    <= MAX_KEY_FRACTION * plan.context().estimateValues(column).domainSize()) {
                sourcesBySlot.put(firstSlot + field, new KeySource(rel, field, plan));
            }
        });
    }

    /**
     * Returns {@code rel} with a semi join below its aggregation for each source that pays off.
     *
     * @param ownConjuncts further conjuncts without which a row of {@code rel} has no effect on the result
     */
    RelNode reduceInput(RelNode rel, int firstSlot, List<Expression> ownConjuncts) {
        MutableGraph<Integer> equalSlots = connectSlots(
                Stream.concat(graphConjuncts.stream(), ownConjuncts.stream()).toList());
        RelNode reduced = rel;
        for (Map.Entry<Integer, KeySource> entry : sourcesBySlot.entrySet()) {
            equalSlots.addNode(entry.getKey());
            for (int slot : Graphs.reachableNodes(equalSlots, entry.getKey())) {
                if (slot >= firstSlot && slot < firstSlot + Rels.getColumnCount(rel)) {
                    reduced = addSemiJoin(reduced, slot - firstSlot, entry.getValue());
                }
            }
        }
        return reduced;
    }

    private static RelNode addSemiJoin(RelNode rel, int field, KeySource source) {
        int inputField = Rels.findSourceColumn(rel, field);
        if (inputField == Rels.NO_SOURCE) {
            return rel;
        }
        RelNode input = rel.getInput(0);
        if (rel instanceof LogicalFilter || rel instanceof LogicalProject) {
            return rel.copy(rel.getTraitSet(), List.of(addSemiJoin(input, inputField, source)));
        }
        if (!(rel instanceof LogicalAggregate)
                || source.plan.work() > SAVED_ROW_WORK * countStoredRows(input, source.plan.context())) {
            return rel;
        }
        Expression condition = new Comparison(
                ComparisonOperator.EQUAL,
                new ColumnReference(inputField, TypeBridge.getColumnTypes(input).get(inputField)),
                new ColumnReference(
                        Rels.getColumnCount(input) + source.field,
                        TypeBridge.getColumnTypes(source.rel).get(source.field)));
        return rel.copy(
                rel.getTraitSet(),
                List.of(LogicalJoin.create(
                        input, source.rel, List.of(), RexBridge.toRex(condition), Set.of(), JoinRelType.SEMI)));
    }

    private static double countStoredRows(RelNode rel, PlanContext context) {
        return rel instanceof GangwayTableScan scan && scan.getRelation() instanceof TableDefinition table
                ? (double) context.getRowCount(table)
                : rel.getInputs().stream()
                        .mapToDouble(input -> countStoredRows(input, context))
                        .sum();
    }
}
