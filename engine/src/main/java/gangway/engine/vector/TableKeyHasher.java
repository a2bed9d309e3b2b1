package gangway.engine.vector;

import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.DataType;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.expression.text.SortKeys;
import gangway.plan.catalog.TableDefinition;
import java.util.Collections;
import java.util.List;

/** Hashes one key of complete rows of a table, as its write history records it. Equal keys have equal hashes. Not thread-safe. */
public final class TableKeyHasher {
    private final List<DataType> types;
    private final int[] keyColumns;
    private final KeyHasher hasher;

    public TableKeyHasher(TableDefinition table, List<Integer> columnIds) {
        types = table.getColumnTypes();
        keyColumns = columnIds.stream()
                .sorted()
                .distinct()
                .mapToInt(table::getColumnIndex)
                .toArray();
        hasher = new KeyHasher(types, keyColumns);
    }

    public int[] getKeyColumns() {
        return keyColumns;
    }

    /** Returns the hashes in a reused array, which may be longer than {@code rows}. */
    public long[] hashKeys(Batch rows) {
        return hasher.hashKeys(encodeKeys(rows));
    }

    /** Replaces the key columns in which equal values can be stored differently by their {@link SortKeys}. */
    private Batch encodeKeys(Batch rows) {
        Vector[] columns = rows.columns().clone();
        for (int column : keyColumns) {
            DataType type = types.get(column);
            if (SortKeys.isRequiredFor(type)) {
                BatchBuilder keys = new BatchBuilder(List.of(type));
                for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
                    Object value = Values.getValue(type, columns[column], rowIndex);
                    keys.appendRow(Collections.singletonList(SortKeys.encodeValue(type, value)));
                }
                columns[column] = keys.build().getColumn(0);
            }
        }
        return new Batch(rows.rowCount(), columns);
    }
}
