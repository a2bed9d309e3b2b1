package gangway.storage;

import gangway.columnar.RowIdSet;
import java.util.List;

/** The ids of the rows that one segment deletes. Each is that of a row in another segment of the shard. Thread-safe. */
final class Deletions {
    private record Union(RowIdSet earlierIds, RowIdSet allIds) {}

    private final RowIdSet ids;

    /** Scans of one version thereby get the same object, and a new segment costs one union. */
    private volatile Union latestUnion;

    Deletions(RowIdSet ids) {
        this.ids = ids;
        latestUnion = new Union(RowIdSet.EMPTY, ids);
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
        if (ids.isEmpty()) {
            return earlierIds;
        }
        Union union = latestUnion;
        if (!union.earlierIds().equals(earlierIds)) {
            union = new Union(earlierIds, earlierIds.computeUnion(ids));
            latestUnion = union;
        }
        return union.allIds();
    }
}
