package gangway.coordinator.session;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.ddl.DropPlanner;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.query.StatementResult;
import gangway.coordinator.state.RequestIds;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Setting;
import gangway.coordinator.state.Transaction;
import gangway.coordinator.state.TransactionStatus;
import gangway.sql.syntax.SessionStatement;
import java.util.function.Supplier;

/** Starts and ends a session's transactions, together with the buffered rows and portals that belong to them. */
final class TransactionControl {
    private final SessionState session;
    private final Transaction transaction;
    private final QueryRunner queries;
    private final Portals portals;
    /** The modes of a failed block that has no savepoint, whose settings have been rolled back. */
    private SessionStatement.TransactionModes failedBlockModes = new SessionStatement.TransactionModes(null, null);

    private final RequestIds requestIds;

    TransactionControl(SessionState session, QueryRunner queries, Portals portals) {
        this.session = session;
        this.queries = queries;
        this.portals = portals;
        transaction = session.getTransaction();
        requestIds = session.getRequestIds();
    }

    void beginBlock(SessionStatement.TransactionModes modes) {
        if (transaction.getStatus() != TransactionStatus.IDLE) {
            session.sendWarning(SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
        }
        applyModes(modes, false);
        transaction.beginBlock();
        requestIds.attachPendingId();
    }

    void applyModes(SessionStatement.TransactionModes modes, boolean isSessionDefault) {
        String prefix = isSessionDefault ? "default_" : "";
        if (modes.isolationLevel() != null) {
            session.getSettingEditor()
                    .changeSetting(
                            prefix + Setting.TRANSACTION_ISOLATION.getSqlName(),
                            modes.isolationLevel(),
                            !isSessionDefault);
        }
        if (modes.isReadOnly() != null) {
            session.getSettingEditor()
                    .changeSetting(
                            prefix + Setting.TRANSACTION_READ_ONLY.getSqlName(),
                            modes.isReadOnly().toString(),
                            !isSessionDefault);
        }
    }

    private SessionStatement.TransactionModes getModes() {
        if (transaction.getStatus() == TransactionStatus.FAILED && !transaction.hasSavepoint()) {
            return failedBlockModes;
        }
        return new SessionStatement.TransactionModes(
                session.getSettings().getValue(Setting.TRANSACTION_ISOLATION),
                session.getSettings().getValue(Setting.TRANSACTION_READ_ONLY).equals("on"));
    }

    /** Runs {@code COMMIT} or {@code ROLLBACK} and returns the command tag. A failed block is always rolled back. */
    String endBlock(boolean isCommit, boolean isChained) {
        if (!isChained) {
            return endBlock(isCommit);
        }
        transaction.requireBlock((isCommit ? "COMMIT" : "ROLLBACK") + " AND CHAIN");
        SessionStatement.TransactionModes modes = getModes();
        String tag = endBlock(isCommit);
        beginBlock(modes);
        return tag;
    }

    private String endBlock(boolean isCommit) {
        if (transaction.getStatus() == TransactionStatus.IDLE) {
            session.sendWarning(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
        }
        if (isCommit && transaction.getStatus() != TransactionStatus.FAILED) {
            commit();
            return "COMMIT";
        }
        rollback();
        return "ROLLBACK";
    }

    /** Returns whether the transaction repeats a committed one. If so, what it wrote before it had its id is discarded. */
    boolean detectRepeat() {
        boolean wasKnown = requestIds.isKnownRepeat();
        boolean isRepeat = requestIds.isRepeat();
        if (isRepeat) {
            queries.discardInserts();
            transaction.discardChanges();
            // The original's writes have taken values that this session does not know.
            session.getSequences().forgetValues();
            if (!wasKnown) {
                // The snapshot may lack the original's writes, which replace the discarded ones.
                transaction.discardSnapshot();
            }
            requestIds.checkSkippedTemporaryNames();
        }
        return isRepeat;
    }

    /**
     * Runs {@code action}, and runs it again as part of a repeat if a concurrent transaction has meanwhile committed one of
     * the request ids. The first run may then have seen the writes of both, or have conflicted with the other's.
     */
    <T> T retryAsRepeat(Supplier<T> action) {
        long readCount = transaction.getReadCount();
        T result;
        try {
            result = action.get();
        } catch (SqlException exception) {
            if (!requestIds.mayBecomeRepeat() || !detectRepeatAfter(exception)) {
                throw exception;
            }
            return action.get();
        }
        if (!requestIds.mayBecomeRepeat() || transaction.getReadCount() == readCount) {
            return result;
        }
        boolean isValid = false;
        try {
            requestIds.invalidateChecks();
            isValid = !detectRepeat();
        } finally {
            if (!isValid && result instanceof StatementResult unusedResult) {
                unusedResult.close();
            }
        }
        return isValid ? result : action.get();
    }

    /** Asks the managers again, unless {@code failure} means that the client no longer waits for them. */
    private boolean detectRepeatAfter(SqlException failure) {
        if (failure.getState() == SqlState.QUERY_CANCELED
                || failure.getState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
            return false;
        }
        requestIds.invalidateChecks();
        return detectRepeat();
    }

    void flushInserts() {
        var _ = retryAsRepeat(() -> {
            queries.flushInserts();
            return true;
        });
    }

    void commit() {
        transaction.endBlock();
        portals.closeBeforeCommit();
        portals.awaitHeldResults();
        if (!requestIds.hasStatements() && !transaction.hasChanges()) {
            transaction.commit(null);
        } else if (detectRepeat() || !tryCommitChanges()) {
            session.getRecorder().recordFailedCommit();
            requestIds.requireCompleteRepeat();
            transaction.commit(null);
        }
        session.getRecorder().recordCommit();
        session.getSequences().endTransaction();
        requestIds.startNextTransaction();
        portals.holdAfterCommit();
    }

    /** Returns false if a concurrent transaction has committed one of the request ids. */
    private boolean tryCommitChanges() {
        try {
            queries.flushInserts();
            if (!transaction.getTableIdsToDrop().isEmpty()) {
                DropPlanner.planTableDrops(transaction.getCatalog(), transaction.getTableIdsToDrop())
                        .forEach(transaction::addChange);
            }
            session.checkDefinitionLimits();
            session.commitChanges();
            return true;
        } catch (SqlException exception) {
            if (detectRepeatAfter(exception)) {
                return false;
            }
            throw exception;
        }
    }

    /** Undoes a transaction of one statement, but keeps its request ids. */
    void restart(SqlError conflict) {
        queries.discardInserts();
        transaction.restart(conflict);
        session.getSequences().endTransaction();
        session.getRecorder().recordFailedCommit();
        requestIds.clearStatements();
    }

    void rollback() {
        queries.discardInserts();
        portals.closeAfterRollback();
        transaction.rollback();
        session.getSequences().endTransaction();
        session.getRecorder().recordRollback(/* isWholeTransaction= */ true);
        requestIds.startNextTransaction();
    }

    void rollbackToSavepoint(String name) {
        transaction.requireBlock("ROLLBACK TO SAVEPOINT");
        queries.discardInserts();
        transaction.rollbackToSavepoint(name);
        session.getSequences().forgetUndoneValues();
        session.getRecorder().recordRollback(/* isWholeTransaction= */ false);
        portals.closeSinceSavepoint(transaction.getSavepointId());
        requestIds.recordRollback(transaction.getSavepointId());
    }

    void fail(SqlError cause) {
        queries.discardInserts();
        if (!transaction.hasSavepoint()) {
            portals.closeAfterRollback();
        }
        session.getRecorder().failStatement(cause);
        failedBlockModes = getModes();
        transaction.fail(cause);
        if (transaction.getStatus() == TransactionStatus.IDLE) {
            // The id was meant for the failed statement, and must not pass to the next one.
            requestIds.attachPendingId();
            requestIds.startNextTransaction();
            session.getSequences().endTransaction();
        }
    }

    /** A snapshot keeps the tables readable as they are, which is all that this lock promises. */
    void lockForReading(SessionStatement.LockForReading lock) {
        transaction.requireSeveralStatements("LOCK TABLE");
        if (!session.getSettings().getValue(Setting.TRANSACTION_ISOLATION).equals("repeatable read")) {
            throw SqlException.createUnsupported("LOCK outside a REPEATABLE READ transaction");
        }
        session.synchronizeCatalog();
        lock.tables().forEach(session.getCatalogView()::requireRelation);
    }
}
