package gangway.planner.physical;

import gangway.expression.Expression;
import gangway.plan.node.PlanNode;
import gangway.planner.cost.Costs;
import gangway.sql.algebra.QueryNode;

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

    static Subplan planRecursion(QueryNode.Recursion recursion, Subplan initial, Subplan step) {
        Subplan gathered = initial.gatherRows();
        PlanNode node = new PlanNode.Recursion(recursion.id(), gathered.node(), step.node(), recursion.isDistinct());
        double rowCount = initial.rowCount() * EXPANSION_FACTOR;
        return gathered.addNode(
                node, initial.context().createColumns(node, rowCount), rowCount, rowCount * Costs.EXPRESSION_WORK);
    }

    static Subplan planWorkTable(PlanContext context, QueryNode.WorkTable table) {
        PlanNode node = new PlanNode.WorkTable(
                table.recursionId(),
                table.columns().stream().map(Expression::type).toList());
        return new Subplan(
                context, node, context.createColumns(node, EXPANSION_FACTOR), Locality.SINGLE, WORK_TABLE_ROW_COUNT, 0);
    }
}
