package gangway.engine.operator;

import com.google.common.base.Suppliers;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.engine.context.ForwardingContext;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.vector.BatchGatherer;
import gangway.expression.Expression;
import gangway.expression.evaluation.ExpressionSize;
import java.util.List;
import java.util.function.Supplier;

/**
 * Counts and bounds the vectors of an operator's expressions. Most expression nodes keep a vector of the batch's length,
 * so an operator with very many nodes gets shorter batches.
 */
public final class ExpressionMemory extends ForwardingContext implements Operator {
    private final MemoryReservation memory;
    private final ExpressionSize size;
    private final int rowLimit;
    private final Supplier<BatchGatherer> gatherer;
    private final Operator operator;
    private int maxRowCount;
    private long resultBytes;

    private ExpressionMemory(
            Supplier<List<DataType>> inputTypes, ExpressionSize size, OperatorFactory factory, Driver driver) {
        super(driver.context());
        memory = driver.resources().createReservation();
        this.size = size;
        rowLimit = size.computeRowLimit();
        gatherer = Suppliers.memoize(() -> new BatchGatherer(inputTypes.get()));
        reserveMemory(0);
        operator = factory.createOperator(driver.withContext(this));
    }

    /** Returns a factory of the operators of {@code factory}, which evaluate {@code expressions}, with their memory counted. */
    public static OperatorFactory wrapOperator(
            Supplier<List<DataType>> inputTypes, Iterable<? extends Expression> expressions, OperatorFactory factory) {
        ExpressionSize size = ExpressionSize.measureExpressions(expressions);
        return size.nodeCount() == 0 ? factory : driver -> new ExpressionMemory(inputTypes, size, factory, driver);
    }

    @Override
    public void processBatch(Batch batch) {
        maxRowCount = Math.max(maxRowCount, Math.min(batch.rowCount(), rowLimit));
        reserveMemory(0);
        if (batch.rowCount() <= rowLimit) {
            operator.processBatch(batch);
            return;
        }
        for (int startRow = 0; startRow < batch.rowCount(); startRow += rowLimit) {
            checkpoint();
            operator.processBatch(gatherer.get()
                    .gatherRange(batch.columns(), startRow, Math.min(rowLimit, batch.rowCount() - startRow)));
        }
    }

    @Override
    public boolean needsInput() {
        return operator.needsInput();
    }

    @Override
    public void finish() {
        operator.finish();
        memory.release();
    }

    @Override
    public void reserveMemory(long byteCount) {
        resultBytes += byteCount;
        memory.resize(size.estimateBytes(maxRowCount) + resultBytes);
    }
}
