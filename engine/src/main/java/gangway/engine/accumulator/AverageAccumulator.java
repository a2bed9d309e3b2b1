package gangway.engine.accumulator;

import gangway.columnar.Interval;
import gangway.expression.value.Intervals;
import gangway.expression.value.Numerics;
import gangway.plan.node.AggregateCall;
import java.math.BigDecimal;
import java.util.List;

/** Computes avg from a sum and a count. */
final class AverageAccumulator extends CompositeAccumulator {
    AverageAccumulator(AggregateCall call, MergeableAccumulator sum) {
        super(call, sum, new CountAccumulator());
    }

    @Override
    Object computeResult(List<Object> states) {
        long count = (Long) states.get(1);
        return switch (states.get(0)) {
            case Long sum -> Numerics.divide(BigDecimal.valueOf(sum), BigDecimal.valueOf(count));
            case BigDecimal sum -> Numerics.divide(sum, BigDecimal.valueOf(count));
            // PostgreSQL's avg starts from 0.0, so unlike its sum it never gives -0.0.
            case Double sum -> (sum + 0.0) / count;
            case Object sum -> Intervals.divide((Interval) sum, (double) count);
        };
    }
}
