package gangway.planner.rewrite;

import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.sql.algebra.ColumnAllocator;
import gangway.sql.algebra.QueryNode;
import java.util.List;
import java.util.Map;

/**
 * A statement after the logical rewrites.
 *
 * @param sharedQueries by the id of the {@link QueryNode.SharedScan} nodes that read them
 * @param allocator gives column ids that no tree of the plan uses
 * @param checkedExpressions those that may pass a view's barrier on the assumption that their constants are valid
 */
public record LogicalPlan(
        QueryNode root,
        Map<Integer, SharedQuery> sharedQueries,
        ColumnAllocator allocator,
        List<Expression> checkedExpressions) {
    /** A query that is evaluated once, and the columns that its references read. */
    public record SharedQuery(QueryNode root, List<ColumnReference> columns) {}
}
