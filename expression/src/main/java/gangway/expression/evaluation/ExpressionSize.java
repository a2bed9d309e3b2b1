package gangway.expression.evaluation;

import com.google.common.collect.Streams;
import gangway.columnar.Batch;
import gangway.expression.Expression;
import gangway.expression.Expressions;

/**
 * The memory of compiled expressions, without their variable-length results. Most nodes keep a vector of the batch's length, so
 * very many nodes need shorter batches.
 */
public record ExpressionSize(long nodeCount, long vectorCount) {
    private static final int BYTES_PER_VALUE = 12;

    /** A compiled node is about ten objects, which each lengthen a full collection. */
    private static final int BYTES_PER_NODE = 768;

    private static final long MAX_VECTOR_BYTES = 8 << 20;

    /** This many nodes get whole batches even if each keeps a vector. */
    private static final long MAX_UNANALYZED_NODE_COUNT = MAX_VECTOR_BYTES / BYTES_PER_VALUE / Batch.MAX_ROW_COUNT;

    /** In a shorter batch, the calls of the nodes would cost more than their loops. */
    private static final int MIN_ROW_LIMIT = 32;

    public static ExpressionSize measureExpressions(Iterable<? extends Expression> expressions) {
        long nodeCount = countNodes(expressions);
        return new ExpressionSize(
                nodeCount,
                nodeCount <= MAX_UNANALYZED_NODE_COUNT
                        ? nodeCount
                        : Streams.stream(expressions)
                                .mapToLong(Evaluator::countVectors)
                                .sum());
    }

    public long estimateBytes(int rowCount) {
        return BYTES_PER_NODE * nodeCount + BYTES_PER_VALUE * vectorCount * rowCount;
    }

    /** Returns the most rows to evaluate at once. */
    public int computeRowLimit() {
        long bytesPerRow = Math.max(1, BYTES_PER_VALUE * vectorCount);
        return Math.clamp(Long.highestOneBit(MAX_VECTOR_BYTES / bytesPerRow), MIN_ROW_LIMIT, Batch.MAX_ROW_COUNT);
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
}
