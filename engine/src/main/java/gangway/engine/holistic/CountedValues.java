package gangway.engine.holistic;

import com.google.common.primitives.Longs;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.accumulator.GroupedRowConsumer;
import gangway.engine.vector.Columns;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;

/** Counts the rows that have each value. The last column of its input and of its entries is a row count. */
final class CountedValues implements GroupedValues {
    private final GroupedKeyTable entries;
    private long[] rowCounts = {};

    CountedValues(List<DataType> valueTypes) {
        entries = new GroupedKeyTable(valueTypes);
    }

    @Override
    public void addValues(int[] groups, Vector[] columns, int rowCount) {
        int[] ids = entries.insertEntries(groups, Arrays.copyOf(columns, columns.length - 1), rowCount);
        rowCounts = Longs.ensureCapacity(rowCounts, entries.getEntryCount(), entries.getEntryCount());
        long[] addends = ((LongVector) columns[columns.length - 1]).values();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            rowCounts[ids[rowIndex]] += addends[rowIndex];
        }
    }

    @Override
    public long getEntryCount() {
        return entries.getEntryCount();
    }

    @Override
    public void readEntries(boolean needsValues, GroupedRowConsumer consumer) {
        LongBuffer remainingCounts = LongBuffer.wrap(rowCounts);
        long[] slice = new long[Math.min(entries.getEntryCount(), Batch.MAX_ROW_COUNT)];
        entries.readEntries((groups, values, count) -> {
            remainingCounts.get(slice, 0, count);
            consumer.addValues(groups, Columns.concatenateColumns(values, new LongVector(slice, null)), count);
        });
    }

    @Override
    public long getRetainedBytes() {
        return entries.getRetainedBytes() + (long) Long.BYTES * rowCounts.length;
    }
}
