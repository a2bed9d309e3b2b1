package gangway.plan.node;

import gangway.columnar.DataType;
import gangway.expression.WindowFunction;
import java.util.List;

/** One function of a {@code Window}. */
public sealed interface WindowCall {
    WindowFrame frame();

    DataType resultType();

    WindowCall withFrame(WindowFrame frame);

    /** A ranking or value function. A constant argument is a column too. */
    record Builtin(WindowFunction function, List<Integer> argumentColumns, WindowFrame frame, DataType resultType)
            implements WindowCall {
        @Override
        public Builtin withFrame(WindowFrame frame) {
            return new Builtin(function, argumentColumns, frame, resultType);
        }
    }

    /** An aggregate over the frame, without {@code DISTINCT} or {@code ORDER BY}. */
    record Aggregated(AggregateCall call, WindowFrame frame) implements WindowCall {
        @Override
        public DataType resultType() {
            return call.resultType();
        }

        @Override
        public Aggregated withFrame(WindowFrame frame) {
            return new Aggregated(call, frame);
        }
    }
}
