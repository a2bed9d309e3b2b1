package gangway.control.catalog;

import gangway.columnar.ClusterVersion;
import gangway.columnar.ColumnStatistics;
import gangway.columnar.DataType;
import gangway.columnar.SinceVersion;
import gangway.columnar.SqlError;
import gangway.control.audit.StatementReport;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A change of the {@link Catalog}. The issuer checks privileges; the catalog checks existence and preconditions. */
public sealed interface CatalogChange {
    /** A change of schemas, tables or views. */
    sealed interface DefinitionChange extends CatalogChange {}

    /** A change of the writes or replicas of tables. */
    sealed interface StorageChange extends CatalogChange {}

    /** A step of a {@link LayoutChange}. */
    sealed interface LayoutStep extends CatalogChange {
        long tableId();
    }

    /** A change of the commit clock, the history of tables or snapshots. */
    sealed interface HistoryChange extends CatalogChange {}

    /** A change of {@link ExternalStorage}. */
    sealed interface ExternalChange extends CatalogChange {}

    /** A change of teams, users or workers. */
    sealed interface MembershipChange extends CatalogChange {}

    /**
     * Changes nothing, but fails with SQLSTATE 40001 unless something that a statement relied on still holds. It stands
     * among the changes at the position of that statement, so it sees the earlier changes of its transaction.
     */
    sealed interface Precondition extends CatalogChange {}

    /** A precondition on privileges, which a snapshot takes from the latest version instead of its own. */
    sealed interface PrivilegePrecondition extends Precondition {}

    /** A change of the managers' history records that is atomic with its commit. It never reaches a catalog. */
    sealed interface AuditChange extends CatalogChange {}

    /** The ends of the transaction's statements. */
    record ReportStatements(List<StatementReport> reports) implements AuditChange {}

    /** Removes the records that the commit stores. It fails with SQLSTATE 40001 if another commit has stored them. */
    record RemoveAuditRecords(long firstPosition, int recordCount) implements AuditChange {}

    /** The result of counting the stored statements. Its commit needs a {@link RemoveAuditRecords} to show that none was added since. */
    record SetAuditCounts(Map<String, Long> bytesByTeam, long rowCount) implements AuditChange {}

    /**
     * The user of the transaction exists and may act for {@code team}, unless that is null.
     *
     * @param isStored false for a user that exists without {@code CREATE USER}
     * @param needsWriteAccess whether the user must not be {@code READ ONLY}
     */
    record RequireLogin(
            String userName,
            long userId,
            boolean isStored,
            @Nullable String team,
            boolean isAdministrator,
            boolean needsWriteAccess)
            implements Precondition {}

    /** The user {@code name} equals {@code user} or, if that is null, is not stored. */
    record RequireUser(String name, @Nullable User user) implements Precondition {}

    record RequireTeam(String name, long creationVersion) implements Precondition {}

    /** {@code team} may create schemas, and no team is named {@code schema}. */
    record RequireSchemaCreation(String team, String schema) implements Precondition {}

    record RequireSchema(String name, long creationVersion, String owner) implements Precondition {}

    record RequireRelationOwner(long relationId, String owner) implements Precondition {}

    /** The table has {@code name}, and at least these columns. */
    record RequireColumns(long tableId, QualifiedName name, Map<Integer, DataType> typesByColumnId)
            implements Precondition {}

    /** {@code definitionHash} is the result of {@link Catalog#hashDefinition}. */
    record RequireDefinition(
            long viewId,
            long definitionHash,
            @SinceVersion(2) boolean coversAllComponents) implements Precondition {}

    /** Each view that depends on the relation has one of {@code definitionHashes}. */
    record RequireDependentViews(
            long relationId,
            Set<Long> definitionHashes,
            @SinceVersion(2) boolean coversAllComponents) implements Precondition {}

    /** The snapshot {@code name} is the one of {@code timeMicros}. */
    @SinceVersion(2)
    record RequireSnapshot(String name, long timeMicros) implements Precondition {}

    @SinceVersion(2)
    record RequireLocation(String name, long creationVersion) implements Precondition {}

    /** The table has not been brought back, renamed or given away since its drop at {@code dropMicros}. Nothing of it need remain. */
    @SinceVersion(2)
    record RequireDroppedTable(long tableId, long dropMicros, QualifiedName name, String owner)
            implements Precondition {}

    /** The worker with {@code workerIndex} has not been dropped, so no other has its name. */
    @SinceVersion(2)
    record RequireWorker(int workerIndex) implements Precondition {}

    /** The table still has the sequence {@code name}. */
    @SinceVersion(2)
    record RequireSequence(long tableId, QualifiedName name) implements Precondition {}

    /** Each result of {@link SequenceMentions#hashMentions} for {@code sequenceNames} is among {@code mentionHashes}. */
    @SinceVersion(2)
    record RequireSequenceMentions(List<QualifiedName> sequenceNames, Set<Long> mentionHashes)
            implements Precondition {}

    /** Unless {@code userName} is null, the privileges of that user and of the roles count too. */
    record RequireSchemaPrivilege(
            String team,
            String schema,
            Privilege privilege,
            @Nullable String userName) implements PrivilegePrecondition {}

    /** {@code team} has {@code privilege} on the relation, and {@code USAGE} on its schema unless that is {@code openSchema}. */
    record RequireRelationPrivilege(
            String team,
            long relationId,
            Privilege privilege,
            @Nullable String openSchema,
            @Nullable String userName) implements PrivilegePrecondition {}

    /** {@code setsCreationVersion} is false only in logs of 0.4.0 and earlier. */
    record CreateSchema(String name, String owner, boolean setsCreationVersion) implements DefinitionChange {
        public CreateSchema(String name, String owner) {
            this(name, owner, true);
        }
    }

    /** {@code setsCreationVersion} is false only in logs of 0.4.0 and earlier. */
    record RenameSchema(String name, String newName, boolean setsCreationVersion) implements DefinitionChange {
        public RenameSchema(String name, String newName) {
            this(name, newName, true);
        }
    }

    /** Drops an empty schema. */
    record DropSchema(String name) implements DefinitionChange {}

    record AlterSchemaAttributes(String name, AttributeChange change) implements DefinitionChange {}

    /**
     * Creates a table; see {@link Catalog#planTableCreation}.
     *
     * @param workersByShard the placement of the group {@code groupId}, if it has no other table at the commit
     * @param omitsDrainedWorkers whether workers that were drained since get no replica; false only in logs up to 0.4.0
     * @param hasDefaultShardCount whether the shard count is the default; false in logs up to 0.5.0, which did not record it
     */
    record CreateTable(
            TableDefinition definition,
            String owner,
            long groupId,
            List<int[]> workersByShard,
            boolean omitsDrainedWorkers,
            boolean hasDefaultShardCount)
            implements DefinitionChange {
        public CreateTable withPlacement(TableDefinition newDefinition, List<int[]> newWorkersByShard) {
            return new CreateTable(
                    newDefinition, owner, groupId, newWorkersByShard, omitsDrainedWorkers, hasDefaultShardCount);
        }
    }

    /** Replaces a table's name or columns. {@code definition} has the next {@code schemaVersion}. */
    record AlterTable(TableDefinition definition) implements DefinitionChange {}

    record CreateView(ViewDefinition definition, String owner) implements DefinitionChange {}

    /** Replaces the name or query of the view with the same id. */
    record AlterView(ViewDefinition definition) implements DefinitionChange {}

    /** Drops a table or view on which no view depends. */
    record DropRelation(long relationId) implements DefinitionChange {}

    record AlterRelationAttributes(long relationId, AttributeChange change) implements DefinitionChange {}

    /**
     * Makes a write's files visible. It fails with SQLSTATE 40001 if the table's definition has changed, if it
     * conflicts with a concurrent write, or if too few replicas are durable.
     *
     * @param isCompaction whether each file replaces others. A compaction skips the shards that it can't change.
     * @param statistics the statistics of the added rows by column id; ignored for a compaction
     */
    record AppendWrite(
            long tableId,
            int schemaVersion,
            long writeId,
            boolean isCompaction,
            List<ShardWrite> shards,
            Map<Integer, ColumnStatistics> statistics,
            WriteFootprint footprint)
            implements StorageChange {}

    /**
     * Changes nothing, but fails with SQLSTATE 40001 unless the table has {@code schemaVersion}, and its rows are those of
     * {@code catalogVersion}. It precedes the other changes of a transaction that alters, truncates or drops the table.
     */
    record RequireUnchanged(long tableId, int schemaVersion, long catalogVersion) implements StorageChange {}

    /** Replaces the statistics by those of {@code rowCount} rows, keyed by column id. */
    record SetStatistics(long tableId, long rowCount, Map<Integer, ColumnStatistics> statistics)
            implements StorageChange {}

    record TruncateTable(long tableId) implements StorageChange {}

    /** Makes compaction remove the table's deleted rows and, with {@code includesAllSegments}, rewrite all others too. */
    record RequestRewrite(long tableId, boolean includesAllSegments) implements StorageChange {}

    /**
     * Removes the missing values of columns that the table had at {@code rewrittenVersion}, unless it has a segment from that version or
     * an earlier one. No row changes, so neither does the schema version.
     */
    @SinceVersion(2)
    record DiscardMissingValues(long tableId, List<Integer> columnIds, long rewrittenVersion)
            implements StorageChange {}

    /** Forgets the commits up to {@code catalogVersion}. A deletion or {@code MERGE} that has not seen them then conflicts. */
    record TrimHistory(long tableId, long catalogVersion) implements StorageChange {}

    /** Keeps only one summary of the keys that the table's {@link WriteHistory} has, to save heap. The managers issue it. */
    record CoarsenHistory(long tableId) implements StorageChange {}

    /**
     * Makes the rest of its commit retain the removed files of versions up to {@code pinnedVersion}. The managers add it. If that
     * includes the commit's own version, a table that it drops is kept for {@code UNDROP} with the commit's changes.
     */
    record RetainFiles(long pinnedVersion) implements StorageChange {
        public static final RetainFiles NONE = new RetainFiles(-1);

        boolean includesWrite(Write write) {
            return write.commitVersion() <= pinnedVersion;
        }
    }

    /** Forgets the retained files of {@code tableIds} that {@code pins} do not need. */
    record ReleaseFiles(List<Long> tableIds, VersionPins pins) implements StorageChange {}

    /**
     * Asks {@code coordinator} to change a table's layout from {@code source} to {@code target}. A request of a user replaces an
     * automatic change. Otherwise it fails with SQLSTATE 55006 while the table has an unfinished change.
     */
    record RequestLayoutChange(
            long tableId,
            Distribution source,
            Distribution target,
            String reason,
            boolean isAutomatic,
            String coordinator,
            long timeMillis)
            implements LayoutStep {}

    /** Starts the copy anew, if {@code runNumber} follows that of the latest run. */
    record StartLayoutRun(long tableId, long changeId, int runNumber, String coordinator) implements LayoutStep {}

    /** With {@code freezesFiles}, no compaction replaces the current files of the source shards until the run ends. */
    record AdvanceLayoutRun(
            long tableId,
            long changeId,
            int runNumber,
            boolean freezesFiles,
            double fraction,
            LayoutChange.WritePause pause,
            long pauseTimeoutMillis)
            implements LayoutStep {}

    /** Ends a layout change with {@code error}, unless it has finished. */
    record FailLayoutChange(long tableId, long changeId, SqlError error, long timeMillis) implements LayoutStep {}

    /**
     * Gives a table its target layout, and replaces the files of the source shards by {@code writes}. If those shards have a file from
     * after {@code copiedVersion}, it fails with {@link gangway.columnar.ErrorKind#OUTDATED_COPY}.
     *
     * @param placement names the group of the target layout
     * @param startVersion the version at which the run chose its first files
     * @param copiedFileCount the number of files that the run has read
     * @param yieldsToWrites whether it also fails in that way while the table has an open write
     */
    record SwapLayout(
            long tableId,
            long changeId,
            int runNumber,
            CreateTable placement,
            List<AppendWrite> writes,
            long startVersion,
            long copiedVersion,
            long copiedFileCount,
            boolean yieldsToWrites,
            long timeMillis)
            implements LayoutStep {}

    /** A coordinator's clock when it sends a commit, and for how long it has been running. The managers replace this change. */
    record ProposeCommitTime(long timeMicros, long uptimeMicros) implements HistoryChange {}

    /**
     * Gives the rest of its commit the time of {@code clock}. The managers add it.
     *
     * @param clusterVersion selects the rules by which every node applies the commit; 0 before cluster version 2
     */
    record SetCommitTime(CommitClock clock, @SinceVersion(2) int clusterVersion) implements HistoryChange {
        public SetCommitTime(CommitClock clock) {
            this(clock, 0);
        }
    }

    /**
     * Follows a compaction, and keeps the deleted rows that it has removed.
     *
     * @param horizonMicros the job has kept nothing for earlier times, except for those of snapshots
     * @param compactionWriteId the compaction; 0 if {@code write} merges history segments instead
     * @param write the history segments, or null if no removed row is needed
     * @param minInsertionMicros no row of {@code write} was inserted earlier
     */
    record AppendHistory(
            long tableId,
            long horizonMicros,
            long compactionWriteId,
            @Nullable AppendWrite write,
            long minInsertionMicros,
            DeletedRows.Bound bound)
            implements HistoryChange {}

    record SetHistoryRetention(long tableId, long retentionMillis) implements HistoryChange {}

    /** Raises {@link TableHistory#horizonMicros}. The leader issues it. */
    record ExpireHistory(Map<Long, Long> horizonsByTableId) implements HistoryChange {}

    /** Removes the statistics of the tables' ended epochs; see {@link PastStatistics}. The leader issues it. */
    @SinceVersion(2)
    record DiscardPastStatistics(List<Long> tableIds) implements HistoryChange {}

    /** Gives up the history of a table, which may have been dropped. It fails if a snapshot holds rows that the table has lost. */
    record EraseHistory(long tableId) implements HistoryChange {}

    /** Makes past reads of the column {@code columnId} return the values of {@code earlierColumnId} at times that had that one. */
    record LinkColumn(long tableId, int columnId, int earlierColumnId) implements HistoryChange {}

    /** Brings back a dropped table with the definition of {@code creation}, whose placement counts only if the table is empty. */
    record UndropTable(CreateTable creation) implements HistoryChange {}

    /** Creates a snapshot of {@code tableIds} and the tables of {@code schemas} or, if both are empty, of all tables. */
    record CreateSnapshot(String name, String owner, boolean isAdministrator, List<String> schemas, List<Long> tableIds)
            implements HistoryChange {}

    /** It fails with SQLSTATE 40001 unless the snapshot exists and has {@code owner}. */
    record DropSnapshot(String name, String owner) implements HistoryChange {}

    record CreateLocation(
            String name,
            String url,
            String profile,
            @SinceVersion(2) boolean setsCreationVersion) implements ExternalChange {
        public CreateLocation(String name, String url, String profile) {
            this(name, url, profile, ClusterVersion.isActive(2));
        }
    }

    record DropLocation(String name) implements ExternalChange {}

    /** It fails with SQLSTATE 40001 unless the location exists, and has {@code url} and {@code profile}. */
    record AlterLocationAttributes(String name, String url, String profile, AttributeChange change)
            implements ExternalChange {}

    /** Notes that a backup of the version at {@code timeMicros} is complete. */
    record RecordBackup(long timeMicros) implements ExternalChange {}

    /** Moves a shard of all tables of a group to {@code workerIndexes}. Its other replicas stay until these are complete. */
    record AssignShard(long groupId, int shard, List<Integer> workerIndexes) implements StorageChange {}

    /** The differences between a worker's disk and version {@code catalogVersion} of the catalog. */
    record ReportFiles(
            int workerIndex,
            long catalogVersion,
            List<FileId> storedFiles,
            List<FileId> lostFiles,
            List<CopyProgress> copies)
            implements StorageChange {
        public int getItemCount() {
            return storedFiles.size() + lostFiles.size() + copies.size();
        }
    }

    /**
     * Creates a team. Its default {@code thread_limit} is at most the smallest capacity of a worker.
     *
     * @param setsCreationVersion false only in logs of 0.4.0 and earlier
     * @param detachesEarlierObjects whether the team gets no object or privilege of a dropped team of its name; false only in old logs
     */
    record CreateTeam(
            String name,
            TeamOptions options,
            boolean ifNotExists,
            boolean setsCreationVersion,
            boolean detachesEarlierObjects)
            implements MembershipChange {
        public CreateTeam(String name, TeamOptions options, boolean ifNotExists) {
            this(name, options, ifNotExists, true, true);
        }
    }

    /** With {@code waivesStorageLimit}, which a restore sets, the same commit may exceed the team's {@code storage_limit}. */
    record AlterTeam(String name, TeamOptions options, boolean waivesStorageLimit) implements MembershipChange {
        public AlterTeam(String name, TeamOptions options) {
            this(name, options, false);
        }
    }

    record SetTeamPaused(String name, boolean isPaused) implements MembershipChange {}

    record AllowSchemaCreation(String team, boolean isAllowed) implements MembershipChange {}

    record ChangeTeamRole(String team, String role, boolean isGrant) implements MembershipChange {}

    /**
     * Sets the groups of an external user, unless the stored ones are newer than {@code groupsTimeMillis}. A user that does not exist is
     * created with {@code newUserId}.
     */
    record RecordSignOn(
            String userName,
            long newUserId,
            List<String> groups,
            @SinceVersion(2) long groupsTimeMillis) implements MembershipChange {}

    record DropTeam(String name) implements MembershipChange {}

    record CreateUser(User user) implements MembershipChange {}

    record AlterUser(User user) implements MembershipChange {}

    /** Leaves the user's teams as they are at the commit, so that it cannot undo a concurrent revocation. */
    record SetPassword(String userName, String passwordVerifier) implements MembershipChange {}

    record SetUserSettings(String userName, Map<String, String> settings) implements MembershipChange {}

    record DropUser(String name) implements MembershipChange {}

    record RegisterWorker(Worker worker) implements MembershipChange {}

    /** Has no effect unless the worker's latest registration is {@code registrationIndex}. */
    record SetWorkerAlive(int workerIndex, long registrationIndex, boolean isAlive) implements MembershipChange {}

    record DrainWorker(String name) implements MembershipChange {}

    /**
     * Marks a draining worker as drained, if no shard depends on it.
     *
     * @param includesReplicatedTables whether those count too, and the worker's replica of them is removed; false only in
     *     logs up to 0.4.0
     */
    record CompleteDrain(int workerIndex, boolean includesReplicatedTables) implements MembershipChange {}

    /**
     * Removes a worker, if each of its shards has a complete replica elsewhere.
     *
     * @param ignoresLostFiles whether that replica may lack files that this worker lacks too; false only in logs of 0.3.0
     * @param protectsLastWorker whether one of two live, active workers needs a drain, which verifies the other's checksums
     * @param protectsLastReplica whether the removal of a live worker's replica must leave two live, in-sync
     *     replicas, or one on one of {@code verifiedWorkerIndexes}; false only in older logs
     * @param verifiedWorkerIndexes the workers that have verified their checksums
     */
    record DropWorker(
            String name,
            boolean ignoresLostFiles,
            boolean protectsLastWorker,
            boolean protectsLastReplica,
            List<Integer> verifiedWorkerIndexes)
            implements MembershipChange {
        public DropWorker(String name) {
            this(name, true, false, false, List.of());
        }
    }
}
