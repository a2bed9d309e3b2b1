package gangway.expression.kernel;

import gangway.columnar.DataType;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.Checkpoints;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies a {@link RowFunction} row by row. */
public final class BoxedKernel implements Kernel {

    private final RowFunction function;
    private final Row row;

    private final VectorBuilder results;

    public BoxedKernel(
            RowFunction function, List<Expression> arguments, DataType resultType, EvaluationContext context) {
        this.function = function;
        row = new Row(arguments, context);
        results = new VectorBuilder(resultType);
    }

    @Override
    public Vector apply(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
        results.clear();
        results.reserveRows(rowCount);
        row.setVectors(arguments);
        long resultBytes = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {

            if (nulls != null && nulls[rowIndex]) {
                results.appendNull();
                continue;
            }
            row.moveToRow(rowIndex);
            Object result = function.apply(row);
            resultBytes += Values.estimateVariableBytes(result);
            row.reserveResults(resultBytes);
            if (result instanceof String text) {
                Checkpoints.passIfDue(text.length());
            }
            results.appendValue(result);
        }
        return results.build();
    }
}
