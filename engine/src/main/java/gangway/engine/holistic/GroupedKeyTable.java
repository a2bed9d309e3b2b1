package gangway.engine.holistic;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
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

/** Numbers the distinct pairs of a group and a value from 0. Not thread-safe. */
final class GroupedKeyTable {
    private final KeyTable table;
    private long[] wideGroups = {};
    private int[] ids = {};

    GroupedKeyTable(List<DataType> valueTypes) {
        table = new KeyTable(Columns.concatenateTypes(valueTypes, List.of(DataType.INTEGER)));
    }

    /** Returns the id of each row's entry, in a reused array. */
    @CanIgnoreReturnValue
    int[] insertEntries(int[] groups, Vector[] values, int rowCount) {
        wideGroups = Buffers.ensureCapacity(wideGroups, rowCount);
        ids = Buffers.ensureCapacity(ids, rowCount);
        Codes.widenCodes(groups, 0, rowCount, wideGroups);
        table.insertKeys(Columns.concatenateColumns(values, new LongVector(wideGroups, null)), rowCount, ids);
        return ids;
    }

    int getEntryCount() {
        return table.getKeyCount();
    }

    /** Passes the entries to {@code consumer} in the order of their ids. */
    void readEntries(GroupedRowConsumer consumer) {
        for (int startId = 0; startId < getEntryCount(); startId += Batch.MAX_ROW_COUNT) {
            int count = Math.min(Batch.MAX_ROW_COUNT, getEntryCount() - startId);
            Vector[] keys = table.getKeys(startId, count);
            ids = Buffers.ensureCapacity(ids, count);
            Codes.narrowCodes(((LongVector) keys[keys.length - 1]).values(), count, ids);
            consumer.addValues(ids, Arrays.copyOf(keys, keys.length - 1), count);
        }
    }

    long getRetainedBytes() {
        return table.getRetainedBytes();
    }
}
