package gangway.engine.join;

import gangway.columnar.DataType;
import gangway.columnar.Values;
import gangway.engine.pipeline.Driver;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.evaluation.ConstantFolder;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** Specializes the residual of a join with one build row, so that the result of a scalar subquery costs as little as a literal. */
final class SingleRowResidual {
    private SingleRowResidual() {}

    /** Replaces the build columns of {@code residual} by constants. The probe columns come first, so they keep their indexes. */
    static Expression bindBuildRow(Expression residual, JoinLayout layout, JoinTable table, Driver driver) {
        BuildPayload.Reader reader = table.payload.createReader();
        reader.loadRows(new int[1], 1);
        Expression bound = Expressions.rewriteBottomUp(residual, node -> {
            int buildColumn = node instanceof ColumnReference column
                    ? layout.residualColumns[column.index()] - layout.probeTypes.size()
                    : -1;
            return buildColumn < 0
                    ? node
                    : new Constant(Values.getValue(node.type(), reader.getColumn(buildColumn), 0), node.type());
        });
        return Expressions.rewriteBottomUp(
                ConstantFolder.foldConstants(bound, List.of(), driver.context()), SingleRowResidual::roundBound);
    }

    /** Turns {@code amount > 12.3456}, for an average, into {@code amount > 12.34}, which compares longs without rescaling. */
    private static Expression roundBound(Expression expression) {
        if (!(expression instanceof Comparison(ComparisonOperator operator, Expression left, Expression right))
                || !operator.isInequality()) {
            return expression;
        }
        if (left instanceof Constant && !(right instanceof Constant)) {
            return roundBound(new Comparison(operator.swapOperands(), right, left));
        }
        Expression operand =
                left instanceof Expression.Cast cast && cast.type().equals(DataType.NUMERIC) ? cast.operand() : left;
        if (!(right instanceof Constant(BigDecimal bound, DataType _))
                || !operand.type().hasFixedScale()) {
            return expression;
        }
        RoundingMode mode =
                operator.acceptsOrder(0) == operator.acceptsOrder(1) ? RoundingMode.CEILING : RoundingMode.FLOOR;
        return new Comparison(
                operator,
                operand,
                Constant.ofNumeric(bound.setScale(operand.type().scale(), mode)));
    }
}
