package gangway.worker.task;

import com.google.common.primitives.Longs;
import gangway.columnar.Batch;
import gangway.control.catalog.KeyHashes;
import gangway.engine.vector.TableKeyHasher;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the keys of the rows that a write adds, for {@link KeyHashes}: the table's enforced keys or, if it has none, the key of a
 * {@code MERGE}. Confined to one driver.
 */
final class MergeKeyCollector {
    private final List<TableKeyHasher> keys = new ArrayList<>();
    private final boolean hasEnforcedKeys;
    private long[] hashes = {};
    private int hashCount;

    /** {@code mergeKeyColumnIds} is null for any other statement. */
    MergeKeyCollector(PlanNode.TableWrite node, @Nullable List<Integer> mergeKeyColumnIds) {
        TableDefinition table = node.table();
        hasEnforcedKeys = node.readsTable() && table.hasEnforcedKey();
        if (hasEnforcedKeys) {
            table.listEnforcedKeys().forEach(key -> keys.add(new TableKeyHasher(table, key.columnIds())));
        } else if (mergeKeyColumnIds != null && !mergeKeyColumnIds.isEmpty()) {
            keys.add(new TableKeyHasher(table, mergeKeyColumnIds));
        }
    }

    void addRows(Batch rows) {
        if (hashCount + rows.rowCount() * keys.size() > KeyHashes.MAX_COUNT) {
            keys.clear();
        }
        for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
            TableKeyHasher key = keys.get(keyIndex);
            long[] rowHashes = key.hashKeys(rows);
            hashes = Longs.ensureCapacity(hashes, hashCount + rows.rowCount(), hashCount);
            for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
                if (!hasEnforcedKeys || !UniqueKeyChecker.hasNull(rows, key.getKeyColumns(), rowIndex)) {
                    // The index tells equal values of different keys apart.
                    hashes[hashCount++] = rowHashes[rowIndex] + keyIndex;
                }
            }
        }
    }

    /** Returns null if the statement has no key, or too many rows. */
    long @Nullable [] getHashes() {
        return keys.isEmpty() ? null : Arrays.copyOf(hashes, hashCount);
    }
}
