package gangway.rpc.query;

import gangway.columnar.ColumnStatistics;
import gangway.plan.OperatorStatistics;
import gangway.plan.ScanAssignment;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one task did.
 *
 * @param cpuNanos the CPU time of its drivers
 * @param scans one element for each time that the task opened a scan
 * @param write the stored files, if the task is a table writer
 * @param operators one element for each node of the stage, parents first; none if the task has not started
 * @param outputPages its whole output, if it has ended and {@link TaskAssignment#maxCopiedBytes} allowed that
 */
public record TaskReport(
        int stageId,
        int driverCount,
        long cpuNanos,
        long elapsedNanos,
        long scannedRowCount,
        long outputRowCount,
        long outputBytes,
        long spilledBytes,
        List<ScanAssignment> scans,
        @Nullable Write write,
        List<OperatorStatistics> operators,
        @Nullable List<byte[]> outputPages) {
    TaskReport withoutOutputPages() {
        return new TaskReport(
                stageId,
                driverCount,
                cpuNanos,
                elapsedNanos,
                scannedRowCount,
                outputRowCount,
                outputBytes,
                spilledBytes,
                scans,
                write,
                operators,
                null);
    }

    /**
     * The files of one table writer, and the statistics of their rows by column id.
     *
     * @param updatedRowCount the number of its deletions that belong to an insertion, here or in another writer
     * @param diskErrors a description of each replica whose disk refused a file
     */
    public record Write(
            List<ShardFile> files,
            Map<Integer, ColumnStatistics> statistics,
            long updatedRowCount,
            long @Nullable [] mergeKeyHashes,
            List<String> diskErrors) {}

    /** One segment. Each of {@code durableWorkers} has completed an fsync of it. {@code deletedIds} is an encoded {@code RowIdSet}. */
    public record ShardFile(
            int shard,
            long rowCount,
            long deletedRowCount,
            long byteCount,
            List<Integer> durableWorkers,
            byte[] deletedIds) {}
}
