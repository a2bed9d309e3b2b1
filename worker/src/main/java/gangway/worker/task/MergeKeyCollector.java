package gangway.worker.task;

import com.google.common.primitives.Longs;
import gangway.columnar.Batch;
import gangway.control.catalog.KeyHashes;
import gangway.engine.vector.KeyHasher;
import gangway.plan.catalog.TableDefinition;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hashes the keys of the rows that a {@code MERGE} writes, for {@link KeyHashes}. Confined to one driver. */
final class MergeKeyCollector {
    private @Nullable KeyHasher hasher;
    private long[] hashes = {};
    private int hashCount;

    /** {@code keyColumnIds} is null for any other statement. */
    MergeKeyCollector(TableDefinition table, @Nullable List<Integer> keyColumnIds) {
        if (keyColumnIds != null && !keyColumnIds.isEmpty()) {
            hasher = new KeyHasher(
                    table.getColumnTypes(),
                    keyColumnIds.stream()
                            .sorted()
                            .distinct()
                            .mapToInt(table::getColumnIndex)
                            .toArray());
        }
    }

    void addRows(Batch rows) {
        if (hasher == null || hashCount + rows.rowCount() > KeyHashes.MAX_COUNT) {
            hasher = null;
            return;
        }
        hashes = Longs.ensureCapacity(hashes, hashCount + rows.rowCount(), hashCount);
        System.arraycopy(hasher.hashKeys(rows), 0, hashes, hashCount, rows.rowCount());
        hashCount += rows.rowCount();
    }

    /** Returns null if the statement has no key, or too many rows. */
    long @Nullable [] getHashes() {
        return hasher == null ? null : Arrays.copyOf(hashes, hashCount);
    }
}
