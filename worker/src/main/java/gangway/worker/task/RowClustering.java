package gangway.worker.task;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.engine.sort.BatchSorter;
import gangway.engine.sort.SortBuffers;
import gangway.engine.vector.Columns;
import gangway.expression.value.DateTimeField;
import gangway.expression.value.DateTimes;
import gangway.expression.value.FieldTruncation;
import gangway.plan.catalog.ClusterKey;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.SortKey;
import gangway.storage.RowOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the rows of each row group by the table's {@code CLUSTER BY}. Without one, it cuts the group into runs of
 * consecutive times and sorts each run by the distribution key, so that filters on either read few rows.
 */
record RowClustering(TableDefinition table, SortBuffers buffers, Runnable checkpoint) implements RowOrder {
    private static final int RUN_COUNT = 8;
    /** The earliest rows, one in this many, form a run of their own, so that late arrivals widen only its time range. */
    private static final int EARLY_RUN_DIVISOR = 32;

    private static final int MIN_SORTED_ROW_COUNT = 1024;
    private static final int SAMPLE_SIZE = 48;
    private static final double MIN_ORDERED_CORRELATION = 0.9;
    /** A later column must exceed the correlation of an earlier one by this much, so that all groups choose alike. */
    private static final double CORRELATION_MARGIN = 0.3;

    private record Column(DataType type, Vector values) {}

    @Override
    public int @Nullable [] orderRows(Batch rows) {
        List<Column> keys = Lists.transform(table.getDistributionColumnIndexes(), index -> getColumn(rows, index));
        if (table.clusterKeys().isEmpty() && (keys.isEmpty() || rows.rowCount() < MIN_SORTED_ROW_COUNT)) {
            return null;
        }
        int[] order = Columns.createRange(0, rows.rowCount());
        if (!table.clusterKeys().isEmpty()) {
            sortRows(
                    table.clusterKeys().stream()
                            .map(key -> evaluateKey(key, rows))
                            .toList(),
                    order);
        } else if (measureCorrelation(keys.getFirst(), rows.rowCount()) >= MIN_ORDERED_CORRELATION) {
            sortRows(keys, order);
        } else {
            Column times = findTimeColumn(rows);
            if (times != null) {
                sortRows(List.of(times), order);
            }
            sortRuns(keys, order);
        }
        return order;
    }

    @Override
    public boolean isKeyColumn(int columnIndex) {
        return table.getDistributionColumnIndexes().contains(columnIndex)
                || Iterables.any(
                        table.listEnforcedKeys(),
                        key -> Iterables.any(key.columnIds(), id -> table.getColumnIndex(id) == columnIndex))
                || table.clusterKeys().stream()
                        .anyMatch(key ->
                                key.truncationUnit() == null && table.getColumnIndex(key.columnId()) == columnIndex);
    }

    private void sortRuns(List<Column> keys, int[] order) {
        for (int start = 0, end; start < order.length; start = end) {
            int blockCount = Math.ceilDiv(order.length, BLOCK_ROW_COUNT * (start == 0 ? EARLY_RUN_DIVISOR : RUN_COUNT));
            end = Math.min(order.length, start + blockCount * BLOCK_ROW_COUNT);
            int[] run = Arrays.copyOfRange(order, start, end);
            sortRows(keys, run);
            System.arraycopy(run, 0, order, start, run.length);
        }
    }

    /** Returns the date or timestamp column that best follows the arrival order, or null if the table has none. */
    private @Nullable Column findTimeColumn(Batch rows) {
        Column best = null;
        double bestCorrelation = Double.NEGATIVE_INFINITY;
        for (int columnIndex = 0; columnIndex < table.columns().size(); columnIndex++) {
            Column column = getColumn(rows, columnIndex);
            if (column.type().kind().hasDate()) {
                double correlation = Math.abs(measureCorrelation(column, rows.rowCount()));
                if (correlation > bestCorrelation + CORRELATION_MARGIN) {
                    best = column;
                    bestCorrelation = correlation;
                }
            }
        }
        return best;
    }

    /** Returns the rank correlation of a sample with the arrival order, from -1 to 1. It is 1 if all values are equal. */
    private static double measureCorrelation(Column column, int rowCount) {
        List<@Nullable Object> sample = new ArrayList<>();
        int signSum = 0;
        int unequalCount = 0;
        for (int index = 0; index < SAMPLE_SIZE; index++) {
            Object value = Values.getValue(column.type(), column.values(), index * (rowCount - 1) / (SAMPLE_SIZE - 1));
            for (Object earlier : sample) {
                int sign = Integer.signum(Values.compareValues(value, earlier));
                signSum += sign;
                unequalCount += Math.abs(sign);
            }
            sample.add(value);
        }
        return unequalCount == 0 ? 1 : (double) signSum / unequalCount;
    }

    /** Sorts the row indexes in {@code order}, and keeps the order of ties. */
    private void sortRows(List<Column> keys, int[] order) {
        new BatchSorter(
                        Lists.transform(keys, Column::type),
                        new Batch(
                                order.length, keys.stream().map(Column::values).toArray(Vector[]::new)),
                        order,
                        order.length,
                        buffers,
                        checkpoint)
                .sortByKeys(IntStream.range(0, keys.size())
                        .mapToObj(index -> new SortKey(index, false, false))
                        .toList());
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
