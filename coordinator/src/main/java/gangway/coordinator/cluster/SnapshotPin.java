package gangway.coordinator.cluster;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.SnapshotAttributes;
import gangway.control.protocol.Command;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps the files of one catalog version on the workers, until it is closed or the coordinator's lease ends. Thread-safe. */
public final class SnapshotPin implements AutoCloseable {
    public final CompletableFuture<Catalog> catalog = new CompletableFuture<>();

    private final ControlPlane controlPlane;
    private final long requestId;
    private volatile @Nullable SqlError endCause;
    private volatile @Nullable SnapshotAttributes attributes;
    private volatile long catalogVersion = Long.MAX_VALUE;

    private volatile Supplier<Future<?>> timeoutScheduler = () -> CompletableFuture.completedFuture(null);
    private volatile Future<?> timeout = timeoutScheduler.get();

    SnapshotPin(ControlPlane controlPlane, long requestId) {
        this.controlPlane = controlPlane;
        this.requestId = requestId;
    }

    /** Completes with the pinned version, which includes every commit that preceded the pin's creation. */
    public CompletableFuture<Catalog> getCatalog() {
        return catalog.copy();
    }

    /** Replaces the pinned version, which must have arrived, by the result of {@link Catalog#discardWriteHistories}, and returns that. */
    public Catalog discardWriteHistories(Set<Long> keptTableIds) {
        Catalog reduced = catalog.resultNow().discardWriteHistories(keptTableIds);
        catalog.obtrudeValue(reduced);
        requireNonNull(attributes).replaceSnapshot(reduced);
        return reduced;
    }

    /** Throws 40001 if the pin is known to have ended. Before that is known, a read of a deleted file fails. */
    public void checkHeld() {
        SqlError cause = endCause;
        if (cause != null) {
            throw new SqlException(cause);
        }
    }

    /** Returns the latest privileges on the objects of the pinned version, or null if the pin never had that version. */
    public @Nullable SnapshotAttributes findAttributes() {
        return attributes;
    }

    /** Returns whether the pin still keeps a catalog version below {@code endVersion}. */
    public boolean holdsVersionBefore(long endVersion) {
        return endCause == null && catalogVersion < endVersion;
    }

    void startTracking(Catalog pinnedCatalog) {
        catalogVersion = pinnedCatalog.version();
        attributes = new SnapshotAttributes(pinnedCatalog);
    }

    void trackChanges(List<CatalogChange> changes) {
        SnapshotAttributes tracked = attributes;
        if (tracked != null) {
            tracked.applyChanges(changes);
        }
    }

    void markEnded() {
        if (endCause == null) {
            endCause = Command.PinSnapshot.LEASE_EXPIRED;
        }
    }

    /** Closes the pin after {@code timeoutMillis}, and then makes {@link #checkHeld} throw {@code cause}. */
    public void startTimeout(long timeoutMillis, SqlError cause) {
        timeoutScheduler =
                () -> ForkJoinPool.commonPool().schedule(() -> expire(cause), timeoutMillis, TimeUnit.MILLISECONDS);
        restartTimeout();
    }

    /** Makes the timeout of {@link #startTimeout} count from now, unless it has passed. */
    public void restartTimeout() {
        timeout.cancel(false);
        timeout = timeoutScheduler.get();
    }

    private void expire(SqlError cause) {
        endCause = cause;
        close();
    }

    @Override
    public void close() {
        timeout.cancel(false);
        markEnded();
        controlPlane.releaseSnapshot(requestId);
    }
}
