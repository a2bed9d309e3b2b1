package gangway.plan.catalog;

import gangway.columnar.ColumnStatistics;
import org.jspecify.annotations.Nullable;

/**
 * The sizes and locations of stored data in one version of the catalog. It may be called from any thread. The methods
 * are called for every execution and shard, so they must be cheap; the caller modifies no returned array.
 *
 * <p>Joins are co-located when shards with the same index, of tables with the same shard count, share their workers.
 */
public interface DataLayout {
    /** Returns the workers that may receive new tasks, in ascending order. */
    int[] getLiveWorkers();

    String getWorkerName(int worker);

    /** Returns the name of the machine on which {@code worker} runs. */
    String getWorkerHost(int worker);

    /** Returns the number of drivers that {@code worker} runs at once. */
    int getCoreCount(int worker);

    /** Returns the table, or null if it was dropped. */
    @Nullable
    TableDefinition findTable(long tableId);

    /** Returns the live workers that have an in-sync replica of the shard. */
    int[] getReadableReplicas(long tableId, int shard);

    /** Returns whether the shard's live replicas are enough for a write to commit. */
    boolean isShardWritable(long tableId, int shard);

    long getRowCount(long tableId);

    long getShardRowCount(long tableId, int shard);

    /** Returns the merged statistics of the table's writes, or {@link ColumnStatistics#EMPTY} if there are none. */
    ColumnStatistics getColumnStatistics(long tableId, int columnId);
}
