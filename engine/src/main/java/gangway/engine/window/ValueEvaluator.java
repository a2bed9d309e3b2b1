package gangway.engine.window;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Buffers;
import gangway.columnar.ConstantVectors;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.columnar.simd.FlagLoops;
import gangway.engine.vector.Selections;
import gangway.expression.WindowFunction;
import gangway.plan.node.WindowCall;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Computes the functions that copy a value from another row: it finds that row for a whole batch, and then gathers. */
final class ValueEvaluator implements WindowEvaluator {
    private static final int NO_ROW = -1;

    private final WindowCall.Builtin call;
    private final RowCursor cursor;
    private final FrameRanges frame;
    private final Gatherer[] gatherers;
    private final VectorBuilder candidates;
    private final Gatherer resultGatherer;
    private final @Nullable NonNullRows nonNullRows;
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
        candidates = new VectorBuilder(call.resultType());
        nonNullRows = call.function().ignoresNulls()
                ? new NonNullRows(cursor.rows.pages(), call.argumentColumns().getFirst())
                : null;
        resultGatherer = new Gatherer(call.resultType());
    }

    @Override
    public Vector evaluateBatch() {
        int count = cursor.count;
        positions = Buffers.ensureCapacity(positions, count);
        isMissing = Buffers.ensureCapacity(isMissing, count);
        switch (call.function()) {
            case LAG -> findShiftedRows(-1);
            case LEAD -> findShiftedRows(1);
            case LAG_IGNORE_NULLS -> findShiftedValues(-1, requireNonNull(nonNullRows));
            case LEAD_IGNORE_NULLS -> findShiftedValues(1, requireNonNull(nonNullRows));
            default -> findFrameRows();
        }
        FlagLoops.flagEqual(positions, count, NO_ROW, isMissing);
        FlagLoops.replaceFlagged(positions, isMissing, count, cursor.position, positions);
        Vector values = gatherArgument(0, positions);
        if (gatherers.length > 2) {
            // A NULL offset gives NULL, and not the default.
            boolean[] nullOffsets = gatherCurrentArgument(1).nulls();
            values = replaceMissing(values, gatherCurrentArgument(2), count);
            if (nullOffsets == null) {
                return values;
            }
            System.arraycopy(nullOffsets, 0, isMissing, 0, count);
        }
        boolean[] nulls = values.nulls();
        for (int index = 0; nulls != null && index < count; index++) {
            isMissing[index] |= nulls[index];
        }
        return values.withNulls(isMissing);
    }

    private Vector replaceMissing(Vector values, Vector defaults, int count) {
        candidates.clear();
        candidates.appendRange(values, 0, count);
        candidates.appendRange(defaults, 0, count);
        for (int index = 0; index < count; index++) {
            positions[index] = index + (count & ~(int) Selections.getValueMask(isMissing[index]));
        }
        return resultGatherer.gather(candidates.build(), positions, count);
    }

    private void findShiftedRows(int direction) {
        int[] starts = cursor.partitions.getStarts();
        if (gatherers.length == 1 && direction < 0) {
            findPreviousRows(starts, cursor.position - 1, cursor.count, positions);
            return;
        }
        LongVector offsets = gatherers.length > 1 ? (LongVector) gatherCurrentArgument(1) : ConstantVectors.ONES;
        long[] distances = offsets.values();
        int[] ends = cursor.partitions.getEnds();
        int[] targets = positions;
        for (int index = 0, first = cursor.position, count = cursor.count; index < count; index++) {
            long position = direction * distances[index] + first + index;
            long outsideMask = ((position - starts[index]) | (ends[index] - 1L - position)) >> 63;
            targets[index] = (int) (position | outsideMask);
        }
        boolean[] nulls = offsets.nulls();
        if (nulls != null) {
            FlagLoops.replaceFlagged(targets, nulls, cursor.count, NO_ROW, targets);
        }
    }

    private void findShiftedValues(int direction, NonNullRows rows) {
        LongVector offsets = gatherers.length > 1 ? (LongVector) gatherCurrentArgument(1) : ConstantVectors.ONES;
        for (int index = 0; index < cursor.count; index++) {
            int position = cursor.position + index;
            int start = cursor.partitions.getStarts()[index];
            long distance = direction * offsets.values()[index];
            if (offsets.isNull(index)) {
                positions[index] = NO_ROW;
            } else if (distance > 0) {
                positions[index] = rows.findRow(position + 1, cursor.partitions.getEnds()[index], distance - 1);
            } else {
                positions[index] = distance == 0
                        ? position
                        : rows.findRow(start, position, rows.countRows(start, position) + distance);
            }
        }
    }

    /** The JIT vectorizes this loop, which it would not if it computed with the loop's index. */
    private static void findPreviousRows(int[] starts, int firstPosition, int count, int[] positions) {
        int[] indexes = Selections.getIdentity();
        for (int index = 0; index < count; index++) {
            int position = firstPosition + indexes[index];
            positions[index] = position | ((position - starts[index]) >> 31);
        }
    }

    private void findFrameRows() {
        frame.moveToBatch();
        if (gatherers.length == 1 && !frame.hasExclusion() && nonNullRows == null) {
            int[] starts = frame.getBatchStarts();
            int[] ends = frame.getBatchEnds();
            int[] targets = positions;
            int lastMask = call.function() == WindowFunction.LAST_VALUE ? -1 : 0;
            for (int index = 0, count = cursor.count; index < count; index++) {
                int lastOffset = ends[index] - 1 - starts[index];
                targets[index] = (starts[index] + (lastOffset & lastMask)) | (lastOffset >> 31);
            }
            return;
        }
        LongVector ordinals = gatherers.length > 1 ? (LongVector) gatherCurrentArgument(1) : ConstantVectors.ONES;
        for (int index = 0; index < cursor.count; index++) {
            frame.moveToRow(index);
            if (ordinals.isNull(index)) {
                positions[index] = NO_ROW;
            } else if (ordinals.values()[index] <= 0) {
                throw new SqlException(
                        SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE, "argument of nth_value must be greater than zero");
            } else if (nonNullRows != null) {
                positions[index] = findFrameValue(nonNullRows, ordinals.values()[index] - 1);
            } else {
                positions[index] = frame.findRow(
                        (call.function() == WindowFunction.LAST_VALUE ? frame.getRowCount() : ordinals.values()[index])
                                - 1);
            }
        }
    }

    /** Returns the position of the frame's non-null value at the 0-based {@code valueIndex}, which counts from the end for {@code last_value}. */
    private int findFrameValue(NonNullRows rows, long valueIndex) {
        boolean isReversed = call.function() == WindowFunction.LAST_VALUE_IGNORE_NULLS;
        long remaining = valueIndex;
        for (int step = 0; step < FrameRanges.RANGE_COUNT; step++) {
            int rangeIndex = isReversed ? FrameRanges.RANGE_COUNT - 1 - step : step;
            int valueCount = rows.countRows(frame.getStart(rangeIndex), frame.getEnd(rangeIndex));
            if (remaining < valueCount) {
                return rows.findRow(
                        frame.getStart(rangeIndex),
                        frame.getEnd(rangeIndex),
                        isReversed ? valueCount - 1 - remaining : remaining);
            }
            remaining -= valueCount;
        }
        return NO_ROW;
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
