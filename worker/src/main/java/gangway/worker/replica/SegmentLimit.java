package gangway.worker.replica;

import com.google.common.base.Throwables;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.HistoryExpiry;
import gangway.control.catalog.SpaceExpiry;
import gangway.control.protocol.StorageManifest;
import gangway.storage.SegmentStore;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Refuses new writes before the metadata of the stored segments fills the heap. Repair is exempt, because it copies committed
 * writes. Segments cannot be revoked, so a team within its equal share may exceed a limit that other teams have reached. Thread-safe.
 */
public final class SegmentLimit {
    /** A segment takes about a third of this while it is open and a manifest lists it. */
    private static final long HEAP_BYTES_PER_SEGMENT = 2048;

    /** A table may have this many times the segments that are still free, so the largest tables are refused first. */
    private static final long MAX_TABLE_TO_FREE_RATIO = 8;

    /** The multiple of the limit that bounds the writes of teams within their shares. */
    private static final long HARD_LIMIT_FACTOR = 2;

    /** A team may have this many times the segments that are free below the hard limit, which leaves some for further teams. */
    private static final long MAX_TEAM_TO_FREE_RATIO = 2;

    /** Selects the limit for a write. */
    public enum WriteKind {
        /** {@code INSERT}, {@code UPDATE} or {@code MERGE}. */
        INSERTION,
        /** Its limit is an eighth higher, because it lets compaction merge large segments. */
        DELETION,
        /** It has no limit, because each of its segments replaces at least one. */
        COMPACTION,
        /** It has the limit of an insertion, and leaves the reserve of the disk to other writes. */
        LAYOUT_COPY,
        /** A full restore loads the tables of all teams, so only the hard limit applies. */
        RESTORE
    }

    /** {@code team} runs the write. It counts as the table's owner until a manifest names the owner. */
    public record WriteOrigin(String team, WriteKind kind) {}

    private final SegmentStore store;
    private final String workerName;
    private final long maxCount;
    private final Map<Long, String> ownersByTableId = new ConcurrentHashMap<>();

    /**
     * The tables that only a restore has written. It stages them as one team, and no manifest reports their final owners before the
     * next full comparison, so their next writer counts as the owner again.
     */
    private final Set<Long> restoredTableIds = ConcurrentHashMap.newKeySet();

    public SegmentLimit(SegmentStore store, String workerName, long heapBytes) {
        this.store = store;
        this.workerName = workerName;
        maxCount = heapBytes / HEAP_BYTES_PER_SEGMENT;
    }

    /** Tells whether the disk is nearly full, and whether the largest table is close to being refused further segments. */
    public List<HistoryExpiry.Resource> listShortages() {
        return Arrays.stream(HistoryExpiry.Resource.values())
                .filter(resource -> switch (resource) {
                    case DISK -> store.getDiskSpace().isNearlyFull();
                    case SEGMENTS -> store.countSegments() > maxCount - maxCount / SpaceExpiry.SEGMENT_RESERVE_DIVISOR;
                })
                .toList();
    }

    /** Returns null before cluster version 2. */
    public SpaceExpiry.@Nullable SegmentUsage measureUsage() {
        long maxTableCount = ownersByTableId.keySet().stream()
                .mapToLong(store::countSegments)
                .max()
                .orElse(0);
        return ClusterVersion.isActive(2)
                ? new SpaceExpiry.SegmentUsage(
                        store.countSegments(), maxCount, maxTableCount / MAX_TABLE_TO_FREE_RATIO + 1)
                : null;
    }

    public boolean isNearlyReached() {
        return store.countSegments() > maxCount * 7 / 8;
    }

    /** Returns whether {@link #checkCapacity} caused {@code failure}, on this worker or on a peer. */
    public static boolean isRefusal(Throwable failure) {
        return Throwables.getRootCause(failure) instanceof SqlException exception
                && exception.getState() == SqlState.INSUFFICIENT_RESOURCES;
    }

    /** Throws SQLSTATE 53100 if the disk is nearly full, so that the copy of a layout change does not fill it. */
    public void checkSpaceForCopy() {
        if (store.getDiskSpace().isNearlyFull()) {
            throw new SqlException(
                    SqlState.DISK_FULL,
                    "the disk of worker \"%s\" is too full for a second copy of the table".formatted(workerName),
                    "Free space on the workers, or add workers.");
        }
    }

    /** Throws SQLSTATE 53000 unless a write from {@code origin} may add segments to the table. */
    public void checkCapacity(long tableId, WriteOrigin origin) {
        if (origin.kind() == WriteKind.COMPACTION) {
            return;
        }
        if (origin.kind() == WriteKind.LAYOUT_COPY) {
            checkSpaceForCopy();
        }
        if (origin.kind() == WriteKind.RESTORE) {
            restoredTableIds.add(tableId);
        } else if (origin.kind() != WriteKind.LAYOUT_COPY && restoredTableIds.remove(tableId)) {
            ownersByTableId.put(tableId, origin.team());
        }
        String owner = ownersByTableId.computeIfAbsent(tableId, _ -> origin.team());
        long allowedCount = maxCount + (origin.kind() == WriteKind.DELETION ? maxCount / 8 : 0);
        long totalCount = store.countSegments();
        long tableCount = store.countSegments(tableId);
        if (tableCount < MAX_TABLE_TO_FREE_RATIO * (allowedCount - totalCount)
                || (origin.kind() == WriteKind.RESTORE && totalCount < HARD_LIMIT_FACTOR * maxCount)) {
            return;
        }

        Multiset<String> segmentOwners = HashMultiset.create();
        ownersByTableId.forEach((id, team) -> segmentOwners.add(team, store.countSegments(id)));
        long ownedCount = segmentOwners.count(owner);
        int teamCount = segmentOwners.elementSet().size() + (ownedCount == 0 ? 1 : 0);
        // With the whole limit as its share, a single team's largest table would leave nothing for its other tables.
        boolean isWithinShare = ownedCount < allowedCount / Math.max(2, teamCount);
        if (!isWithinShare || ownedCount >= MAX_TEAM_TO_FREE_RATIO * (HARD_LIMIT_FACTOR * maxCount - totalCount)) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "worker \"%s\" has too many segments: %s of this table, %s of team \"%s\" and %s in all, and its heap allows %s"
                            .formatted(workerName, tableCount, ownedCount, owner, totalCount, maxCount),
                    "Retry after compaction has merged them. Otherwise run VACUUM FULL, drop tables, or increase the worker's heap.");
        }
    }

    /** Records the owners in {@code manifest}. The last page of a full comparison also removes the tables without segments. */
    void updateOwners(StorageManifest manifest) {
        for (StorageManifest.TableFiles table : manifest.tables()) {
            if (table.owner() != null) {
                ownersByTableId.put(table.tableId(), table.owner());
            }
        }
        if (manifest.comparedRange() != null && manifest.comparedRange().isLast()) {
            ownersByTableId.keySet().removeIf(tableId -> store.countSegments(tableId) == 0);
            restoredTableIds.retainAll(ownersByTableId.keySet());
        }
    }
}
