package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.LongVector;
import gangway.columnar.SqlException;
import gangway.expression.Expression;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.RowFailures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Orders the operands of {@code AND} or {@code OR} by their cost for each row that they decide. Both depend on the data and its
 * encoding, so each operand is timed on a sample, at growing intervals. An operand that can fail stays behind all that were
 * written before it, since they may guard it.
 */
final class OperandOrder {
    private static final int MAX_OPERAND_COUNT = 16;
    private static final int SAMPLE_ROW_COUNT = 128;
    private static final int MIN_BATCH_ROW_COUNT = 2 * SAMPLE_ROW_COUNT;
    private static final int INTERVAL_GROWTH = 4;

    private final Operand[] writtenOperands;
    private final boolean[] canFail;
    private final long decidingValue;
    private Operand[] operands;
    private long batchCount;
    private long nextSampledBatch;

    OperandOrder(List<Expression> expressions, Operand[] operands, boolean isConjunction) {
        this.operands = operands;
        writtenOperands = operands;
        decidingValue = isConjunction ? 0 : 1;
        canFail = new boolean[operands.length];
        boolean isFixed = operands.length < 2
                || operands.length > MAX_OPERAND_COUNT
                || Arrays.stream(operands).allMatch(Operand::isEager)
                || expressions.stream().anyMatch(FunctionRegistry::isVolatile);
        nextSampledBatch = isFixed ? Long.MAX_VALUE : 1;
        for (int index = 0; !isFixed && index < operands.length; index++) {
            canFail[index] = RowFailures.canFail(expressions.get(index));
        }
    }

    /** Returns the operands in the order in which to evaluate {@code batch}. */
    Operand[] getOperands(Batch batch) {
        if (batch.rowCount() >= MIN_BATCH_ROW_COUNT && ++batchCount == nextSampledBatch) {
            nextSampledBatch *= INTERVAL_GROWTH;
            sortOperands(Arrays.stream(writtenOperands)
                    .mapToDouble(operand -> operand.isEager()
                            ? 0
                            : measureRank(operand.node(), new Batch(SAMPLE_ROW_COUNT, batch.columns())))
                    .toArray());
        }
        return operands;
    }

    private double measureRank(Node node, Batch sample) {
        try {
            long startNanos = System.nanoTime();
            LongVector results = (LongVector) node.evaluate(sample, null);
            long elapsedNanos = System.nanoTime() - startNanos;
            int decidedCount = 0;
            for (int rowIndex = 0; rowIndex < SAMPLE_ROW_COUNT; rowIndex++) {
                decidedCount += (results.isNull(rowIndex) ? 0 : results.values()[rowIndex]) == decidingValue ? 1 : 0;
            }
            return (double) elapsedNanos / (decidedCount + 1);
        } catch (SqlException exception) {
            RowFailures.requireRowFailure(exception);
            return Double.POSITIVE_INFINITY;
        }
    }

    private void sortOperands(double[] ranks) {
        List<Integer> remaining =
                new ArrayList<>(IntStream.range(0, ranks.length).boxed().toList());
        operands = new Operand[ranks.length];
        for (int position = 0; position < operands.length; position++) {
            int best = 0;
            for (int candidate = 1; candidate < remaining.size(); candidate++) {
                int index = remaining.get(candidate);
                best = !canFail[index] && ranks[index] < ranks[remaining.get(best)] ? candidate : best;
            }
            operands[position] = writtenOperands[remaining.remove(/* index */ best)];
        }
    }
}
