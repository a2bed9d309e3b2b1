package gangway.planner.algebra;

import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.WindowFunction;
import gangway.plan.node.WindowFrame;
import java.util.List;
import java.util.function.UnaryOperator;

/** A function over a window frame. {@code function} is a {@code WindowFunction} or an {@code AggregateFunction}. */
public record WindowComputation(
        Enum<?> function, List<Expression> arguments, Expression filter, WindowFrame frame, DataType type) {
    WindowComputation mapExpressions(UnaryOperator<Expression> mapper) {
        WindowFrame mappedFrame = new WindowFrame(
                frame.mode(), mapBound(frame.start(), mapper), mapBound(frame.end(), mapper), frame.exclusion());
        return new WindowComputation(
                function, arguments.stream().map(mapper).toList(), mapper.apply(filter), mappedFrame, type);
    }

    private static WindowFrame.Bound mapBound(WindowFrame.Bound bound, UnaryOperator<Expression> mapper) {
        return new WindowFrame.Bound(bound.kind(), QueryNodes.mapOptional(bound.offset(), mapper));
    }

    /** Returns whether the result depends on which rows are equal in the window's order, so that no sort key may be added. */
    boolean usesPeers() {
        boolean frameUsesPeers = frame.mode() != WindowFrame.Mode.ROWS
                || frame.exclusion() == WindowFrame.Exclusion.GROUP
                || frame.exclusion() == WindowFrame.Exclusion.TIES;
        if (!(function instanceof WindowFunction builtin)) {
            return frameUsesPeers;
        }
        return switch (builtin) {
            case ROW_NUMBER, NTILE, LAG, LEAD -> false;
            case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> true;
            case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> frameUsesPeers;
        };
    }
}
