package gangway.expression.evaluation;

import gangway.columnar.TypeKind.Representation;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Not;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import gangway.expression.kernel.CastKernels;

/**
 * An operand of a conditional form.
 *
 * @param isEager whether it is cheap and cannot fail, so that evaluating all rows costs less than excluding some
 */
record Operand(Node node, boolean isEager) {
    static boolean isEager(Expression expression) {
        boolean isCheap = switch (expression) {
            case ColumnReference _, Constant _, And _, Or _, Not _, IsNull _ -> true;
            case Comparison comparison ->
                comparison.left().type().getRepresentation() == Representation.LONG
                        || comparison.left().type().hasFixedScale();
            case Cast cast -> CastKernels.isIdentity(cast.operand().type(), cast.type());
            default -> false;
        };
        for (Expression child : Expressions.getChildren(expression)) {
            isCheap = isCheap && isEager(child);
        }
        return isCheap;
    }
}
