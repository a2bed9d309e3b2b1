package gangway.engine.accumulator;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.expression.AggregateFunction;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.value.Numerics;
import gangway.plan.node.AggregateCall;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the variance or standard deviation of numerics from their exact count, sum and sum of squares. */
final class NumericVarianceAccumulator extends CompositeAccumulator {
    private final AggregateFunction function;
    private final Evaluator squares;

    NumericVarianceAccumulator(AggregateCall call) {
        super(
                call,
                new CountAccumulator(),
                Accumulators.createSum(call.getStateTypes().get(1)),
                Accumulators.createSum(call.getStateTypes().get(2)));
        function = call.function();
        DataType argumentType = call.argumentTypes().getFirst();
        squares = compileOperator(
                argumentType, "*", argumentType, call.getStateTypes().get(2));
    }

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        parts[0].addValues(groups, arguments, rowCount);
        parts[1].addValues(groups, arguments, rowCount);
        parts[2].addValues(
                groups, new Vector[] {squares.evaluate(new Batch(rowCount, arguments[0], arguments[0]))}, rowCount);
    }

    @Override
    @Nullable
    Object computeResult(List<Object> states) {
        long count = (Long) states.get(0);
        BigDecimal sum = (BigDecimal) states.get(1);
        BigDecimal sumOfSquares = (BigDecimal) states.get(2);
        return switch (function) {
            case VAR_SAMP, VAR_POP ->
                Numerics.computeVariance(count, sum, sumOfSquares, function == AggregateFunction.VAR_SAMP);
            default ->
                Numerics.computeStandardDeviation(count, sum, sumOfSquares, function == AggregateFunction.STDDEV_SAMP);
        };
    }
}
