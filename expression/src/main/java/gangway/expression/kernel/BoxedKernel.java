package gangway.expression.kernel;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies a {@link RowFunction} row by row. */
public final class BoxedKernel implements Kernel {
    private static final long MAX_BATCH_TEXT_LENGTH = 256 << 20;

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
        long textLength = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {

            if (nulls != null && nulls[rowIndex]) {
                results.appendNull();
                continue;
            }
            row.moveToRow(rowIndex);
            Object result = function.apply(row);
            if (result instanceof String text) {
                textLength += text.length();
                checkBatchTextLength(textLength);
            }
            results.appendValue(result);
        }
        return results.build();
    }

    /** Keeps a function that lengthens strings from exhausting the heap. */
    static void checkBatchTextLength(long length) {
        if (length > MAX_BATCH_TEXT_LENGTH) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the strings that a function returns for one batch of rows exceed %s characters"
                            .formatted(MAX_BATCH_TEXT_LENGTH));
        }
    }
}
