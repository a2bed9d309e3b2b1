package gangway.engine.window;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Buffers;
import gangway.columnar.LongVector;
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
    private final RowCursor cursor;
    private final WindowFrame.Mode mode;
    private final WindowFrame.BoundKind kind;
    private final boolean isEnd;
    private final List<SortKey> orderBy;
    /** For {@code ROWS} and {@code GROUPS}: the signed distance from the current row or group to the bound. */
    private final long distance;

    private final @Nullable RangeOffset rangeOffset;
    private int[] positions = {};
    private int position;
    private int currentPeerGroupIndex;
    private int peerGroupIndex;

    FrameBound(WindowFrame frame, boolean isEnd, List<SortKey> orderBy, RowCursor cursor, EvaluationContext context) {
        this.cursor = cursor;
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
                    cursor.rows.pages().getTypes().get(key.column()).kind(),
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

    /** Returns for each row of the batch the first position of its frame, or the first after it. Call it for every batch. */
    int[] findPositions() {
        if (kind == WindowFrame.BoundKind.UNBOUNDED_PRECEDING) {
            return cursor.partitions.getStarts();
        }
        if (kind == WindowFrame.BoundKind.UNBOUNDED_FOLLOWING) {
            return cursor.partitions.getEnds();
        }
        if (mode == WindowFrame.Mode.RANGE && rangeOffset == null) {
            return getPeerBounds();
        }
        positions = Buffers.ensureCapacity(positions, cursor.count);
        int[] starts = cursor.partitions.getStarts();
        int[] ends = cursor.partitions.getEnds();
        switch (mode) {
            case ROWS -> {
                for (int index = 0; index < cursor.count; index++) {
                    positions[index] =
                            (int) Math.max(starts[index], Math.min(distance + cursor.position + index, ends[index]));
                }
            }
            case GROUPS -> advanceByGroups(starts, ends);
            case RANGE -> advanceByValues(requireNonNull(rangeOffset), starts, ends);
        }
        return positions;
    }

    private int[] getPeerBounds() {
        return isEnd ? cursor.peers.getEnds() : cursor.peers.getStarts();
    }

    private void advanceByGroups(int[] starts, int[] ends) {
        int[] peerStarts = cursor.peers.getStarts();
        for (int index = 0; index < cursor.count; index++) {
            if (cursor.position + index == starts[index]) {
                position = starts[index];
                peerGroupIndex = 0;
                currentPeerGroupIndex = 0;
            } else if (cursor.position + index == peerStarts[index]) {
                currentPeerGroupIndex++;
            }
            for (; peerGroupIndex < currentPeerGroupIndex + distance && position < ends[index]; peerGroupIndex++) {
                position = cursor.rows.peerStarts().nextSetBit(position + 1);
            }
            positions[index] = position;
        }
    }

    private void advanceByValues(RangeOffset offset, int[] starts, int[] ends) {
        SortKey key = orderBy.getFirst();
        RowPages pages = cursor.rows.pages();
        LongVector integers =
                pages instanceof ResidentRows && pages.getColumn(key.column(), 0) instanceof LongVector keys
                        ? keys
                        : null;
        int[] peerStarts = cursor.peers.getStarts();
        for (int index = 0; index < cursor.count; index++) {
            int current = cursor.position + index;
            position = Math.max(position, starts[index]);
            if (integers != null && !integers.isNull(current) && offset.hasFixedDistance(integers.values()[current])) {
                advanceToInteger(integers, integers.values()[current] + offset.getFixedDistance(), key, ends[index]);
            } else if (current == peerStarts[index]) {
                Object currentKey = pages.getValue(key.column(), current);
                if (currentKey == null) {
                    position = getPeerBounds()[index];
                } else {
                    advanceByComparison(offset.createComparison(currentKey), key, ends[index]);
                }
            }
            positions[index] = position;
        }
    }

    private void advanceToInteger(LongVector keys, long bound, SortKey key, int partitionEnd) {
        while (position < partitionEnd
                && precedesBound(keys.isNull(position), Long.compare(keys.values()[position], bound), key)) {
            position++;
        }
    }

    private void advanceByComparison(ToIntFunction<Object> comparison, SortKey key, int partitionEnd) {
        while (position < partitionEnd) {
            Object value = cursor.rows.pages().getValue(key.column(), position);
            if (!precedesBound(value == null, value == null ? 0 : comparison.applyAsInt(value), key)) {
                return;
            }
            position = cursor.rows.peerStarts().nextSetBit(position + 1);
        }
    }

    private boolean precedesBound(boolean isNull, int ascendingOrder, SortKey key) {
        return isNull ? key.isNullsFirst() : (key.isDescending() ? -ascendingOrder : ascendingOrder) < (isEnd ? 1 : 0);
    }
}
