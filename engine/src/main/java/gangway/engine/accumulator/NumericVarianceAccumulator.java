package gangway.engine.accumulator;

import gangway.columnar.DataType;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.expression.AggregateFunction;
import gangway.expression.value.Numerics;
import gangway.plan.node.AggregateCall;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the variance or standard deviation of numerics from their exact count, sum and sum of squares. */
final class NumericVarianceAccumulator extends CompositeAccumulator {
    private final AggregateFunction function;
    private final DataType argumentType;

    NumericVarianceAccumulator(AggregateCall call) {
        super(
                call,
                new CountAccumulator(),
                ExactSumAccumulator.createBoxedSum(DataType.NUMERIC),
                ExactSumAccumulator.createBoxedSum(DataType.NUMERIC));
        function = call.function();
        argumentType = call.argumentTypes().getFirst();
    }

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        parts[0].addValues(groups, arguments, rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (Values.getValue(argumentType, arguments[0], rowIndex) instanceof BigDecimal value) {
                ((FoldAccumulator) parts[1]).addValue(groups[rowIndex], value);
                ((FoldAccumulator) parts[2]).addValue(groups[rowIndex], value.multiply(value));
            }
        }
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
