package gangway.engine.sort;

import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.DataType;
import gangway.engine.context.BatchReader;
import gangway.plan.node.SortKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted streams into one. Ties go to the earlier stream.
 *
 * <p>It works in rounds. Of the streams' current batches, the one that ends first bounds the rows that no unread row can
 * precede. Those rows are copied column by column and radix-sorted, which is cheaper than a heap operation per row.
 */
final class RunMerger implements BatchReader {
    private static final class Cursor {
        final BatchReader run;
        Batch batch = new Batch(0);
        int rowIndex;

        Cursor(BatchReader run) {
            this.run = run;
        }

        /** Replaces an exhausted batch, and returns false at the end of the run. */
        boolean refillBatch() {
            if (rowIndex < batch.rowCount()) {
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
    private final List<SortKey> keys;
    private final RowComparator comparator;
    private final Runnable checkpoint;
    private final BatchBuilder rows;
    private final List<Cursor> cursors = new ArrayList<>();
    private BatchReader round = () -> null;

    RunMerger(List<DataType> types, List<SortKey> keys, List<BatchReader> runs, Runnable checkpoint) {
        this.types = types;
        this.keys = keys;
        this.checkpoint = checkpoint;
        rows = new BatchBuilder(types);
        comparator = new RowComparator(types, keys);
        runs.forEach(run -> cursors.add(new Cursor(run)));
    }

    @Override
    public @Nullable Batch readBatch() {
        Batch batch = round.readBatch();
        if (batch != null) {
            return batch;
        }
        cursors.removeIf(cursor -> !cursor.refillBatch());
        if (cursors.isEmpty()) {
            return null;
        }
        round = BatchSorter.readSorted(types, keys, takeBoundedRows(), checkpoint);
        return round.readBatch();
    }

    private Batch takeBoundedRows() {
        Cursor bound = cursors.getFirst();
        for (Cursor cursor : cursors) {
            if (compareWithBound(cursor.batch, cursor.batch.rowCount() - 1, bound) < 0) {
                bound = cursor;
            }
        }
        rows.clear();
        boolean takesTies = true;
        for (Cursor cursor : cursors) {
            int endRow = findEndRow(cursor, bound, takesTies);
            rows.appendRange(cursor.batch, cursor.rowIndex, endRow - cursor.rowIndex);
            cursor.rowIndex = endRow;
            takesTies &= !cursor.equals(bound);
        }
        return rows.build();
    }

    private int findEndRow(Cursor cursor, Cursor bound, boolean takesTies) {
        int low = cursor.rowIndex;
        int high = low;
        // A round takes few rows from most cursors, so the search starts with growing steps.
        for (int step = 8;
                high < cursor.batch.rowCount() && isBounded(cursor.batch, high, bound, takesTies);
                step *= 4) {
            low = high + 1;
            high = Math.min(low + step, cursor.batch.rowCount());
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (isBounded(cursor.batch, middle, bound, takesTies)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean isBounded(Batch batch, int rowIndex, Cursor bound, boolean takesTies) {
        int order = compareWithBound(batch, rowIndex, bound);
        return order < 0 || (order == 0 && takesTies);
    }

    private int compareWithBound(Batch batch, int rowIndex, Cursor bound) {
        return comparator.compareRows(batch, rowIndex, bound.batch, bound.batch.rowCount() - 1);
    }
}
