package gangway.storage;

import gangway.columnar.RowIdSet;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * The ids of the rows that one segment deletes. Each is that of a row in another segment of the shard. They belong to no query's
 * memory, so the collector may free them. Thread-safe.
 */
final class Deletions {
    private record Union(RowIdSet earlierIds, RowIdSet allIds) {}

    private record PastIds(long timeMicros, RowIdSet ids) {}

    private static final SoftReference<PastIds> NO_PAST_IDS = new SoftReference<>(null);
    private static final SoftReference<RowIdSet> NO_IDS = new SoftReference<>(RowIdSet.EMPTY);
    private static final SoftReference<Union> NO_UNION = new SoftReference<>(null);

    private final SegmentFile file;
    private final boolean isEmpty;
    private final boolean hasTimes;
    private volatile SoftReference<RowIdSet> cachedIds;
    private volatile SoftReference<PastIds> latestPastIds = NO_PAST_IDS;

    /** Scans of one version thereby get the same object, and a new segment costs one union. */
    private volatile SoftReference<Union> latestUnion = NO_UNION;

    /** {@code ids} are those in the footer of {@code file}. */
    Deletions(SegmentFile file, RowIdSet ids, boolean hasTimes) {
        this.hasTimes = hasTimes;
        this.file = file;
        isEmpty = ids.isEmpty();
        cachedIds = isEmpty ? NO_IDS : new SoftReference<>(ids);
    }

    /** Returns the rows that any of {@code segments} deletes. */
    static RowIdSet collectIds(List<OpenSegment> segments) {
        RowIdSet allIds = RowIdSet.EMPTY;
        for (OpenSegment segment : segments) {
            allIds = segment.deletions().addTo(allIds);
        }
        return allIds;
    }

    /** Returns the rows that {@code segments} delete but don't hold. */
    static RowIdSet collectExternalIds(List<OpenSegment> segments) {
        RowIdSet externalIds = collectIds(segments);
        for (OpenSegment segment : segments) {
            externalIds =
                    externalIds.computeSymmetricDifference(segment.locator().filterStoredIds(externalIds));
        }
        return externalIds;
    }

    private RowIdSet addTo(RowIdSet earlierIds) {
        if (isEmpty) {
            return earlierIds;
        }
        Union union = latestUnion.get();
        if (union == null || !union.earlierIds().equals(earlierIds)) {
            union = new Union(earlierIds, earlierIds.computeUnion(loadIds()));
            latestUnion = new SoftReference<>(union);
        }
        return union.allIds();
    }

    /** Returns whether the deletions come from several commits, whose timestamps {@link #loadTimes} has. */
    boolean hasTimes() {
        return hasTimes;
    }

    boolean isEmpty() {
        return isEmpty;
    }

    /** Returns the deletions up to {@code timeMicros}, which are all of them if the segment stores no times. */
    RowIdSet loadIdsThrough(long timeMicros) {
        if (!hasTimes) {
            return loadIds();
        }
        PastIds past = latestPastIds.get();
        if (past == null || past.timeMicros() != timeMicros) {
            Map<Long, RoaringBitmap> ids = new HashMap<>();
            loadTimes().forEachDeletion((deletionMicros, writeId, rowIndex) -> {
                if (deletionMicros <= timeMicros) {
                    ids.computeIfAbsent(writeId, _ -> new RoaringBitmap()).add(rowIndex);
                }
            });
            past = new PastIds(timeMicros, RowIdSet.fromBitmaps(ids));
            latestPastIds = new SoftReference<>(past);
        }
        return past.ids();
    }

    DeletionTimes loadTimes() {
        return SegmentFooter.readFrom(file).deletionTimes();
    }

    RowIdSet loadIds() {
        RowIdSet ids = cachedIds.get();
        if (ids == null) {
            ids = RowIdSet.fromBitmaps(SegmentFooter.readFrom(file).deletionsByWriteId());
            cachedIds = new SoftReference<>(ids);
        }
        return ids;
    }
}
