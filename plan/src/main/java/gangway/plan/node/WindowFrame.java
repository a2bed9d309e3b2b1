package gangway.plan.node;

import gangway.expression.Expression;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The rows of a partition that a window function sees from the current row. */
public record WindowFrame(Mode mode, Bound start, Bound end, Exclusion exclusion) {
    /** The frame of a window without a frame clause. */
    public static final WindowFrame DEFAULT = new WindowFrame(
            Mode.RANGE,
            new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
            new Bound(BoundKind.CURRENT_ROW, null),
            Exclusion.NO_OTHERS);

    /** The unit of the bounds. */
    public enum Mode {
        ROWS,
        RANGE,
        GROUPS
    }

    /** The position of a bound relative to the current row. */
    public enum BoundKind {
        UNBOUNDED_PRECEDING,
        PRECEDING,
        CURRENT_ROW,
        FOLLOWING,
        UNBOUNDED_FOLLOWING
    }

    /** The {@code EXCLUDE} clause. */
    public enum Exclusion {
        NO_OTHERS,
        CURRENT_ROW,
        GROUP,
        TIES
    }

    /**
     * One end of a frame.
     *
     * @param offset for {@code PRECEDING} and {@code FOLLOWING}, an expression without columns: a bigint, or in
     *     {@code RANGE} mode a value that the operators + and - combine with the single sort key
     */
    public record Bound(BoundKind kind, @Nullable Expression offset) {
        Bound mapOffset(UnaryOperator<Expression> mapper) {
            return offset == null ? this : new Bound(kind, mapper.apply(offset));
        }
    }

    /** Returns whether this frame is the whole partition in a window without an order, whose rows are all peers. */
    boolean coversUnorderedPartition() {
        return exclusion == Exclusion.NO_OTHERS
                && start.kind == BoundKind.UNBOUNDED_PRECEDING
                && (end.kind == BoundKind.UNBOUNDED_FOLLOWING
                        || (mode != Mode.ROWS && end.kind == BoundKind.CURRENT_ROW));
    }

    WindowFrame mapOffsets(UnaryOperator<Expression> mapper) {
        return new WindowFrame(mode, start.mapOffset(mapper), end.mapOffset(mapper), exclusion);
    }
}
