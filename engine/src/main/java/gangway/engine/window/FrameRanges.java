package gangway.engine.window;

import gangway.expression.EvaluationContext;
import gangway.plan.node.SortKey;
import gangway.plan.node.WindowFrame;
import java.util.List;

/**
 * The frames of the current batch, and that of one of its rows as three ascending ranges, any of which may be empty: the rows before the exclusion, the
 * current row if {@code EXCLUDE TIES} keeps it, and the rows after the exclusion.
 */
final class FrameRanges {
    static final int RANGE_COUNT = 3;

    private final RowCursor cursor;
    private final FrameBound startBound;
    private final FrameBound endBound;
    private final WindowFrame.Exclusion exclusion;
    private final int[] starts = new int[RANGE_COUNT];
    private final int[] ends = new int[RANGE_COUNT];

    private int[] batchStarts = {};
    private int[] batchEnds = {};

    FrameRanges(WindowFrame frame, List<SortKey> orderBy, RowCursor cursor, EvaluationContext context) {
        this.cursor = cursor;
        startBound = new FrameBound(frame, false, orderBy, cursor, context);
        endBound = new FrameBound(frame, true, orderBy, cursor, context);
        exclusion = frame.exclusion();
    }

    boolean hasExclusion() {
        return exclusion != WindowFrame.Exclusion.NO_OTHERS;
    }

    /** Follows the cursor. Call it for every batch. */
    void moveToBatch() {
        batchStarts = startBound.findPositions();
        batchEnds = endBound.findPositions();
    }

    /** Returns the first position of each row's frame, without regard to the exclusion. */
    int[] getBatchStarts() {
        return batchStarts;
    }

    /** Returns the position after each row's frame. That of an empty frame may precede its start. */
    int[] getBatchEnds() {
        return batchEnds;
    }

    /** Moves to the frame of the row at {@code index} of the batch. */
    void moveToRow(int index) {
        int start = batchStarts[index];
        int end = batchEnds[index];
        if (!hasExclusion()) {
            setRange(0, start, end);
            return;
        }
        int position = cursor.position + index;
        boolean excludesPeers = exclusion != WindowFrame.Exclusion.CURRENT_ROW;
        setRange(0, start, Math.min(end, excludesPeers ? cursor.peers.getStarts()[index] : position));
        if (exclusion == WindowFrame.Exclusion.TIES) {
            setRange(1, Math.max(start, position), Math.min(end, position + 1));
        }
        setRange(2, Math.max(start, excludesPeers ? cursor.peers.getEnds()[index] : position + 1), end);
    }

    int getStart(int rangeIndex) {
        return starts[rangeIndex];
    }

    int getEnd(int rangeIndex) {
        return ends[rangeIndex];
    }

    int getRowCount() {
        return ends[0] - starts[0] + ends[1] - starts[1] + ends[2] - starts[2];
    }

    /** Returns the position of the frame's row at the 0-based {@code index}, or -1 if there is none. */
    int findRow(long index) {
        long remaining = index;
        for (int rangeIndex = 0; rangeIndex < RANGE_COUNT && remaining >= 0; rangeIndex++) {
            int length = ends[rangeIndex] - starts[rangeIndex];
            if (remaining < length) {
                return starts[rangeIndex] + (int) remaining;
            }
            remaining -= length;
        }
        return -1;
    }

    private void setRange(int rangeIndex, int start, int end) {
        starts[rangeIndex] = start;
        ends[rangeIndex] = Math.max(start, end);
    }
}
