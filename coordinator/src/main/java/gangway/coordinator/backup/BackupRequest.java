package gangway.coordinator.backup;

import gangway.control.catalog.FileId;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.external.ExternalUnit;
import gangway.plan.external.StoredObject;
import gangway.rpc.codec.Codec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What {@code gangway backup} and {@code gangway restore} ask of a coordinator through {@code gangway_run_backup_request}. */
public sealed interface BackupRequest {
    Codec<BackupRequest> CODEC = Codec.of(BackupRequest.class);

    /** The answer to a request. */
    sealed interface Reply {
        Codec<Reply> CODEC = Codec.of(Reply.class);
    }

    record Done(boolean isSuccessful) implements Reply {}

    record Bytes(byte[] bytes) implements Reply {}

    record Text(String text) implements Reply {}

    record Count(long count) implements Reply {}

    record Listing(List<StoredObject> objects, @Nullable String nextToken) implements Reply {}

    /**
     * The outcome of a copy of segments.
     *
     * @param errorsByFile the segments that no replica could deliver
     * @param lackedColumnIds by stored table, those columns with a missing value that one of its segments lacks
     * @param copiedFiles the segments of a {@link SaveSegments} that were written
     */
    record Copied(Map<FileId, String> errorsByFile, Map<Long, Set<Integer>> lackedColumnIds, Set<FileId> copiedFiles)
            implements Reply {
        /** Returns an outcome that several threads may add to. */
        public static Copied createEmpty() {
            return new Copied(new ConcurrentHashMap<>(), new ConcurrentHashMap<>(), ConcurrentHashMap.newKeySet());
        }
    }

    /** Each requested segment is in one of the maps. */
    record Fingerprints(Map<FileId, Long> fingerprintsByFile, Map<FileId, String> errorsByFile) implements Reply {}

    /** Returns the {@link Fingerprints} of segments, each from the first replica that can read it. */
    record FetchFingerprints(Map<FileId, Long> groupIdsByFile) implements BackupRequest {}

    /** Restarts the timeout of the transaction's snapshot, or fails with SQLSTATE 40001 if it has ended. */
    record ExtendSnapshot() implements BackupRequest {}

    /**
     * Returns the next {@link Bytes} of a segment, or {@link Done} beyond the last replica. A failure of the replica has SQLSTATE
     * 58030. Another connection may hold the snapshot that retains the segment.
     */
    record ReadSegment(long groupId, FileId file, long offset, int replicaIndex) implements BackupRequest {}

    /** Sets the time of the last backup when the transaction commits. */
    record RecordBackup(BackupOrigin origin) implements BackupRequest {}

    /** Gives the restored table with the name of {@code saved} its keys to the tables that had the ids of {@code namesBySavedId}. */
    record ImportForeignKeys(TableDefinition saved, Map<Long, QualifiedName> namesBySavedId) implements BackupRequest {}

    /** A request to a backup in object storage, {@code NAME/PATH}. The keys in {@code action} and in its reply are relative to it. */
    record AtLocation(String path, Action action) implements BackupRequest {}

    /** What to do in object storage. */
    sealed interface Action {}

    /** Returns a {@link Listing}. */
    record ListObjects(String prefix, @Nullable String token) implements Action {}

    /** Returns {@link Bytes}. */
    record ReadObject(StoredObject object, long offset, int length) implements Action {}

    /** Returns the upload's id as {@link Text}. */
    record StartUpload(String key) implements Action {}

    /** Returns the part's entity tag as {@link Text}. */
    record WritePart(String key, String uploadId, int partIndex, byte[] bytes) implements Action {}

    /** Has no effect if {@code key} has an object. */
    record CompleteUpload(String key, String uploadId, List<String> partTags) implements Action {}

    /** Has no effect if {@code key} has an object. */
    record CreateObject(String key, byte[] bytes) implements Action {}

    record DeleteObjects(List<String> keys) implements Action {}

    /** Has the workers copy segments under a grant, and returns {@link Copied}. */
    record SaveSegments(List<ExternalUnit.SegmentCopy> copies) implements Action {}

    /** Has the workers add the rows of {@code shards} to the table {@code target} under a grant, and returns their {@link Count}. */
    record LoadTable(BackupTable table, List<ExternalUnit.SavedShard> shards, QualifiedName target) implements Action {}
}
