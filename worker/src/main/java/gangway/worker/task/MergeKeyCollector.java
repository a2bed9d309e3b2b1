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
import gangway.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the keys of the rows that a write adds, for {@link KeyHashes}: the table's enforced keys or, if it has none, the key of a
 * {@code MERGE}. Confined to one driver.
 */
final class MergeKeyCollector {
    private record Key(int[] columns, KeyHasher hasher) {}

    private final List<DataType> types;
    private final List<Key> keys = new ArrayList<>();
    private final boolean hasEnforcedKeys;
    private long[] hashes = {};
    private int hashCount;

    /** {@code mergeKeyColumnIds} is null for any other statement. */
    MergeKeyCollector(PlanNode.TableWrite node, @Nullable List<Integer> mergeKeyColumnIds) {
        TableDefinition table = node.table();
        types = table.getColumnTypes();
        hasEnforcedKeys = node.readsTable() && table.hasEnforcedKey();
        if (hasEnforcedKeys) {
            table.listEnforcedKeys().forEach(key -> addKey(table, key.columnIds()));
        } else if (mergeKeyColumnIds != null && !mergeKeyColumnIds.isEmpty()) {
            addKey(table, mergeKeyColumnIds);
        }
    }

    private void addKey(TableDefinition table, List<Integer> columnIds) {
        int[] columns = columnIds.stream()
                .sorted()
                .distinct()
                .mapToInt(table::getColumnIndex)
                .toArray();
        keys.add(new Key(columns, new KeyHasher(types, columns)));
    }

    void addRows(Batch rows) {
        if (hashCount + rows.rowCount() * keys.size() > KeyHashes.MAX_COUNT) {
            keys.clear();
        }
        for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
            Key key = keys.get(keyIndex);
            long[] rowHashes = key.hasher().hashKeys(encodeKeys(rows, key.columns()));
            hashes = Longs.ensureCapacity(hashes, hashCount + rows.rowCount(), hashCount);
            for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
                if (!hasEnforcedKeys || !UniqueKeyChecker.hasNull(rows, key.columns(), rowIndex)) {
                    // The index tells equal values of different keys apart.
                    hashes[hashCount++] = rowHashes[rowIndex] + keyIndex;
                }
            }
        }
    }

    /** Replaces the key columns in which equal values can be stored differently by their {@link SortKeys}. */
    private Batch encodeKeys(Batch rows, int[] keyColumns) {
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
        return keys.isEmpty() ? null : Arrays.copyOf(hashes, hashCount);
    }
}
