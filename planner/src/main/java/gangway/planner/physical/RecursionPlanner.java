package gangway.planner.physical;

import gangway.plan.node.PlanNode;
import gangway.planner.cost.Costs;
import gangway.planner.relational.RecursionRel;
import gangway.planner.relational.SharedRel;
import gangway.planner.relational.TypeBridge;
import gangway.planner.relational.WorkTableRel;
import java.util.BitSet;
import org.apache.calcite.rel.RelNode;

/**
 * Plans recursive unions. All iterations run in one task, so the resource vector does not depend on their number. The
 * inputs that read no work table are computed once, on any workers, and gathered there.
 */
final class RecursionPlanner {
    /** Exceeds any input that one task can hold, so that joins build on the other inputs and reuse their hash tables. */
    private static final double WORK_TABLE_ROW_COUNT = 1e12;

    /** The assumed number of result rows for each row of the initial term. */
    private static final double EXPANSION_FACTOR = 100;

    private RecursionPlanner() {}

    static Subplan planRecursion(RecursionRel recursion, Subplan initial, Subplan step) {
        Subplan gathered = initial.gatherRows();
        PlanNode node = new PlanNode.Recursion(
                recursion.getRecursionId(), gathered.node(), step.node(), recursion.removesDuplicates());
        double rowCount = initial.rowCount() * EXPANSION_FACTOR;
        return gathered.addNode(
                node, initial.context().createColumns(node, rowCount), rowCount, rowCount * Costs.EXPRESSION_WORK);
    }

    static Subplan planWorkTable(PlanContext context, WorkTableRel table) {
        PlanNode node = new PlanNode.WorkTable(table.getRecursionId(), TypeBridge.getColumnTypes(table));
        return new Subplan(
                context, node, context.createColumns(node, EXPANSION_FACTOR), Locality.SINGLE, WORK_TABLE_ROW_COUNT, 0);
    }

    /** Returns the ids of the recursions outside {@code rel} whose work tables it reads. */
    static BitSet findEnclosingRecursions(RelNode rel) {
        BitSet ids = new BitSet();
        rel.getInputs().forEach(input -> ids.or(findEnclosingRecursions(input)));
        if (rel instanceof WorkTableRel table) {
            ids.set(table.getRecursionId());
        } else if (rel instanceof SharedRel shared) {
            ids.or(findEnclosingRecursions(shared.getQuery()));
        } else if (rel instanceof RecursionRel recursion) {
            ids.clear(recursion.getRecursionId());
        }
        return ids;
    }
}
