package gangway.coordinator.state;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.ticket.RequestRecord;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.cluster.WriteVerifier;
import gangway.coordinator.execution.TransactionCommit;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends a session's commits and waits for their outcome. */
record TransactionCommitter(ControlPlane controlPlane, WriteVerifier verifier, Cancellation cancellation) {
    /** How long a canceled commit may still take to report its outcome. */
    private static final Duration COMMIT_GRACE_PERIOD = Duration.ofSeconds(3);

    private static final Duration MAX_UNVERIFIED_WRITE_AGE = Duration.ofSeconds(1);

    /** Returns once the changes and {@code request} are durable. If this throws, {@code changes} has the writes to abort. */
    void commitChanges(
            ChangeList changes,
            boolean isSingleStatement,
            @Nullable RequestRecord request,
            List<CatalogChange> auditChanges) {
        List<ChangeList.Write> writes = changes.listWrites();
        List<CatalogChange> verifiedChanges = verifyChanges(changes.listChanges(isSingleStatement), writes);
        cancellation.throwIfCanceled();
        changes.releaseWrites();
        awaitCommit(
                new TransactionCommit(
                                ImmutableList.copyOf(Iterables.concat(verifiedChanges, auditChanges)),
                                ChangeList.listWriteIds(writes),
                                request)
                        .sendCommit(controlPlane),
                writes);
    }

    /** Returns the changes without the lost copies of their files. It skips the writes that this request has only just stored. */
    private List<CatalogChange> verifyChanges(List<CatalogChange> changes, List<ChangeList.Write> writes) {
        long nowNanos = System.nanoTime();
        Set<Long> writeIds = writes.stream()
                .filter(write -> !cancellation.isActiveSince(write.endNanos())
                        || nowNanos - write.endNanos() > MAX_UNVERIFIED_WRITE_AGE.toNanos())
                .map(ChangeList.Write::writeId)
                .collect(Collectors.toSet());
        return writeIds.isEmpty() ? changes : cancellation.awaitFuture(verifier.verifyWrites(changes, writeIds));
    }

    private void awaitCommit(CompletableFuture<Catalog> commit, List<ChangeList.Write> committedWrites) {
        CompletableFuture<Catalog> outcome = commit.copy();
        String advice = committedWrites.isEmpty()
                ? "the catalog will show whether it took effect"
                : "it took effect if ticket %s succeeds"
                        .formatted(committedWrites.getLast().ticketId());
        cancellation.setTarget(cause -> {
            controlPlane.withdrawCommit(commit, cause);
            CompletableFuture.delayedExecutor(COMMIT_GRACE_PERIOD.toMillis(), TimeUnit.MILLISECONDS)
                    .execute(() -> outcome.completeExceptionally(new SqlException(new SqlError(
                                    SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                                    "the outcome of the commit is unknown; " + advice)
                            .withDetail(cause.message()))));
        });
        Blocking.awaitFuture(outcome);
    }
}
