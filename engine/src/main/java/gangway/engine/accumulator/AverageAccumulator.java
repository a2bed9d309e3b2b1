package gangway.engine.accumulator;

import com.google.common.base.Suppliers;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Interval;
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

    AverageAccumulator(AggregateCall call, MergeableAccumulator sum) {
        super(call, sum, new CountAccumulator());
        numericDivision = call.resultType().kind() == TypeKind.NUMERIC
                ? Suppliers.memoize(
                        () -> compileOperator(call.getStateTypes().getFirst(), "/", DataType.BIGINT, call.resultType()))
                : null;
    }

    @Override
    public Vector getResults(int startGroup, int count) {
        return numericDivision == null
                ? super.getResults(startGroup, count)
                : numericDivision.get().evaluate(new Batch(count, getStates(startGroup, count)));
    }

    @Override
    Object computeResult(List<Object> states) {
        long count = (Long) states.get(1);
        return switch (states.get(0)) {
            // PostgreSQL's avg starts from 0.0, so unlike its sum it never gives -0.0.
            case Double sum -> (sum + 0.0) / count;
            case Object sum -> Intervals.divide((Interval) sum, (double) count);
        };
    }
}
