package gangway.engine.holistic;

import gangway.columnar.ConstantVectors;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.engine.accumulator.GroupedRowConsumer;
import gangway.engine.vector.Columns;
import java.util.Arrays;
import java.util.List;

/** Stores a value once for each of its groups. The other sets store it once for all, so that one group's 1.00 replaces another's 1. */
final class ValuesByGroup implements GroupedValues {
    private final CountedValues entries;

    ValuesByGroup(List<DataType> types) {
        entries = new CountedValues(types);
    }

    @Override
    public void addValues(int[] groups, Vector[] columns, int rowCount) {
        entries.addValues(groups, Columns.concatenateColumns(columns, ConstantVectors.ONES), rowCount);
    }

    @Override
    public long getEntryCount() {
        return entries.getEntryCount();
    }

    @Override
    public void readEntries(boolean needsValues, GroupedRowConsumer consumer) {
        entries.readEntries(
                needsValues,
                (groups, columns, count) ->
                        consumer.addValues(groups, Arrays.copyOf(columns, columns.length - 1), count));
    }

    @Override
    public long getRetainedBytes() {
        return entries.getRetainedBytes();
    }
}
