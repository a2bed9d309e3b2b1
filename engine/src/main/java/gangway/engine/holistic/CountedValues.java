package gangway.engine.holistic;

import com.google.common.primitives.Longs;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.Codes;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.accumulator.GroupedRowConsumer;
import gangway.engine.key.KeyTable;
import gangway.engine.vector.Columns;
import java.util.Arrays;
import java.util.List;

/** Counts the rows that have each value. The last column of its input and of its entries is a row count. */
final class CountedValues implements GroupedValues {
    /** Its keys have the group in place of the row count. */
    private final KeyTable entries;

    private long[] rowCounts = {};
    private long[] longs = {};
    private int[] ints = {};

    CountedValues(List<DataType> valueTypes) {
        entries = new KeyTable(Columns.concatenateTypes(valueTypes, List.of(DataType.INTEGER)));
    }

    @Override
    public void addValues(int[] groups, Vector[] columns, int rowCount) {
        growBuffers(rowCount);
        Codes.widenCodes(groups, 0, rowCount, longs);
        Vector[] keys = columns.clone();
        keys[keys.length - 1] = new LongVector(longs, null);
        entries.insertKeys(keys, rowCount, ints);
        rowCounts = Longs.ensureCapacity(rowCounts, entries.getKeyCount(), entries.getKeyCount());
        long[] addends = ((LongVector) columns[columns.length - 1]).values();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            rowCounts[ints[rowIndex]] += addends[rowIndex];
        }
    }

    @Override
    public long getEntryCount() {
        return entries.getKeyCount();
    }

    long countRows() {
        return Arrays.stream(rowCounts).sum();
    }

    @Override
    public void readEntries(boolean needsValues, GroupedRowConsumer consumer) {
        for (int startId = 0; startId < entries.getKeyCount(); startId += Batch.MAX_ROW_COUNT) {
            int count = Math.min(Batch.MAX_ROW_COUNT, entries.getKeyCount() - startId);
            growBuffers(count);
            Vector[] columns = entries.getKeys(startId, count);
            Codes.narrowCodes(((LongVector) columns[columns.length - 1]).values(), count, ints);
            System.arraycopy(rowCounts, startId, longs, 0, count);
            columns[columns.length - 1] = new LongVector(longs, null);
            consumer.addValues(ints, columns, count);
        }
    }

    @Override
    public long getRetainedBytes() {
        return entries.getRetainedBytes() + (long) Long.BYTES * rowCounts.length;
    }

    private void growBuffers(int rowCount) {
        longs = Buffers.ensureCapacity(longs, rowCount);
        ints = Buffers.ensureCapacity(ints, rowCount);
    }
}
