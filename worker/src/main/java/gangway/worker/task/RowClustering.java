package gangway.worker.task;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.engine.sort.BatchSorter;
import gangway.expression.value.DateTimeField;
import gangway.expression.value.DateTimes;
import gangway.expression.value.FieldTruncation;
import gangway.plan.catalog.ClusterKey;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.SortKey;
import gangway.storage.RowOrder;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Orders the rows of each row group by the table's {@code CLUSTER BY}. */
record RowClustering(TableDefinition table, Runnable checkpoint) implements RowOrder {
    private record Column(DataType type, Vector values) {}

    @Override
    public int @Nullable [] orderRows(Batch rows) {
        if (table.clusterKeys().isEmpty()) {
            return null;
        }
        int[] order = IntStream.range(0, rows.rowCount()).toArray();
        sortRows(table.clusterKeys().stream().map(key -> evaluateKey(key, rows)).toList(), order);
        return order;
    }

    /** Sorts the row indexes in {@code order}, and keeps the order of ties. */
    private void sortRows(List<Column> keys, int[] order) {
        BatchSorter.sortRows(
                Lists.transform(keys, Column::type),
                IntStream.range(0, keys.size())
                        .mapToObj(index -> new SortKey(index, false, false))
                        .toList(),
                new Batch(order.length, keys.stream().map(Column::values).toArray(Vector[]::new)),
                order,
                order.length,
                checkpoint);
    }

    private Column getColumn(Batch rows, int columnIndex) {
        return new Column(table.columns().get(columnIndex).type(), rows.getColumn(columnIndex));
    }

    /** Returns values that sort as the key does. */
    private Column evaluateKey(ClusterKey key, Batch rows) {
        Column column = getColumn(rows, table.getColumnIndex(key.columnId()));
        if (key.truncationUnit() == null) {
            return column;
        }
        DateTimeField unit = DateTimeField.parseName(key.truncationUnit(), TypeKind.TIMESTAMP);
        LongVector times = (LongVector) column.values();
        long[] periods = new long[rows.rowCount()];
        for (int rowIndex = 0; rowIndex < periods.length; rowIndex++) {
            long time = times.values()[rowIndex];
            periods[rowIndex] = times.isNull(rowIndex) || DateTimes.isInfinite(time)
                    ? time
                    : findPeriod(unit, time, column.type().kind() == TypeKind.DATE);
        }
        return new Column(DataType.BIGINT, new LongVector(periods, times.nulls()));
    }

    private static long findPeriod(DateTimeField unit, long time, boolean isDate) {
        if (unit.getTimeUnitMicros() == 0) {
            return FieldTruncation.truncateDate(unit, isDate ? time : DateTimes.getDate(time));
        }
        return isDate ? time : Math.floorDiv(time, unit.getTimeUnitMicros());
    }
}
