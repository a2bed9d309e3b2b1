package gangway.control.catalog;

import gangway.columnar.ColumnStatistics;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import java.util.List;
import java.util.Map;

/** A change of the {@link Catalog}. The issuer checks privileges; the catalog checks existence and conflicts. */
public sealed interface CatalogChange {
    /** A change of schemas, tables or views. */
    sealed interface DefinitionChange extends CatalogChange {}

    /** A change of the writes or replicas of tables. */
    sealed interface StorageChange extends CatalogChange {}

    /** A change of teams, users or workers. */
    sealed interface MembershipChange extends CatalogChange {}

    record CreateSchema(String name, String owner) implements DefinitionChange {}

    record RenameSchema(String name, String newName) implements DefinitionChange {}

    /** Drops an empty schema. */
    record DropSchema(String name) implements DefinitionChange {}

    record AlterSchemaAttributes(String name, AttributeChange change) implements DefinitionChange {}

    /**
     * Creates a table; see {@link Catalog#planTableCreation}.
     *
     * @param workersByShard the placement of the group {@code groupId}, if it does not exist at the commit
     */
    record CreateTable(TableDefinition definition, String owner, long groupId, List<int[]> workersByShard)
            implements DefinitionChange {}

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

    /** Forgets the commits up to {@code catalogVersion}, which every open write has seen. The managers add it to commits. */
    record TrimHistory(long tableId, long catalogVersion) implements StorageChange {}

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

    /** Creates a team. Its default {@code thread_limit} is at most the smallest capacity of a worker. */
    record CreateTeam(String name, TeamOptions options, boolean ifNotExists) implements MembershipChange {}

    record AlterTeam(String name, TeamOptions options) implements MembershipChange {}

    record SetTeamPaused(String name, boolean isPaused) implements MembershipChange {}

    record AllowSchemaCreation(String team, boolean isAllowed) implements MembershipChange {}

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

    /** Marks a draining worker as drained, if it holds no shard. */
    record CompleteDrain(int workerIndex) implements MembershipChange {}

    /**
     * Removes a worker, if each of its shards has a complete replica elsewhere.
     *
     * @param ignoresLostFiles whether that replica may lack files that this worker lacks too; false only in logs of 0.3.0
     */
    record DropWorker(String name, boolean ignoresLostFiles) implements MembershipChange {
        public DropWorker(String name) {
            this(name, true);
        }
    }
}
