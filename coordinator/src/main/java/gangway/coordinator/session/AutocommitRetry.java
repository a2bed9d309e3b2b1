package gangway.coordinator.session;

import static java.util.Objects.requireNonNull;

import gangway.columnar.ErrorKind;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.query.PastResolver;
import gangway.coordinator.query.StatementResult;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Transaction;
import gangway.sql.syntax.DataStatement;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a write or schema change again after a conflict, if it is its transaction's only statement or batch. Its client has then
 * seen nothing of the failed run.
 */
final class AutocommitRetry {
    private static final int MAX_RUN_COUNT = 32;
    private static final long MAX_BACKOFF_MILLIS = 256;

    /** {@code transactionId} tells whether the statement is that of the current transaction. */
    private record Write(long transactionId, PreparedStatement statement, Supplier<StatementResult> execution) {}

    private final SessionState session;
    private final Transaction transaction;
    private final TransactionControl transactionControl;
    private final Function<CatalogView, PastResolver> createResolver;
    private @Nullable Write write;
    private int runCount;

    AutocommitRetry(
            SessionState session,
            TransactionControl transactionControl,
            Function<CatalogView, PastResolver> createResolver) {
        this.createResolver = createResolver;
        this.session = session;
        this.transactionControl = transactionControl;
        transaction = session.getTransaction();
    }

    StatementResult executeWrite(PreparedStatement statement, Supplier<StatementResult> execution) {
        // The data of a COPY is not kept.
        write = statement.syntax() instanceof DataStatement.CopyFrom
                ? null
                : new Write(transaction.getSavepointId(), statement, execution);
        runCount = 1;
        return runUntilDone(execution);
    }

    boolean canRunAgain() {
        return write != null
                && write.transactionId() == transaction.getSavepointId()
                && transaction.isSingleStatement();
    }

    void forgetWrite() {
        write = null;
    }

    /** Commits an implicit transaction. Returns the new result if its statement ran again, and otherwise null. */
    @Nullable
    StatementResult commitTransaction() {
        StatementResult result = null;
        while (true) {
            try {
                transactionControl.commit();
                write = null;
                return result;
            } catch (SqlException exception) {
                if (result != null) {
                    result.close();
                }
                restartOrThrow(exception);
                result = runUntilDone(requireNonNull(write).execution());
            }
        }
    }

    private StatementResult runUntilDone(Supplier<StatementResult> execution) {
        while (true) {
            try {
                return execution.get();
            } catch (SqlException exception) {
                restartOrThrow(exception);
            }
        }
    }

    private void restartOrThrow(SqlException failure) {
        if (!canRunAgain()
                || runCount == MAX_RUN_COUNT
                || !isConflict(failure, requireNonNull(write).statement())) {
            throw failure;
        }
        transactionControl.restart(failure.getError());
        Blocking.sleep(Duration.ofMillis(
                ThreadLocalRandom.current().nextLong(Math.min(MAX_BACKOFF_MILLIS, 1L << runCount++))));
        session.getCancellation().throwIfCanceled();
    }

    /** A failed node also causes 40001, but the ticket has then used up its attempts. */
    private boolean isConflict(SqlException failure, PreparedStatement statement) {
        return failure.getError().kind() == ErrorKind.WRITE_CONFLICT
                || (failure.getState() == SqlState.SERIALIZATION_FAILURE
                        && statement.query() != null
                        && !statement
                                .query()
                                .isCurrent(createResolver.apply(session.createCatalogView(
                                        session.getServices().getControlPlane().getCatalog(), session.getSettings()))));
    }
}
