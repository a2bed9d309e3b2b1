package gangway.worker.task;

import com.google.common.primitives.Longs;
import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.DataType;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.control.catalog.KeyHashes;
import gangway.engine.vector.KeyHasher;
import gangway.expression.text.SortKeys;
import gangway.plan.catalog.TableDefinition;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hashes the keys of the rows that a {@code MERGE} writes, for {@link KeyHashes}. Confined to one driver. */
final class MergeKeyCollector {
    private final List<DataType> types;
    private final int[] keyColumns;
    private @Nullable KeyHasher hasher;
    private long[] hashes = {};
    private int hashCount;

    /** {@code keyColumnIds} is null for any other statement. */
    MergeKeyCollector(TableDefinition table, @Nullable List<Integer> keyColumnIds) {
        types = table.getColumnTypes();
        keyColumns = keyColumnIds == null
                ? new int[0]
                : keyColumnIds.stream()
                        .sorted()
                        .distinct()
                        .mapToInt(table::getColumnIndex)
                        .toArray();
        hasher = keyColumns.length == 0 ? null : new KeyHasher(types, keyColumns);
    }

    void addRows(Batch rows) {
        if (hasher == null || hashCount + rows.rowCount() > KeyHashes.MAX_COUNT) {
            hasher = null;
            return;
        }
        hashes = Longs.ensureCapacity(hashes, hashCount + rows.rowCount(), hashCount);
        System.arraycopy(hasher.hashKeys(encodeKeys(rows)), 0, hashes, hashCount, rows.rowCount());
        hashCount += rows.rowCount();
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

    /** Returns null if the statement has no key, or too many rows. */
    long @Nullable [] getHashes() {
        return hasher == null ? null : Arrays.copyOf(hashes, hashCount);
    }
}
