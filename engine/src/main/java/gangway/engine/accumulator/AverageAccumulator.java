package gangway.engine.accumulator;

import com.google.common.base.Suppliers;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.DoubleVector;
import gangway.columnar.Interval;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.value.Intervals;
import gangway.plan.node.AggregateCall;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Computes avg from a sum and a count. */
final class AverageAccumulator extends CompositeAccumulator {
    private final @Nullable Supplier<Evaluator> numericDivision;
    private double[] quotients = {};

    AverageAccumulator(AggregateCall call, MergeableAccumulator sum) {
        super(call, sum, new CountAccumulator());
        numericDivision = call.resultType().kind() == TypeKind.NUMERIC
                ? Suppliers.memoize(
                        () -> compileOperator(call.getStateTypes().getFirst(), "/", DataType.BIGINT, call.resultType()))
                : null;
    }

    @Override
    public Vector getResults(int startGroup, int count) {
        if (numericDivision != null) {
            return numericDivision.get().evaluate(new Batch(count, getStates(startGroup, count)));
        }
        return parts[0] instanceof FloatSumAccumulator
                ? divideFloats(getStates(startGroup, count), count)
                : super.getResults(startGroup, count);
    }

    @Override
    Object computeResult(List<Object> states) {
        return Intervals.divide((Interval) states.get(0), (double) (Long) states.get(1));
    }

    private Vector divideFloats(Vector[] states, int count) {
        double[] sums = ((DoubleVector) states[0]).values();
        long[] counts = ((LongVector) states[1]).values();
        quotients = Buffers.ensureCapacity(quotients, count);
        for (int index = 0; index < count; index++) {
            // PostgreSQL's avg starts from 0.0, so unlike its sum it never gives -0.0.
            quotients[index] = (sums[index] + 0.0) / (double) Math.max(1, counts[index]);
        }
        return new DoubleVector(quotients, states[0].nulls());
    }
}
