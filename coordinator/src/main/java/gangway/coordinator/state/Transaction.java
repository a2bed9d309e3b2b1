package gangway.coordinator.state;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.coordinator.execution.Blocking;
import gangway.coordinator.execution.ControlPlane;
import gangway.coordinator.execution.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A session's current transaction: the catalog changes that it will commit in one command, and its settings.
 *
 * <p>Statements see the changes on top of the latest catalog, which gives READ COMMITTED. A transaction holds no lock
 * and no thread; a conflict is found when the changes are applied, and is reported as 40001. After a commit or rollback
 * this object stands for the next transaction.
 */
public final class Transaction {
    private static final SqlError ROLLED_BACK =
            new SqlError(SqlState.QUERY_CANCELED, "the transaction was rolled back");
    /** How long a canceled commit may still take to report its outcome. */
    private static final Duration COMMIT_GRACE_PERIOD = Duration.ofSeconds(3);

    private record Savepoint(String name, int changeCount, int writeCount, Settings settings) {}

    private record Write(long writeId, long ticketId) {}

    private final ControlPlane controlPlane;
    private final Cancellation cancellation;
    private final List<CatalogChange> changes = new ArrayList<>();
    private final List<Write> writes = new ArrayList<>();
    private final Set<Long> tableIdsToDrop = new HashSet<>();
    /** The first element is the start of the transaction. */
    private final List<Savepoint> savepoints = new ArrayList<>();

    private volatile TransactionStatus status = TransactionStatus.IDLE;
    private volatile Settings settings;
    private long startTimeMicros;
    private @Nullable Catalog overlay;
    private long overlayBaseVersion;

    Transaction(ControlPlane controlPlane, Cancellation cancellation, Settings settings) {
        this.controlPlane = controlPlane;
        this.cancellation = cancellation;
        this.settings = settings;
        startNextTransaction();
    }

    public TransactionStatus getStatus() {
        return status;
    }

    Settings getSettings() {
        return settings;
    }

    void setSettings(Settings newSettings) {
        settings = newSettings;
    }

    void recordStatementStart(long timeMicros) {
        if (startTimeMicros == 0) {
            startTimeMicros = timeMicros;
        }
    }

    long getStartTimeMicros() {
        return startTimeMicros;
    }

    public List<CatalogChange> getChanges() {
        return Collections.unmodifiableList(changes);
    }

    /** Returns the catalog replica with this transaction's changes. */
    public Catalog getCatalog() {
        Catalog replica = controlPlane.getCatalog();
        if (changes.isEmpty()) {
            overlayBaseVersion = replica.version();
            return replica;
        }
        if (overlay == null || overlayBaseVersion != replica.version()) {
            overlay = replica.applyChanges(changes);
            overlayBaseVersion = replica.version();
        }
        return overlay;
    }

    /** Validates {@code change} against the transaction's catalog and adds it. */
    public void addChange(CatalogChange change) {
        overlay = getCatalog().applyChanges(List.of(change));
        changes.add(change);
    }

    /** Adds the files of a succeeded write, whose ticket ends with the transaction. */
    public void addWrite(long ticketId, WriteResult result) {
        result.writeIds().forEach(writeId -> writes.add(new Write(writeId, ticketId)));
        result.changes().forEach(this::addChange);
    }

    public void dropTableOnCommit(long tableId) {
        tableIdsToDrop.add(tableId);
    }

    /** Returns the ids of the tables that were created with {@code ON COMMIT DROP}. Some may no longer exist. */
    public Set<Long> getTableIdsToDrop() {
        return Collections.unmodifiableSet(tableIdsToDrop);
    }

    public void requireWritable(String command) {
        if (settings.getValue(Setting.TRANSACTION_READ_ONLY).equals("on")) {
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

    public void beginBlock() {
        status = TransactionStatus.IN_BLOCK;
    }

    /** Leaves the block before a commit, so that an error from here on rolls back the whole transaction. */
    public void endBlock() {
        status = TransactionStatus.IDLE;
        truncateList(savepoints, 1);
    }

    public boolean hasSavepoint() {
        return savepoints.size() > 1;
    }

    public void createSavepoint(String name) {
        savepoints.add(new Savepoint(name, changes.size(), writes.size(), settings));
    }

    public void releaseSavepoint(String name) {
        truncateList(savepoints, findSavepointIndex(name));
    }

    public void rollbackToSavepoint(String name) {
        truncateList(savepoints, findSavepointIndex(name) + 1);
        restoreLastSavepoint(ROLLED_BACK);
        status = TransactionStatus.IN_BLOCK;
    }

    /** Undoes the work since the last savepoint. A block then accepts only a rollback. */
    public void fail(SqlError cause) {
        // A repeated request id reports the ticket's error, and a conflict must remain recognizable as retryable.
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

    /** Returns once the changes are durable. After an exception the caller must call {@link #fail}. */
    public void commit() {
        if (!changes.isEmpty() || !writes.isEmpty()) {
            cancellation.throwIfCanceled();
            List<Write> committedWrites = List.copyOf(writes);
            // From here on the commit command decides the outcome of the writes, so they must not be aborted.
            writes.clear();
            awaitCommit(
                    controlPlane.commitTransaction(List.copyOf(changes), listWriteIds(committedWrites)),
                    committedWrites);
        }
        startNextTransaction();
    }

    private void awaitCommit(CompletableFuture<Catalog> commit, List<Write> committedWrites) {
        CompletableFuture<Catalog> outcome = commit.copy();
        String advice = committedWrites.isEmpty()
                ? "the catalog will show whether it took effect"
                : "it took effect if ticket %s succeeds"
                        .formatted(committedWrites.getLast().ticketId());
        cancellation.setTarget(cause -> CompletableFuture.delayedExecutor(
                        COMMIT_GRACE_PERIOD.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> outcome.completeExceptionally(new SqlException(new SqlError(
                                SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                                "the outcome of the commit is unknown; " + advice)
                        .withDetail(cause.message())))));
        Blocking.awaitFuture(outcome);
    }

    private void restoreLastSavepoint(SqlError cause) {
        Savepoint savepoint = savepoints.getLast();
        if (writes.size() > savepoint.writeCount()) {
            controlPlane.abortWrites(listWriteIds(writes.subList(savepoint.writeCount(), writes.size())), cause);
            truncateList(writes, savepoint.writeCount());
        }
        truncateList(changes, savepoint.changeCount());
        settings = savepoint.settings();
        overlay = null;
    }

    private void startNextTransaction() {
        changes.clear();
        tableIdsToDrop.clear();
        savepoints.clear();
        settings = settings.withoutLocalValues();
        createSavepoint("");
        overlay = null;
        startTimeMicros = 0;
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

    private static List<Long> listWriteIds(List<Write> selectedWrites) {
        return selectedWrites.stream().map(Write::writeId).toList();
    }

    private static void truncateList(List<?> list, int size) {
        list.subList(size, list.size()).clear();
    }
}
