package gangway.expression.evaluation;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.ObjectVector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression.ArrayComparison;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.kernel.Kernel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code ANY} and {@code ALL} over an array: for each row, evaluates the operator on a batch of the array's elements. */
final class ArrayComparisonKernel implements Kernel {
    private final boolean isAll;
    private final Node predicate;
    private final VectorBuilder operands;
    private final VectorBuilder elements;
    private final VectorBuilder results = new VectorBuilder(DataType.BOOLEAN);

    ArrayComparisonKernel(ArrayComparison comparison, EvaluationContext context) {
        isAll = comparison.isAll();
        operands = new VectorBuilder(comparison.operand().type());
        elements = new VectorBuilder(comparison.array().type().requireElementType());
        predicate = NodeCompiler.compileFunction(
                FunctionRegistry.resolveOperator(
                        comparison.operator(),
                        new ColumnReference(0, operands.getType()),
                        new ColumnReference(1, elements.getType())),
                false,
                context);
    }

    @Override
    public Vector apply(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
        results.clear();
        ObjectVector arrays = (ObjectVector) arguments[1];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if ((nulls != null && nulls[rowIndex]) || arrays.isNull(rowIndex)) {
                results.appendNull();
            } else {
                results.appendValue(
                        compareElements(arguments[0], rowIndex, (List<?>) requireNonNull(arrays.values()[rowIndex])));
            }
        }
        return results.build();
    }

    private @Nullable Boolean compareElements(Vector operand, int rowIndex, List<?> array) {
        operands.clear();
        elements.clear();
        for (Object element : array) {
            operands.appendRow(operand, rowIndex);
            elements.appendValue(element);
        }
        LongVector matches =
                (LongVector) predicate.evaluate(new Batch(array.size(), operands.build(), elements.build()), null);
        boolean hasNull = false;
        for (int index = 0; index < array.size(); index++) {
            if (matches.isNull(index)) {
                hasNull = true;
            } else if ((matches.values()[index] != 0) != isAll) {
                return !isAll;
            }
        }
        return hasNull ? null : isAll;
    }
}
