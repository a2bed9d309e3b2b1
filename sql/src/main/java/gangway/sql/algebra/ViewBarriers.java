package gangway.sql.algebra;

import gangway.columnar.DataType;
import gangway.expression.Expression.Constant;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Keeps a reader's expressions away from the rows that a view removes, since an error could reveal their values.
 *
 * <p>A barrier is {@code OFFSET 0}, across which no rewrite moves an expression. The exceptions are in
 * {@code BarrierRules}: conditions that cannot fail pass it, and it is removed if no other condition is left above it.
 */
public final class ViewBarriers {
    public static final Constant BARRIER_OFFSET = new Constant(0L, DataType.BIGINT);

    private ViewBarriers() {}

    /** Puts a barrier above each group of adjacent nodes that can remove rows, and so below the view's own computed columns. */
    public static QueryNode addBarriers(QueryNode tree) {
        return addBarriers(tree, false);
    }

    private static QueryNode addBarriers(QueryNode node, boolean isCovered) {
        boolean removesRows = node instanceof QueryNode.Filter
                || node instanceof QueryNode.Join
                || node instanceof QueryNode.Generate;
        boolean coversInputs = removesRows || (node instanceof QueryNode.Sort sort && sort.isLimited());
        QueryNode result =
                QueryNodes.mapNode(node, input -> addBarriers(input, coversInputs), UnaryOperator.identity());
        return removesRows && !isCovered ? new QueryNode.Sort(result, List.of(), BARRIER_OFFSET, null) : result;
    }
}
