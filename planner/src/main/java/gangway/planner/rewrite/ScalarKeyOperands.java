package gangway.planner.rewrite;

import gangway.expression.ComparisonOperator;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNode.Join;
import gangway.sql.algebra.QueryNode.Mark;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.subquery.DependentJoins;
import java.util.function.UnaryOperator;

/**
 * Joins the scalar subquery of {@code EXISTS (... WHERE id = outer.id + (SELECT ...))} to the outer rows instead of the inner ones, so
 * that the equality is a hash key.
 */
final class ScalarKeyOperands {
    private ScalarKeyOperands() {}

    static QueryNode moveToOuterInputs(QueryNode original) {
        return moveSubqueries(
                QueryNodes.mapNode(original, ScalarKeyOperands::moveToOuterInputs, UnaryOperator.identity()));
    }

    private static QueryNode moveSubqueries(QueryNode node) {
        return switch (node) {
            case Join join
            when (join.kind() == Join.Kind.SEMI || join.kind() == Join.Kind.ANTI)
                    && join.right() instanceof Join product
                    && completesOuterOperand(product, join, join.left()) ->
                moveSubqueries(
                        new Join(join.kind(), replaceLeft(product, join.left()), product.left(), join.condition()));
            case Mark mark
            when mark.right() instanceof Join product && completesOuterOperand(product, mark, mark.left()) ->
                moveSubqueries(new Mark(
                        replaceLeft(product, mark.left()),
                        product.left(),
                        mark.condition(),
                        mark.membershipTest(),
                        mark.mark()));
            default -> node;
        };
    }

    /** Returns whether {@code product} adds one row, which an operand of an equality of {@code join} combines with {@code outer}. */
    private static boolean completesOuterOperand(Join product, QueryNode join, QueryNode outer) {
        return product.kind() == Join.Kind.INNER
                && product.condition().equals(Constant.TRUE)
                && DependentJoins.hasOneRow(product.right())
                && QueryNodes.getExpressions(join).stream()
                        .flatMap(condition -> Expressions.splitConjuncts(condition).stream())
                        .filter(conjunct -> conjunct instanceof Comparison comparison
                                && comparison.operator() == ComparisonOperator.EQUAL)
                        .flatMap(equality -> Expressions.getChildren(equality).stream())
                        .map(Expressions::getColumnIndexes)
                        .anyMatch(ids -> ids.intersects(QueryNodes.getOutputIds(outer))
                                && ids.intersects(QueryNodes.getOutputIds(product.right())));
    }

    private static Join replaceLeft(Join product, QueryNode left) {
        return new Join(product.kind(), left, product.right(), product.condition());
    }
}
