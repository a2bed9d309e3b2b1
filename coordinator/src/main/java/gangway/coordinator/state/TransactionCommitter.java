package gangway.coordinator.state;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import gangway.control.catalog.CatalogChange;
import gangway.control.ticket.RequestRecord;
import gangway.coordinator.cluster.CommandFuture;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.cluster.WriteVerifier;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends a session's commits and waits for their outcome. */
record TransactionCommitter(ControlPlane controlPlane, WriteVerifier verifier, Cancellation cancellation) {
    private static final Duration MAX_UNVERIFIED_WRITE_AGE = Duration.ofSeconds(1);

    /** Returns once the changes and {@code request} are durable. If this throws, {@code changes} has the writes to abort. */
    void commitChanges(
            ChangeList changes,
            boolean isSingleStatement,
            @Nullable RequestRecord request,
            List<CatalogChange> auditChanges) {
        List<ChangeList.Write> writes = changes.listWrites();
        List<CatalogChange> verifiedChanges = verifyChanges(changes.listChanges(isSingleStatement), writes);
        CompletableFuture<?> pause = controlPlane.getWritePauses().findPauseOfCommit(verifiedChanges);
        if (pause != null) {
            cancellation.awaitFuture(pause);
        }
        cancellation.throwIfCanceled();
        changes.releaseWrites();
        cancellation.awaitFuture(
                controlPlane.commitTransaction(
                        ImmutableList.copyOf(Iterables.concat(verifiedChanges, auditChanges)),
                        ChangeList.listWriteIds(writes),
                        request),
                writes.isEmpty()
                        ? CommandFuture.CATALOG_ADVICE
                        : "it took effect if ticket %s succeeds"
                                .formatted(writes.getLast().ticketId()));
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
}
