package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.DataType;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import java.util.List;
import java.util.function.Consumer;

/** Charges the nodes and vectors of expressions to their context, and bounds the length of their batches. Not thread-safe. */
public final class ExpressionAccount {
    private final ExpressionSize size;
    private final EvaluationContext context;
    private long reservedBytes;

    /** Precedes the compilation of {@code expressions}. May throw SQLSTATE 53200. */
    public ExpressionAccount(Iterable<? extends Expression> expressions, EvaluationContext context) {
        size = ExpressionSize.measureExpressions(expressions);
        this.context = context;
        reserveRows(0);
    }

    /** Passes consecutive parts of {@code rows}, whose first columns have {@code types}, to {@code evaluation}. */
    public void evaluateInParts(Batch rows, List<DataType> types, Consumer<Batch> evaluation) {
        int rowCount = rows.rowCount();
        int rowLimit = reserveBatches(rowCount);
        if (rowCount <= rowLimit) {
            evaluation.accept(rows);
            return;
        }
        for (int startRow = 0; startRow < rowCount; startRow += rowLimit) {
            context.checkpoint();
            BatchBuilder part = new BatchBuilder(types);
            part.appendRange(rows, startRow, Math.min(rowLimit, rowCount - startRow));
            evaluation.accept(part.build());
        }
    }

    /** Reserves the vectors for {@code rowCount} rows in one or more batches, and returns the limit of a batch's length. */
    public int reserveBatches(int rowCount) {
        int rowLimit = size.computeRowLimit();
        reserveRows(Math.min(rowCount, rowLimit));
        return rowLimit;
    }

    /** Reserves the vectors for one batch of {@code rowCount} rows. */
    public void reserveRows(int rowCount) {
        long byteCount = size.estimateBytes(rowCount);
        if (byteCount > reservedBytes) {
            context.reserveMemory(byteCount - reservedBytes);
            reservedBytes = byteCount;
        }
    }
}
