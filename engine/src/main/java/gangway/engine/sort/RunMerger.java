package gangway.engine.sort;

import com.google.common.math.IntMath;
import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.DataType;
import gangway.engine.context.BatchReader;
import gangway.engine.vector.Selections;
import gangway.plan.node.SortKey;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges sorted streams into one. Ties go to the earlier stream. */
final class RunMerger implements BatchReader {
    private static final int MAX_OUTPUT_BYTES = 1 << 20;

    private static final class Cursor {
        final BatchReader run;
        final int runIndex;
        Batch batch;
        int rowIndex;

        Cursor(BatchReader run, int runIndex, Batch batch) {
            this.run = run;
            this.runIndex = runIndex;
            this.batch = batch;
        }

        /** Moves to the next row, and returns false at the end of the run. */
        boolean advanceRow() {
            if (++rowIndex < batch.rowCount()) {
                return true;
            }
            Batch nextBatch = run.readBatch();
            if (nextBatch == null) {
                return false;
            }
            batch = nextBatch;
            rowIndex = 0;
            return true;
        }
    }

    private final List<DataType> types;
    private final PriorityQueue<Cursor> cursors;

    RunMerger(List<DataType> types, List<SortKey> keys, List<BatchReader> runs) {
        this.types = types;
        RowComparator comparator = new RowComparator(types, keys);
        cursors = new PriorityQueue<>((left, right) -> {
            int order = comparator.compareRows(left.batch, left.rowIndex, right.batch, right.rowIndex);
            return order != 0 ? order : Integer.compare(left.runIndex, right.runIndex);
        });
        for (BatchReader run : runs) {
            Batch batch = run.readBatch();
            if (batch != null) {
                cursors.add(new Cursor(run, cursors.size(), batch));
            }
        }
    }

    @Override
    public @Nullable Batch readBatch() {
        BatchBuilder output = new BatchBuilder(types);
        while (!cursors.isEmpty() && !isFull(output)) {
            Cursor cursor = cursors.remove();
            output.appendSelected(cursor.batch, Selections.getIdentity(), cursor.rowIndex, 1);
            if (cursor.advanceRow()) {
                cursors.add(cursor);
            }
        }
        return output.getRowCount() == 0 ? null : output.build();
    }

    private static boolean isFull(BatchBuilder output) {
        return IntMath.isPowerOfTwo(output.getRowCount())
                && (output.getRowCount() == Batch.MAX_ROW_COUNT || output.getRetainedBytes() >= MAX_OUTPUT_BYTES);
    }
}
