package gangway.control.protocol;

import gangway.control.catalog.CopyProgress;
import gangway.control.catalog.FileId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bounded part of the files that one worker must hold as of the committed {@code stateIndex}.
 *
 * @param tables all files that the worker must hold of these tables, including dropped ones
 * @param comparedRange the worker must hold no file of a table in this range that is not in {@code tables}
 * @param omittedTableIds the changed or requested tables for which the manifest had no room
 * @param hasAllChanges whether it names every table that has lost files since the request's catalog version
 * @param pins present if requested, or if writes were aborted
 * @param releasedFiles those of the request's stray files that the cluster does not need
 * @param requiresVerification whether a drain waits until the worker has verified the checksums of all of its files
 */
public record StorageManifest(
        int workerIndex,
        long stateIndex,
        long catalogVersion,
        List<TableFiles> tables,
        @Nullable TableRange comparedRange,
        List<Long> omittedTableIds,
        boolean hasAllChanges,
        List<CopyTask> copies,
        WriteStatus writes,
        @Nullable FilePins pins,
        List<FileId> releasedFiles,
        boolean requiresVerification) {

    /** The number of files after which a report takes no more, which bounds its time under the managers' lock. */
    public static final int MAX_REPORTED_FILE_COUNT = 512;

    /** {@code owner} is null if the table has been dropped. */
    public record TableFiles(long tableId, @Nullable String owner, List<ShardFiles> shards) {}

    /**
     * The files that the catalog records as stored on the worker, and those that the worker has yet to copy.
     *
     * @param retainedWriteIds those of either kind that only a pinned version lists
     */
    public record ShardFiles(int shard, long[] storedWriteIds, long[] missingWriteIds, long[] retainedWriteIds) {}

    /** The table ids above {@code afterTableId}, up to and including {@code throughTableId}. */
    public record TableRange(long afterTableId, long throughTableId) {
        public static final TableRange ALL = new TableRange(Long.MIN_VALUE, Long.MAX_VALUE);

        public boolean containsTable(long tableId) {
            return tableId > afterTableId && tableId <= throughTableId;
        }

        public boolean isLast() {
            return throughTableId == Long.MAX_VALUE;
        }
    }

    /** Files to copy. {@code progress} is present if they are the next ones of a new replica. */
    public record CopyTask(
            List<MissingFile> files, @Nullable CopyProgress progress) {}

    /**
     * A file to copy from any of {@code sourceAddresses}, which is empty if no live worker has the file.
     *
     * @param isUrgent whether the live workers that have it would not suffice for a commit
     */
    public record MissingFile(FileId file, List<String> sourceAddresses, boolean isUrgent) {}

    /**
     * The writes that are not in the catalog.
     *
     * @param openWriteIds the write intents that may still commit
     * @param abortedWriteIds the writes that were aborted after the request's state index, as far as they are known
     */
    public record WriteStatus(List<Long> openWriteIds, List<Long> abortedWriteIds, List<LostWrites> lostWrites) {}

    /**
     * The state indexes whose files must stay readable.
     *
     * @param liveGrants each reads some tables as of its own index
     * @param snapshotIndexes each belongs to a transaction that may read any table as of this index
     */
    public record FilePins(LiveGrants liveGrants, List<Long> snapshotIndexes, RecoveryPins recovery) {}
}
