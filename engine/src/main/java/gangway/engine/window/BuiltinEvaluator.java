package gangway.engine.window;

import com.google.common.primitives.Ints;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.WindowFunction;
import gangway.plan.node.WindowCall;
import org.jspecify.annotations.Nullable;

/** Computes the ranking functions, and the functions that copy a value from another row. */
final class BuiltinEvaluator implements WindowEvaluator {
    private final WindowFunction function;
    private final int[] argumentColumns;
    private final PagedRows pages;
    private final RowCursor row;
    private final Frame frame;
    private final VectorBuilder results;
    private @Nullable Long bucketCount;

    BuiltinEvaluator(WindowCall.Builtin call, WindowRows rows, Frame frame) {
        function = call.function();
        argumentColumns = Ints.toArray(call.argumentColumns());
        pages = rows.pages();
        row = new RowCursor(rows);
        this.frame = frame;
        results = new VectorBuilder(call.resultType());
    }

    @Override
    public Vector evaluateRows(int count) {
        results.clear();
        for (int index = 0; index < count; index++) {
            row.advanceRow();
            appendResult();
        }
        return results.build();
    }

    private void appendResult() {
        int partitionSize = row.partitionEnd - row.partitionStart;
        int precedingCount = row.peerStart - row.partitionStart;
        switch (function) {
            case ROW_NUMBER -> results.appendLong(row.position - row.partitionStart + 1L);
            case RANK -> results.appendLong(precedingCount + 1L);
            case DENSE_RANK -> results.appendLong(row.peerGroupIndex + 1L);
            case PERCENT_RANK -> results.appendDouble((double) precedingCount / Math.max(1, partitionSize - 1));
            case CUME_DIST -> results.appendDouble((double) (row.peerEnd - row.partitionStart) / partitionSize);
            case NTILE -> appendBucket(partitionSize);
            case LAG -> appendShiftedValue(-1);
            case LEAD -> appendShiftedValue(1);
            case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> appendFrameValue();
        }
    }

    private void appendBucket(long partitionSize) {
        if (row.position == row.partitionStart) {
            bucketCount = getPositiveArgument(0, SqlState.INVALID_ARGUMENT_FOR_NTILE, "ntile");
        }
        if (bucketCount == null) {
            results.appendNull();
            return;
        }
        // The first buckets take one extra row each.
        int rowIndex = row.position - row.partitionStart;
        long smallSize = partitionSize / bucketCount;
        long largeCount = partitionSize % bucketCount;
        results.appendLong(1
                + (rowIndex < largeCount * (smallSize + 1)
                        ? rowIndex / (smallSize + 1)
                        : (rowIndex - largeCount) / smallSize));
    }

    private void appendShiftedValue(int direction) {
        Long offset =
                argumentColumns.length > 1 ? (Long) pages.getValue(argumentColumns[1], row.position) : Long.valueOf(1);
        if (offset == null) {
            results.appendNull();
            return;
        }
        long position = row.position + direction * offset;
        if (position >= row.partitionStart && position < row.partitionEnd) {
            pages.copyValue(argumentColumns[0], (int) position, results);
        } else if (argumentColumns.length > 2) {
            pages.copyValue(argumentColumns[2], row.position, results);
        } else {
            results.appendNull();
        }
    }

    private void appendFrameValue() {
        frame.moveToRow(row);
        int position;
        if (function == WindowFunction.NTH_VALUE) {
            Long ordinal = getPositiveArgument(1, SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE, "nth_value");
            position = ordinal == null ? -1 : frame.findRow(ordinal - 1);
        } else {
            position = frame.findRow(function == WindowFunction.FIRST_VALUE ? 0 : frame.getRowCount() - 1);
        }
        if (position < 0) {
            results.appendNull();
        } else {
            pages.copyValue(argumentColumns[0], position, results);
        }
    }

    private @Nullable Long getPositiveArgument(int argumentIndex, SqlState errorState, String functionName) {
        Long value = (Long) pages.getValue(argumentColumns[argumentIndex], row.position);
        if (value != null && value <= 0) {
            throw new SqlException(errorState, "argument of %s must be greater than zero".formatted(functionName));
        }
        return value;
    }
}
