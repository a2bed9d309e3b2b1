package gangway.coordinator.state;

import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import gangway.columnar.ClusterVersion;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.CatalogOverlay;
import gangway.control.catalog.SnapshotAttributes;
import gangway.control.catalog.Team;
import gangway.control.catalog.TeamSettings;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.execution.TableSnapshot;
import gangway.coordinator.execution.TransactionView;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The catalog that a transaction sees: its changes on top of its snapshot, or of the latest version. */
final class TransactionCatalog {
    private record CachedOverlay(Catalog overlay, Catalog base) {}

    private final ControlPlane controlPlane;
    private final Cancellation cancellation;
    private final SessionMemory memory;
    private final ChangeList changes;
    private final BooleanSupplier isSingleStatement;

    private volatile @Nullable TransactionSnapshot snapshot;
    private volatile @Nullable Catalog fixedReplica;
    private CatalogOverlay catalogOverlay = new CatalogOverlay();

    /** The last result of {@link #getCatalog} with any later changes, or null if it must be computed again. */
    private @Nullable Catalog overlay;

    /** The committed version on which the last result of {@link #getCatalog} was based. */
    private @Nullable Catalog overlayBase;

    private long overlayReplicaVersion;

    /** Holds the cache of a transaction with changes between requests, while the heap has room for it. */
    private @Nullable SoftReference<CachedOverlay> releasedCache;

    TransactionCatalog(
            ControlPlane controlPlane,
            Cancellation cancellation,
            SessionMemory memory,
            ChangeList changes,
            BooleanSupplier isSingleStatement) {
        this.controlPlane = controlPlane;
        this.cancellation = cancellation;
        this.memory = memory;
        this.changes = changes;
        this.isSingleStatement = isSingleStatement;
    }

    TransactionView captureView() {
        List<Long> ticketIds =
                changes.listWrites().stream().map(ChangeList.Write::ticketId).toList();
        return new TransactionView(
                changes.listChanges(isSingleStatement.getAsBoolean()),
                snapshot == null ? null : snapshot.pin(),
                () -> controlPlane.getOpenWriteTicketIds().containsAll(ticketIds),
                snapshot == null ? catalogOverlay::applyChanges : createSnapshotOverlay(catalogOverlay));
    }

    Catalog getCatalog() {
        Catalog replica = requireNonNullElseGet(fixedReplica, controlPlane::getCatalog);
        if (snapshot != null) {
            snapshot.pin().checkHeld();
        }
        CachedOverlay released = releasedCache == null ? null : releasedCache.get();
        releasedCache = null;
        if (released != null) {
            overlay = released.overlay();
            overlayBase = released.base();
        }
        if (overlay == null || overlayReplicaVersion != replica.version()) {
            TransactionView view = captureView();
            overlayBase = view.selectBase(replica);
            overlay = view.overlay().apply(overlayBase, view.changes());
            overlayReplicaVersion = replica.version();
        }
        return overlay;
    }

    /** Like {@link #getCatalog}, but stays on the version of the last call if it can. */
    Catalog getLastCatalog() {
        return overlay != null ? overlay : getCatalog();
    }

    /** Returns the committed version of the last call of {@link #getCatalog}, or null if it has been released. */
    @Nullable
    Catalog findCachedBase() {
        return overlayBase;
    }

    /** Returns the cached result of {@link #getCatalog}, or null. */
    @Nullable
    Catalog findCachedCatalog() {
        return overlay;
    }

    /** Validates {@code change} against {@link #getLastCatalog}, and includes it there. The caller adds it to the list. */
    void applyChange(CatalogChange change) {
        overlay = getLastCatalog().applyChanges(List.of(change));
    }

    /** Must follow any other change of the list. */
    void invalidateCache() {
        releasedCache = null;
        overlay = null;
    }

    /** Drops every strong reference to a version other than the snapshot. */
    void releaseCache() {
        if (overlay != null && overlayBase != null && !changes.isEmpty()) {
            releasedCache = new SoftReference<>(new CachedOverlay(overlay, overlayBase));
        }
        overlay = null;
        overlayBase = null;
    }

    /** Prepares for the next transaction. The snapshot must be closed. */
    void clear() {
        invalidateCache();
        releaseCache();
        catalogOverlay = new CatalogOverlay();
    }

    void setFixedReplica(@Nullable Catalog replica) {
        fixedReplica = replica;
    }

    boolean hasSnapshot() {
        return snapshot != null;
    }

    /** Thread-safe. */
    @Nullable
    SnapshotAttributes findSnapshotAttributes() {
        TransactionSnapshot current = snapshot;
        return current == null ? null : current.pin().findAttributes();
    }

    /** Thread-safe. */
    boolean hasSnapshotBefore(long catalogVersion) {
        TransactionSnapshot current = snapshot;
        return current != null && current.pin().holdsVersionBefore(catalogVersion);
    }

    void takeSnapshot(String teamName) {
        snapshot = pinLatestVersion(teamName, 0);
        invalidateCache();
    }

    /** From cluster version 2, a layout change treats the pin as an open write. So it waits for a pause, like a new write. */
    TableSnapshot takeTableSnapshot(long tableId, String teamName) {
        boolean isOpenWrite = ClusterVersion.isActive(2);
        while (true) {
            TransactionSnapshot pinned = pinLatestVersion(teamName, isOpenWrite ? tableId : 0);
            // Only now does the replica have every pause that preceded the pin.
            CompletableFuture<?> pause = isOpenWrite
                    ? controlPlane
                            .getWritePauses()
                            .findPauseOfWrite(tableId, captureView().changes())
                    : null;
            if (pause == null) {
                return new TableSnapshot(tableId, pinned.pin(), isOpenWrite, pinned::close);
            }
            pinned.close();
            cancellation.awaitFuture(pause);
        }
    }

    private TransactionSnapshot pinLatestVersion(String teamName, long writtenTableId) {
        Team team = controlPlane.getCatalog().teams().get(teamName);
        return TransactionSnapshot.takeSnapshot(
                controlPlane,
                cancellation,
                memory,
                teamName,
                (team == null ? TeamSettings.DEFAULT : team.settings()).maxRunTimeMillis(),
                writtenTableId,
                Streams.stream(Iterables.filter(
                                changes.listChanges(isSingleStatement.getAsBoolean()), CatalogChange.AppendWrite.class))
                        .map(CatalogChange.AppendWrite::tableId)
                        .collect(ImmutableSet.toImmutableSet()));
    }

    void closeSnapshot() {
        if (snapshot != null) {
            snapshot.close();
            snapshot = null;
            invalidateCache();
        }
    }

    /** A snapshot may lack a privilege that was granted after it, so only the latest version can tell if one is lost. */
    private static BiFunction<Catalog, List<CatalogChange>, Catalog> createSnapshotOverlay(CatalogOverlay overlay) {
        return (base, changes) -> overlay.applyChanges(
                base,
                changes.stream()
                        .filter(change -> !(change instanceof CatalogChange.PrivilegePrecondition))
                        .toList());
    }
}
