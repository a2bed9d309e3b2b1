package gangway.engine.window;

import gangway.columnar.Buffers;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.columnar.simd.FlagLoops;
import gangway.columnar.ConstantVectors;
import gangway.expression.WindowFunction;
import gangway.plan.node.WindowCall;
import java.util.Arrays;

/** Computes the functions that copy a value from another row: it finds that row for a whole batch, and then gathers. */
final class ValueEvaluator implements WindowEvaluator {
    private static final int NO_ROW = -1;

    private final WindowCall.Builtin call;
    private final RowCursor cursor;
    private final FrameRanges frame;
    private final Gatherer[] gatherers;
    private final VectorBuilder results;
    private int[] positions = {};
    private int[] currentPositions = {};
    private boolean[] isMissing = {};

    ValueEvaluator(WindowCall.Builtin call, RowCursor cursor, FrameRanges frame) {
        this.call = call;
        this.cursor = cursor;
        this.frame = frame;
        gatherers = new Gatherer[call.argumentColumns().size()];
        Arrays.setAll(
                gatherers,
                index -> new Gatherer(cursor.rows
                        .pages()
                        .getTypes()
                        .get(call.argumentColumns().get(index))));
        results = new VectorBuilder(call.resultType());
    }

    @Override
    public Vector evaluateBatch() {
        int count = cursor.count;
        positions = Buffers.ensureCapacity(positions, count);
        isMissing = Buffers.ensureCapacity(isMissing, count);
        switch (call.function()) {
            case LAG -> findShiftedRows(-1);
            case LEAD -> findShiftedRows(1);
            default -> findFrameRows();
        }
        FlagLoops.flagEqual(positions, count, NO_ROW, isMissing);
        FlagLoops.replaceFlagged(positions, isMissing, count, cursor.position, positions);
        Vector values = gatherArgument(0, positions);
        if (gatherers.length > 2) {
            Vector defaults = gatherCurrentArgument(2);
            results.clear();
            for (int index = 0; index < count; index++) {
                results.appendRow(isMissing[index] ? defaults : values, index);
            }
            return results.build();
        }
        boolean[] nulls = values.nulls();
        for (int index = 0; nulls != null && index < count; index++) {
            isMissing[index] |= nulls[index];
        }
        return values.withNulls(isMissing);
    }

    private void findShiftedRows(int direction) {
        LongVector offsets = gatherers.length > 1 ? (LongVector) gatherCurrentArgument(1) : ConstantVectors.ONES;
        long[] distances = offsets.values();
        int[] starts = cursor.partitions.getStarts();
        int[] ends = cursor.partitions.getEnds();
        for (int index = 0; index < cursor.count; index++) {
            long position = direction * distances[index] + cursor.position + index;
            long outsideMask = ((position - starts[index]) | (ends[index] - 1L - position)) >> 63;
            positions[index] = offsets.isNull(index) ? NO_ROW : (int) (position | outsideMask);
        }
    }

    private void findFrameRows() {
        frame.moveToBatch();
        LongVector ordinals = gatherers.length > 1 ? (LongVector) gatherCurrentArgument(1) : ConstantVectors.ONES;
        for (int index = 0; index < cursor.count; index++) {
            frame.moveToRow(index);
            if (ordinals.isNull(index)) {
                positions[index] = NO_ROW;
            } else if (ordinals.values()[index] <= 0) {
                throw new SqlException(
                        SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE, "argument of nth_value must be greater than zero");
            } else {
                positions[index] = frame.findRow(
                        (call.function() == WindowFunction.LAST_VALUE ? frame.getRowCount() : ordinals.values()[index])
                                - 1);
            }
        }
    }

    private Vector gatherCurrentArgument(int argumentIndex) {
        currentPositions = Buffers.ensureCapacity(currentPositions, cursor.count);
        for (int index = 0; index < cursor.count; index++) {
            currentPositions[index] = cursor.position + index;
        }
        return gatherArgument(argumentIndex, currentPositions);
    }

    private Vector gatherArgument(int argumentIndex, int[] rowPositions) {
        return cursor.rows
                .pages()
                .gatherValues(
                        call.argumentColumns().get(argumentIndex),
                        rowPositions,
                        cursor.count,
                        gatherers[argumentIndex]);
    }
}
