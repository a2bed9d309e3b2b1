package gangway.sql.algebra;

import gangway.columnar.DataType;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.WindowFunction;
import gangway.plan.node.WindowFrame;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A function over a window frame. {@code function} is a {@code WindowFunction} or an {@code AggregateFunction}. */
public record WindowComputation(
        Enum<?> function, List<Expression> arguments, Expression filter, WindowFrame frame, DataType type) {
    public WindowComputation mapExpressions(UnaryOperator<Expression> mapper) {

        return new WindowComputation(
                function, arguments.stream().map(mapper).toList(), mapper.apply(filter), mapFrame(frame, mapper), type);
    }

    public static WindowFrame mapFrame(WindowFrame frame, UnaryOperator<Expression> mapper) {
        return new WindowFrame(
                frame.mode(), mapBound(frame.start(), mapper), mapBound(frame.end(), mapper), frame.exclusion());
    }

    private static WindowFrame.Bound mapBound(WindowFrame.Bound bound, UnaryOperator<Expression> mapper) {
        return new WindowFrame.Bound(bound.kind(), QueryNodes.mapOptional(bound.offset(), mapper));
    }

    /**
     * Returns this call for a window whose order is extended by further keys, or null if those would be of no use or
     * would change the peers that it sees.
     *
     * @param isOrdered whether the window has sort keys of its own
     */
    public @Nullable WindowComputation adaptToExtendedOrder(boolean isOrdered) {
        if (function instanceof AggregateFunction aggregate
                && !aggregate.isOrderSensitive()
                && frame.mode() != WindowFrame.Mode.ROWS) {
            return null;
        }
        // Without sort keys all rows are peers, so a RANGE frame is the whole partition.
        WindowComputation adapted = isOrdered || frame.mode() == WindowFrame.Mode.ROWS
                ? this
                : new WindowComputation(
                        function,
                        arguments,
                        filter,
                        new WindowFrame(
                                WindowFrame.Mode.ROWS,
                                new WindowFrame.Bound(WindowFrame.BoundKind.UNBOUNDED_PRECEDING, null),
                                new WindowFrame.Bound(WindowFrame.BoundKind.UNBOUNDED_FOLLOWING, null),
                                frame.exclusion()),
                        type);
        return adapted.usesPeers() ? null : adapted;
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
            case ROW_NUMBER, NTILE, LAG, LEAD, LAG_IGNORE_NULLS, LEAD_IGNORE_NULLS -> false;
            case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> true;
            case FIRST_VALUE,
                    LAST_VALUE,
                    NTH_VALUE,
                    FIRST_VALUE_IGNORE_NULLS,
                    LAST_VALUE_IGNORE_NULLS,
                    NTH_VALUE_IGNORE_NULLS -> frameUsesPeers;
        };
    }
}
