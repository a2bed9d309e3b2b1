package gangway.coordinator.cluster;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.protocol.Timeouts;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The outcome of a command that changes the managers' state. A caller that stops waiting cannot tell its client that the command has
 * failed, so it reports the result of {@link #abandonCommand} instead.
 */
public final class CommandFuture extends CompletableFuture<Catalog> {
    public static final String CATALOG_ADVICE = "the catalog will show whether it took effect";

    /** How long an abandoned command may still take to report its outcome. */
    private static final Duration GRACE_PERIOD = Duration.ofSeconds(3);

    private final Consumer<SqlError> withdrawCommand;

    CommandFuture(Consumer<SqlError> withdrawCommand) {
        this.withdrawCommand = withdrawCommand;
    }

    /**
     * Fails the command with {@code cause} if it has not been sent. Otherwise it fails {@code outcome}, a copy of this future, with
     * SQLSTATE 08007 and {@code advice}, unless the managers answer within the grace period.
     */
    public void abandonCommand(CompletableFuture<?> outcome, SqlError cause, String advice) {
        withdrawCommand.accept(cause);
        SqlError error = new SqlError(
                        SqlState.TRANSACTION_RESOLUTION_UNKNOWN, "the outcome of the commit is unknown; " + advice)
                .withDetail(cause.message())
                .withHint(
                        "It can take effect until the coordinator's lease ends, %s s after the managers last heard from it."
                                .formatted(Timeouts.LEASE_DURATION_MILLIS / 1000));
        CompletableFuture.delayedExecutor(GRACE_PERIOD.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> outcome.completeExceptionally(new SqlException(error)));
    }
}
