package gangway.engine.window;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.EvaluationContext;
import gangway.expression.evaluation.Evaluator;
import gangway.plan.node.SortKey;
import gangway.plan.node.WindowFrame;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Follows one end of a frame through the rows. It only moves forward, so all rows together take linear time. */
final class FrameBound {
    private final WindowFrame.Mode mode;
    private final WindowFrame.BoundKind kind;
    private final boolean isEnd;
    private final List<SortKey> orderBy;
    /** For {@code ROWS} and {@code GROUPS}: the signed distance from the current row or group to the bound. */
    private final long distance;

    private final @Nullable RangeOffset rangeOffset;
    private int position;
    private int peerGroupIndex;

    FrameBound(
            WindowFrame frame, boolean isEnd, List<SortKey> orderBy, List<DataType> types, EvaluationContext context) {
        WindowFrame.Bound bound = isEnd ? frame.end() : frame.start();
        mode = frame.mode();
        kind = bound.kind();
        this.isEnd = isEnd;
        this.orderBy = orderBy;
        int direction = kind == WindowFrame.BoundKind.PRECEDING ? -1 : 1;
        String name = isEnd ? "frame ending offset" : "frame starting offset";
        Object offset = bound.offset() == null ? (Object) 0L : Evaluator.evaluateConstant(bound.offset(), context);
        if (offset == null) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, name + " must not be null");
        }
        if (mode == WindowFrame.Mode.RANGE && bound.offset() != null) {
            SortKey key = orderBy.getFirst();
            rangeOffset = new RangeOffset(
                    types.get(key.column()).kind(),
                    offset,
                    key.isDescending() ? -direction : direction,
                    context.getSession());
            distance = 0;
        } else if ((Long) offset < 0) {
            throw new SqlException(SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, name + " must not be negative");
        } else {
            rangeOffset = null;
            distance = direction * Math.min((Long) offset, Integer.MAX_VALUE) + (isEnd ? 1 : 0);
        }
    }

    /** Returns the first position of the frame, or the first position after it. Call it for every row in order. */
    int findPosition(RowCursor row) {
        if (row.position == row.partitionStart) {
            position = row.position;
            peerGroupIndex = 0;
        }
        return switch (kind) {
            case UNBOUNDED_PRECEDING -> row.partitionStart;
            case UNBOUNDED_FOLLOWING -> row.partitionEnd;
            case PRECEDING, CURRENT_ROW, FOLLOWING ->
                switch (mode) {
                    case ROWS -> Math.clamp(row.position + distance, row.partitionStart, row.partitionEnd);
                    case GROUPS -> advanceByGroups(row);
                    case RANGE -> row.position == row.peerStart ? advanceByValue(row) : position;
                };
        };
    }

    private int advanceByGroups(RowCursor row) {
        for (; peerGroupIndex < row.peerGroupIndex + distance && position < row.partitionEnd; peerGroupIndex++) {
            position = row.rows.peerStarts().nextSetBit(position + 1);
        }
        return position;
    }

    private int advanceByValue(RowCursor row) {
        Object currentKey = rangeOffset == null ? null : getKey(row, row.position);
        if (rangeOffset == null || currentKey == null) {
            position = isEnd ? row.peerEnd : row.peerStart;
            return position;
        }
        SortKey sortKey = orderBy.getFirst();
        ToIntFunction<Object> comparison = rangeOffset.createComparison(currentKey);
        int nullOrder = sortKey.isNullsFirst() ? -1 : 1;
        int direction = sortKey.isDescending() ? -1 : 1;
        while (position < row.partitionEnd) {
            Object key = getKey(row, position);
            int order = key == null ? nullOrder : direction * comparison.applyAsInt(key);
            if (order > 0 || (order == 0 && !isEnd)) {
                break;
            }
            position = row.rows.peerStarts().nextSetBit(position + 1);
        }
        return position;
    }

    private @Nullable Object getKey(RowCursor row, int keyPosition) {
        return row.rows.pages().getValue(orderBy.getFirst().column(), keyPosition);
    }
}
