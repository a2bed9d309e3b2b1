package gangway.storage;

import com.google.common.collect.ImmutableList;
import gangway.columnar.RowIdSet;
import gangway.columnar.ValueDomain;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Translates a {@link RowVisibility} into the positions that a scan skips, and filters on the stored timestamps. */
final class HiddenRows {
    private HiddenRows() {}

    /** Returns a function from each of a shard's {@code segments} to its skipped positions, or to null if there are none. */
    static Function<OpenSegment, @Nullable RoaringBitmap> locateRows(
            RowVisibility visibility, List<OpenSegment> segments) {
        if (visibility instanceof RowVisibility.Past(long timeMicros)) {
            return PastDeletions.locateRows(segments, timeMicros);
        }
        RowIdSet deletedIds = Deletions.collectIds(segments);
        return segment -> {
            RoaringBitmap positions = segment.locator().findPositions(deletedIds);
            return visibility instanceof RowVisibility.Live
                    ? positions
                    : RoaringBitmap.flip(
                            positions == null ? new RoaringBitmap() : positions,
                            0L,
                            segment.rowGroups().stream()
                                    .mapToLong(RowGroup::getRowCount)
                                    .sum());
        };
    }

    static List<ColumnFilter> addTimeFilters(RowVisibility visibility, List<ColumnFilter> filters) {
        if (!(visibility instanceof RowVisibility.Past(long timeMicros))) {
            return filters;
        }
        return ImmutableList.<ColumnFilter>builder()
                .add(new ColumnFilter(
                        StoredColumn.INSERTION_TIME, new ValueDomain.Range(null, false, timeMicros, true)))
                .add(new ColumnFilter(
                        StoredColumn.DELETION_TIME, new ValueDomain.Range(timeMicros, false, null, false)))
                .addAll(filters)
                .build();
    }
}
