package gangway.engine.operator;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.engine.context.DriverContext;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.vector.BatchGatherer;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.SessionValues;
import gangway.expression.evaluation.Evaluator;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts and bounds the vectors of an operator's expressions. Most expression nodes keep a vector of the batch's length,
 * so an operator with very many nodes gets shorter batches.
 */
public final class ExpressionMemory implements Operator, DriverContext {
    private static final int BYTES_PER_VALUE = 12;

    /** A compiled node is about ten objects, which each lengthen a full collection. */
    private static final int BYTES_PER_NODE = 768;

    private static final long MAX_VECTOR_BYTES = 8 << 20;

    /** This many nodes get whole batches even if each keeps a vector. */
    private static final long MAX_UNANALYZED_NODE_COUNT = MAX_VECTOR_BYTES / BYTES_PER_VALUE / Batch.MAX_ROW_COUNT;

    /** In a shorter batch, the calls of the nodes would cost more than their loops. */
    private static final int MIN_ROW_LIMIT = 32;

    private final DriverContext host;
    private final MemoryReservation memory;
    private final long bytesPerRow;
    private final int rowLimit;
    private final Supplier<BatchGatherer> gatherer;
    private final Operator operator;
    private int maxRowCount;
    private long resultBytes;

    private ExpressionMemory(
            Supplier<List<DataType>> inputTypes,
            long nodeCount,
            long vectorCount,
            OperatorFactory factory,
            Driver driver) {
        host = driver.context();
        memory = driver.resources().createReservation();
        bytesPerRow = BYTES_PER_VALUE * vectorCount;
        rowLimit = Math.clamp(Long.highestOneBit(MAX_VECTOR_BYTES / bytesPerRow), MIN_ROW_LIMIT, Batch.MAX_ROW_COUNT);
        gatherer = Suppliers.memoize(() -> new BatchGatherer(inputTypes.get()));
        reserveMemory(BYTES_PER_NODE * nodeCount);
        operator = factory.createOperator(driver.withContext(this));
    }

    /** Returns a factory of the operators of {@code factory}, which evaluate {@code expressions}, with their memory counted. */
    public static OperatorFactory wrapOperator(
            Supplier<List<DataType>> inputTypes, Iterable<? extends Expression> expressions, OperatorFactory factory) {
        long nodeCount = countNodes(expressions);
        if (nodeCount == 0) {
            return factory;
        }
        long vectorCount = nodeCount <= MAX_UNANALYZED_NODE_COUNT
                ? nodeCount
                : Streams.stream(expressions).mapToLong(Evaluator::countVectors).sum();
        return driver -> new ExpressionMemory(inputTypes, nodeCount, vectorCount, factory, driver);
    }

    private static long countNodes(Iterable<? extends Expression> expressions) {
        long nodeCount = 0;
        for (Expression expression : expressions) {
            nodeCount += expression instanceof Expression.ColumnReference
                    ? 0
                    : 1 + countNodes(Expressions.getChildren(expression));
        }
        return nodeCount;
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
        memory.resize(bytesPerRow * maxRowCount + resultBytes);
    }

    @Override
    public SessionValues getSession() {
        return host.getSession();
    }

    @Override
    public void checkpoint() {
        host.checkpoint();
    }

    @Override
    public void sleep(long durationNanos) {
        host.sleep(durationNanos);
    }

    @Override
    public long[] reserveSequenceValues(long tableId, int sequenceId, int count) {
        return host.reserveSequenceValues(tableId, sequenceId, count);
    }

    @Override
    public @Nullable Object callServerFunction(String name, List<@Nullable Object> arguments) {
        return host.callServerFunction(name, arguments);
    }

    @Override
    public void awaitLatch(CountDownLatch latch) {
        host.awaitLatch(latch);
    }
}
