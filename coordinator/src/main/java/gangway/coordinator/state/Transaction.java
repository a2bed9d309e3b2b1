package gangway.coordinator.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.SnapshotAttributes;
import gangway.control.ticket.RequestRecord;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.cluster.WriteVerifier;
import gangway.coordinator.execution.ReadSet;
import gangway.coordinator.execution.TableSnapshot;
import gangway.coordinator.execution.TransactionView;
import gangway.coordinator.execution.WriteResult;
import gangway.coordinator.security.AccessControl;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A session's current transaction. It has the status and the savepoints, and keeps the {@link ChangeList}, the {@link
 * TransactionCatalog} and the {@link TransactionSettings} in step with them.
 *
 * <p>Statements see the changes on top of the latest catalog, or of a snapshot. A transaction holds no lock
 * and no thread; a conflict is found when the changes are applied, and is reported as 40001. After a commit or rollback
 * this object stands for the next transaction.
 */
public final class Transaction {
    private static final SqlError ROLLED_BACK =
            new SqlError(SqlState.QUERY_CANCELED, "the transaction was rolled back");
    private static final SqlError REPEATED =
            new SqlError(SqlState.QUERY_CANCELED, "the transaction has already committed under its request id");

    private static final long SAVEPOINT_BYTES = 128;
    private static final long MAX_UNCOUNTED_BYTES = 16 << 10;

    /** {@code savepointBytes} is the memory of this savepoint and the outer ones. */
    private record Savepoint(String name, long id, ChangeList.Mark mark, Settings settings, long savepointBytes) {}

    private final ControlPlane controlPlane;
    private final SessionMemory.Allocation allocation;
    private final Function<Catalog, AccessControl> accessFactory;
    private final BiConsumer<CatalogChange, Catalog> changeListener;
    private final ChangeList changes;
    private final TransactionCatalog catalogs;
    private final TransactionSettings settings;
    private final TransactionCommitter committer;
    private final Set<Long> tableIdsToDrop = new HashSet<>();

    /** The first element is the start of the transaction. */
    private final List<Savepoint> savepoints = new ArrayList<>();

    private volatile TransactionStatus status = TransactionStatus.IDLE;
    private long startTimeMicros;
    private long lastSavepointId;
    private long readCount;
    private int statementCount;
    private boolean isInScript;
    private boolean hasAccessedData;

    Transaction(
            ControlPlane controlPlane,
            WriteVerifier verifier,
            Cancellation cancellation,
            SessionMemory memory,
            Settings settings,
            Function<Catalog, AccessControl> accessFactory,
            BiConsumer<CatalogChange, Catalog> changeListener) {
        this.changeListener = changeListener;
        this.accessFactory = accessFactory;
        this.controlPlane = controlPlane;
        this.settings = new TransactionSettings(memory.openAllocation(), settings);
        allocation = memory.openAllocation();
        changes = new ChangeList(controlPlane);
        catalogs = new TransactionCatalog(controlPlane, cancellation, memory, changes, this::isSingleStatement);
        committer = new TransactionCommitter(controlPlane, verifier, cancellation);
        startNextTransaction();
    }

    public TransactionStatus getStatus() {
        return status;
    }

    Settings getSettings() {
        return settings.getSettings();
    }

    void setSettings(Settings newSettings) {
        settings.setSettings(newSettings);
    }

    /** Ends the accounting of a detached statement, whose ticket takes over its changes. */
    public void releaseMemory() {
        allocation.close();
        settings.releaseMemory();
    }

    long getDefinitionBytes() {
        return changes.getDefinitionBytes();
    }

    /** Counts the changes, the savepoints and {@code addedBytes}, or throws SQLSTATE 53200. */
    private void reserveMemory(long addedBytes) {
        allocation.resize(Math.max(
                0, changes.getByteCount() + savepoints.getLast().savepointBytes() + addedBytes - MAX_UNCOUNTED_BYTES));
    }

    void recordStatementStart(long timeMicros) {
        if (startTimeMicros == 0) {
            startTimeMicros = timeMicros;
        }
    }

    long getStartTimeMicros() {
        return startTimeMicros;
    }

    /** Counts a statement that is about to run, which may be one of several in a Query message. */
    public void recordExecution(boolean isPartOfScript) {
        statementCount++;
        isInScript = isPartOfScript;
    }

    /** Returns whether the current statement is so far the whole transaction, and is in no block, even an implicit one. */
    public boolean isSingleStatement() {
        return statementCount <= 1 && !isInScript && status == TransactionStatus.IDLE;
    }

    List<CatalogChange> listChanges() {
        return changes.listChanges(isSingleStatement());
    }

    public boolean hasChanges() {
        return !changes.isEmpty();
    }

    /** Returns whether {@code schema} exists after the changes, given whether it exists before them. */
    boolean hasSchemaAfterChanges(String schema, boolean hasSchemaBefore) {
        return changes.hasSchemaAfterChanges(schema, hasSchemaBefore);
    }

    /** Returns whether a write deletes a row of the table that this transaction has not added itself. */
    public boolean deletesCommittedRows(long tableId) {
        return Iterables.any(
                Iterables.filter(listChanges(), CatalogChange.AppendWrite.class),
                write -> write.tableId() == tableId
                        && !write.footprint().deletedIdsByShard().isEmpty());
    }

    /** Returns the names that the changes give to temporary relations. */
    List<String> listTemporaryNames() {
        return changes.listTemporaryNames();
    }

    /** Returns the names of the committed relations of {@code schema} that the changes drop or rename. */
    List<String> listRemovedNames(String schema) {
        Catalog committed = controlPlane.getCatalog();
        if (!committed.hasSchema(schema) || !changes.hasDefinitionChange()) {
            return List.of();
        }
        Catalog changed = catalogs.getLastCatalog();
        return committed.getRelationIdsInSchema(schema).keySet().stream()
                .filter(name -> changed.findRelation(name) == null)
                .map(QualifiedName::name)
                .toList();
    }

    public TransactionView captureView() {
        return catalogs.captureView();
    }

    /** Thread-safe. */
    @Nullable
    SnapshotAttributes findSnapshotAttributes() {
        return catalogs.findSnapshotAttributes();
    }

    /** Makes {@link #getCatalog} use {@code replica} instead of the latest version, unless it is null. */
    public void setFixedReplica(@Nullable Catalog replica) {
        catalogs.setFixedReplica(replica);
    }

    public boolean hasSnapshot() {
        return catalogs.hasSnapshot();
    }

    /** Thread-safe. */
    public boolean hasSnapshotBefore(long catalogVersion) {
        return catalogs.hasSnapshotBefore(catalogVersion);
    }

    /** Pins the latest version, which the catalog replica then includes. The caller releases the result. */
    public TableSnapshot takeTableSnapshot(long tableId, String teamName) {
        return catalogs.takeTableSnapshot(tableId, teamName);
    }

    boolean hasAccessedData() {
        return hasAccessedData;
    }

    boolean needsSnapshot() {
        return !hasAccessedData && settings.isRepeatableRead();
    }

    /** Precedes each query, write and schema change. The first one fixes the isolation level, and takes the snapshot. */
    void startDataAccess(String teamName) {
        if (needsSnapshot()) {
            catalogs.takeSnapshot(teamName);
        }
        hasAccessedData = true;
    }

    /** Returns a counter that increases with each ticket that has delivered a result or stored a write. */
    public long getReadCount() {
        return readCount;
    }

    public void recordRead(ReadSet reads) {
        readCount++;
        changes.recordRead(reads);
    }

    /** Records a use of {@code tables} that has no ticket, in the catalog that {@link #getCatalog} returned last. */
    public void recordUse(List<TableDefinition> tables) {
        changes.recordRead(new ReadSet(requireNonNull(catalogs.findCachedBase()).version(), tables));
    }

    /** Returns the catalog replica with this transaction's changes. */
    public Catalog getCatalog() {
        return catalogs.getCatalog();
    }

    /** Releases the cached result of {@link #getCatalog}, so that an idle session retains no version. */
    public void releaseCachedCatalog() {
        catalogs.releaseCache();
    }

    /** Validates {@code change} against the catalog that {@link #getCatalog} returned last, and adds it. */
    public void addChange(CatalogChange change) {
        long addedBytes = DefinitionLimits.estimateAddedBytes(change);
        reserveMemory(addedBytes);
        Catalog before = catalogs.getLastCatalog();
        Catalog committed = requireNonNull(catalogs.findCachedBase());
        for (long tableId : TableGuards.listAffectedIds(change, before)) {
            TableDefinition table = before.findTable(tableId);
            if (table != null) {
                getSettings().requireOutsideSnapshot(before, table);
            }
        }
        changeListener.accept(change, before);
        catalogs.applyChange(change);
        changes.guardTables(change, committed, before);
        changes.addPreconditions(new Preconditions(accessFactory.apply(before), committed).addChange(change));
        changes.addChange(change, addedBytes);
    }

    /** Makes the commit fail unless the session's user then still has {@code privileges} on the table that it writes. */
    public void requireWritePrivileges(long tableId, Collection<Privilege> privileges) {
        Catalog committed = requireNonNullElseGet(catalogs.findCachedBase(), controlPlane::getCatalog);
        AccessControl access = accessFactory.apply(requireNonNullElse(catalogs.findCachedCatalog(), committed));
        changes.addPreconditions(new Preconditions(access, committed).addPrivileges(tableId, privileges));
    }

    /** Adds the files of a succeeded write, whose ticket ends with the transaction. It needed {@code privileges}. */
    public void addWrite(long ticketId, WriteResult result, Collection<Privilege> privileges) {
        for (CatalogChange.AppendWrite write : Iterables.filter(result.changes(), CatalogChange.AppendWrite.class)) {
            requireWritePrivileges(write.tableId(), privileges);
        }
        changes.addWrite(ticketId, result);
        catalogs.invalidateCache();
        reserveMemory(0);
        if (hasSnapshot()) {
            // As in PostgreSQL, a write fails at once if its rows have changed since the snapshot.
            var _ = controlPlane.getCatalog().applyChanges(changes.listChanges(isSingleStatement()));
        }
    }

    public void dropTableOnCommit(long tableId) {
        tableIdsToDrop.add(tableId);
    }

    /** Returns the ids of the tables that were created with {@code ON COMMIT DROP}. Some may no longer exist. */
    public Set<Long> getTableIdsToDrop() {
        return Collections.unmodifiableSet(tableIdsToDrop);
    }

    public void requireWritable(String command) {
        if (settings.isReadOnly()) {
            throw new SqlException(
                    SqlState.READ_ONLY_SQL_TRANSACTION,
                    "cannot execute %s in a read-only transaction".formatted(command));
        }
    }

    public void requireBlock(String command) {
        if (status == TransactionStatus.IDLE) {
            throw new SqlException(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
        }
    }

    /** Like {@link #requireBlock}, but also accepts the implicit block of a script or a pipeline. */
    public void requireSeveralStatements(String command) {
        if (isSingleStatement()) {
            requireBlock(command);
        }
    }

    public void requireSingleStatement(String command) {
        if (!isSingleStatement()) {
            throw new SqlException(SqlState.ACTIVE_SQL_TRANSACTION, command + " cannot run inside a transaction block");
        }
    }

    public void beginBlock() {
        status = TransactionStatus.IN_BLOCK;
    }

    /** Leaves the block before a commit, so that an error from here on rolls back the whole transaction. */
    public void endBlock() {
        status = TransactionStatus.IDLE;
        truncateSavepoints(1);
    }

    public boolean hasSavepoint() {
        return savepoints.size() > 1;
    }

    public void createSavepoint(String name) {
        Savepoint outer = savepoints.getLast();
        long addedBytes = SAVEPOINT_BYTES
                + (getSettings().equals(outer.settings()) ? 0 : getSettings().estimateBytes());
        reserveMemory(addedBytes);
        addSavepoint(name, outer.savepointBytes() + addedBytes);
    }

    private void addSavepoint(String name, long savepointBytes) {
        savepoints.add(new Savepoint(name, ++lastSavepointId, changes.createMark(), getSettings(), savepointBytes));
    }

    /** Returns the id of the innermost savepoint. Later savepoints have greater ids. */
    public long getSavepointId() {
        return savepoints.getLast().id();
    }

    public void releaseSavepoint(String name) {
        truncateSavepoints(findSavepointIndex(name));
    }

    public void rollbackToSavepoint(String name) {
        truncateSavepoints(findSavepointIndex(name) + 1);
        restoreLastSavepoint(ROLLED_BACK);
        status = TransactionStatus.IN_BLOCK;
    }

    /** Undoes the work since the last savepoint. A block then accepts only a rollback. */
    public void fail(SqlError cause) {
        // A conflict must remain recognizable as retryable in the ticket.
        SqlState state = cause.state() == SqlState.SERIALIZATION_FAILURE ? cause.state() : ROLLED_BACK.state();
        // A ticket is visible to its whole team, and the message of another statement may quote a password.
        restoreLastSavepoint(new SqlError(state, ROLLED_BACK.message())
                .withDetail("A statement failed with SQLSTATE %s."
                        .formatted(cause.state().getCode())));
        if (status == TransactionStatus.IDLE) {
            startNextTransaction();
        } else {
            status = TransactionStatus.FAILED;
        }
    }

    public void rollback() {
        endBlock();
        restoreLastSavepoint(ROLLED_BACK);
        startNextTransaction();
    }

    /** Discards the changes, but keeps the savepoints and settings, because the transaction has proved to be a repeat. */
    public void discardChanges() {
        savepoints.replaceAll(savepoint -> new Savepoint(
                savepoint.name(),
                savepoint.id(),
                ChangeList.Mark.START,
                savepoint.settings(),
                savepoint.savepointBytes()));
        changes.rollbackToMark(ChangeList.Mark.START, REPEATED);
        catalogs.invalidateCache();
    }

    /** Makes the next statement take a new snapshot, if the transaction has one. */
    public void discardSnapshot() {
        if (hasSnapshot()) {
            forgetReads();
        }
    }

    /** Forgets what the transaction has read and changed, so that its only statement can run again. */
    public void restart(SqlError conflict) {
        restoreLastSavepoint(conflict);
        forgetReads();
    }

    /** Returns once the changes and {@code request} are durable. After an exception the caller must call {@link #fail}. */
    public void commit(@Nullable RequestRecord request) {
        commit(request, List.of());
    }

    /** Like the other overload, and commits {@code auditChanges} atomically with the transaction. */
    public void commit(@Nullable RequestRecord request, List<CatalogChange> auditChanges) {
        if (hasChanges() || request != null) {
            committer.commitChanges(changes, isSingleStatement(), request, auditChanges);
        }
        startNextTransaction();
    }

    /** Commits {@code change} at once and outside the transaction, if the user then has {@code privilege} on {@code tableId}. */
    void commitSeparately(CatalogChange change, long tableId, Privilege privilege, @Nullable RequestRecord request) {
        Catalog committed = controlPlane.getCatalog();
        ChangeList separateChanges = new ChangeList(controlPlane);
        separateChanges.addPreconditions(
                new Preconditions(accessFactory.apply(committed), committed).addPrivileges(tableId, Set.of(privilege)));
        separateChanges.addChange(change, 0);
        committer.commitChanges(separateChanges, /* isSingleStatement= */ true, request, List.of());
    }

    private void restoreLastSavepoint(SqlError cause) {
        Savepoint savepoint = savepoints.getLast();
        changes.rollbackToMark(savepoint.mark(), cause);
        settings.restoreSettings(savepoint.settings());
        catalogs.invalidateCache();
    }

    private void startNextTransaction() {
        changes.clear();
        tableIdsToDrop.clear();
        forgetReads();
        catalogs.clear();
        settings.removeLocalValues();
        allocation.close();
        savepoints.clear();
        addSavepoint("", 0);
        startTimeMicros = 0;
        statementCount = 0;
        isInScript = false;
    }

    private void forgetReads() {
        changes.forgetReads();
        hasAccessedData = false;
        catalogs.closeSnapshot();
    }

    private void truncateSavepoints(int savepointCount) {
        savepoints.subList(savepointCount, savepoints.size()).clear();
    }

    private int findSavepointIndex(String name) {
        for (int index = savepoints.size() - 1; index > 0; index--) {
            if (savepoints.get(index).name().equals(name)) {
                return index;
            }
        }
        throw new SqlException(
                SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"%s\" does not exist".formatted(name));
    }
}
