package gangway.engine.window;

import gangway.columnar.DataType;
import gangway.expression.EvaluationContext;
import gangway.plan.node.SortKey;
import gangway.plan.node.WindowFrame;
import java.util.List;

/**
 * The frame of the current row as three ascending ranges, any of which may be empty: the rows before the exclusion, the
 * current row if {@code EXCLUDE TIES} keeps it, and the rows after the exclusion.
 */
final class Frame {
    static final int RANGE_COUNT = 3;

    private final FrameBound startBound;
    private final FrameBound endBound;
    private final WindowFrame.Exclusion exclusion;
    private final int[] starts = new int[RANGE_COUNT];
    private final int[] ends = new int[RANGE_COUNT];

    Frame(WindowFrame frame, List<SortKey> orderBy, List<DataType> types, EvaluationContext context) {
        startBound = new FrameBound(frame, false, orderBy, types, context);
        endBound = new FrameBound(frame, true, orderBy, types, context);
        exclusion = frame.exclusion();
    }

    /** Moves to the frame of {@code row}, and returns whether it may differ from that of the previous row. */
    boolean moveToRow(RowCursor row) {
        int start = startBound.findPosition(row);
        int end = endBound.findPosition(row);
        if (exclusion == WindowFrame.Exclusion.NO_OTHERS) {
            boolean isChanged = starts[0] != start || ends[0] != end;
            setRange(0, start, end);
            return isChanged;
        }
        boolean excludesPeers = exclusion != WindowFrame.Exclusion.CURRENT_ROW;
        setRange(0, start, Math.min(end, excludesPeers ? row.peerStart : row.position));
        if (exclusion == WindowFrame.Exclusion.TIES) {
            setRange(1, Math.max(start, row.position), Math.min(end, row.position + 1));
        }
        setRange(2, Math.max(start, excludesPeers ? row.peerEnd : row.position + 1), end);
        return true;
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
