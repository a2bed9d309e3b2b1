package gangway.coordinator.state;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.CommandFuture;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stops the request that a session is serving, on behalf of another thread or a timer. Thread-safe.
 *
 * <p>A cancellation that arrives between requests is ignored. One that arrives between two statements of a request
 * stops the second.
 */
public final class Cancellation {
    public static final SqlError USER_REQUEST =
            new SqlError(SqlState.QUERY_CANCELED, "canceling statement due to user request");

    private volatile @Nullable SqlError error;
    private @Nullable Consumer<SqlError> target;
    private boolean isActive;
    private long activeSinceNanos;
    private boolean isTerminated;

    synchronized void startRequest() {
        if (!isActive) {
            isActive = true;
            activeSinceNanos = System.nanoTime();
        }
    }

    synchronized void endRequest() {
        isActive = false;
        target = null;
        if (!isTerminated) {
            error = null;
        }
    }

    /** Returns whether the current request started at or before {@code timeNanos}. */
    public synchronized boolean isActiveSince(long timeNanos) {
        return isActive && timeNanos - activeSinceNanos >= 0;
    }

    public synchronized boolean isTerminated() {
        return isTerminated;
    }

    public void cancelRequest(SqlError cause) {
        signalError(cause, false);
    }

    /** Cancels the current request and every later one. */
    void terminate(SqlError cause) {
        signalError(cause, true);
    }

    /** Like {@link #terminate} if no request is active and {@code isAllowed}. Returns whether the session is terminated. */
    synchronized boolean terminateIfIdle(SqlError cause, BooleanSupplier isAllowed) {
        if (!isActive && isAllowed.getAsBoolean()) {
            terminate(cause);
        }
        return isTerminated;
    }

    private void signalError(SqlError cause, boolean isFinal) {
        Consumer<SqlError> currentTarget;
        synchronized (this) {
            if (isTerminated || !(isActive || isFinal)) {
                return;
            }
            isTerminated = isFinal;
            error = cause;
            currentTarget = target;
        }
        if (currentTarget != null) {
            currentTarget.accept(toCancelError(cause));
        }
    }

    /** Returns the error that ends the connection, or null if the session is not terminated. */
    public synchronized @Nullable SqlError findTerminationError() {
        return isTerminated ? error : null;
    }

    public void throwIfCanceled() {
        SqlError currentError = error;
        if (currentError != null) {
            throw new SqlException(currentError);
        }
    }

    /** Names the action that unblocks the session's thread from now on. It runs at once if the request is canceled. */
    public void setTarget(Consumer<SqlError> newTarget) {
        synchronized (this) {
            target = newTarget;
        }
        SqlError currentError = error;
        if (currentError != null) {
            newTarget.accept(toCancelError(currentError));
        }
    }

    /** Waits until the request is canceled, or for a {@link CommandFuture} until its outcome is known or reported as unknown. */
    public <T> T awaitFuture(CompletableFuture<T> future) {
        return awaitFuture(future, CommandFuture.CATALOG_ADVICE);
    }

    <T> T awaitFuture(CompletableFuture<T> future, String unknownOutcomeAdvice) {
        CompletableFuture<T> copy = future.copy();
        setTarget(cause -> {
            if (future instanceof CommandFuture command) {
                command.abandonCommand(copy, cause, unknownOutcomeAdvice);
            } else {
                copy.completeExceptionally(new SqlException(cause));
            }
        });
        return Blocking.awaitFuture(copy);
    }

    /** A ticket counts as cancelled only with SQLSTATE 57014, whatever the client is told. */
    private static SqlError toCancelError(SqlError cause) {
        return new SqlError(SqlState.QUERY_CANCELED, cause.message());
    }
}
