package gangway.rpc.query;

import gangway.plan.Partitioning;
import gangway.plan.external.ExternalUnit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One stage on one worker, bound to the catalog version of the grant.
 *
 * @param estimatedCpuNanos 0 if it is unknown
 * @param replicasByShard for a write, the live replicas of each shard that this task may write; otherwise empty
 * @param isCompaction whether the written files replace the scanned ones, so that one is needed even for no rows
 * @param isRestore whether the task writes a table that a restore has staged
 * @param maxCopiedBytes if not 0, the report includes the task's output up to this size
 * @param externalUnits the task's part of an {@code ExternalSource}
 */
public record TaskAssignment(
        int stageId,
        int phase,
        int threadCount,
        long estimatedCpuNanos,
        List<Exchange> inputs,
        Exchange output,
        Partitioning partitioning,
        List<ShardScan> scans,
        Map<Integer, Replicas> replicasByShard,
        boolean isCompaction,
        boolean isRestore,
        long maxCopiedBytes,
        List<ExternalUnit> externalUnits) {

    /**
     * The live replicas of one shard.
     *
     * @param requiredWorkers those without which the write cannot commit, even if all others store it
     * @param copyWriteIds if the task deletes rows that a layout change has copied, the writes that hold the copies
     * @param degradedWorkers those for which the write does not wait once the others suffice
     * @param storedWriteIds if the task looks up keys, the writes of the shard that the statement sees; otherwise empty
     */
    public record Replicas(
            int[] workers,
            int[] requiredWorkers,
            long @Nullable [] copyWriteIds,
            int[] degradedWorkers,
            long[] storedWriteIds) {}

    /**
     * The task's streams in one exchange.
     *
     * @param peerIndexes the node at the other end of each stream
     * @param windowBytes the initial credit of each stream
     */
    public record Exchange(int exchangeId, int[] peerIndexes, long windowBytes, boolean crossesPhases) {}

    /**
     * The shards of one table scan, and for each the writes that the query sees, in commit order.
     *
     * @param isCacheable whether the table is replicated or small, so that workers may cache its hash tables
     * @param deletingWriteIds if not null, the scan emits only the rows that these later writes of each shard delete
     * @param history null for a read of current rows
     */
    public record ShardScan(
            int scanId,
            int[] shards,
            List<long[]> writeIds,
            boolean isCacheable,
            @Nullable List<long[]> deletingWriteIds,
            @Nullable HistoryScan history) {
        /** Returns the table that has the files, given the id in the plan. */
        public long getStoredTableId(long plannedTableId) {
            return history instanceof HistoryScan.PastRead past ? past.tableId() : plannedTableId;
        }
    }
}
