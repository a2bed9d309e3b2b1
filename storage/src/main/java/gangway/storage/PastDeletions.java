package gangway.storage;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import gangway.columnar.RowIdSet;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the rows of one segment that had been deleted by a past time. Thread-safe.
 *
 * <p>No later commit or compaction changes that set, so the results for the latest few times are kept. A snapshot's reads therefore
 * neither search again after each commit, nor evict the result of current reads from the segment's other {@link RowLocator}.
 */
final class PastDeletions {
    private static final int MAX_RESULT_COUNT = 4;

    private record Result(long timeMicros, @Nullable RoaringBitmap positions) {}

    private final RowLocator locator;
    private volatile @Nullable SoftReference<List<Result>> cachedResults;

    PastDeletions(RowLocator locator) {
        this.locator = locator;
    }

    /** {@code segments} must include every segment of the shard with a row or a deletion from {@code timeMicros} or earlier. */
    static Function<OpenSegment, @Nullable RoaringBitmap> locateRows(List<OpenSegment> segments, long timeMicros) {
        Supplier<RowIdSet> deletedIds = Suppliers.memoize(() -> collectIds(segments, timeMicros));
        return segment -> segment.pastDeletions().findPositions(timeMicros, deletedIds);
    }

    private static RowIdSet collectIds(List<OpenSegment> segments, long timeMicros) {
        RowIdSet untimedIds = RowIdSet.EMPTY;
        Map<Long, RoaringBitmap> timedIds = new HashMap<>();
        for (OpenSegment segment : segments) {
            if (segment.deletions().hasTimes()) {
                segment.deletions().loadTimes().forEachDeletion((deletionMicros, writeId, rowIndex) -> {
                    if (deletionMicros <= timeMicros) {
                        timedIds.computeIfAbsent(writeId, _ -> new RoaringBitmap())
                                .add(rowIndex);
                    }
                });
            } else {
                untimedIds = untimedIds.computeUnion(segment.deletions().loadIds());
            }
        }
        return untimedIds.computeUnion(RowIdSet.fromBitmaps(timedIds));
    }

    private @Nullable RoaringBitmap findPositions(long timeMicros, Supplier<RowIdSet> deletedIds) {
        SoftReference<List<Result>> reference = cachedResults;
        List<Result> results = requireNonNullElse(reference == null ? null : reference.get(), List.of());
        for (Result result : results) {
            if (result.timeMicros() == timeMicros) {
                return result.positions();
            }
        }
        Result result = new Result(timeMicros, locator.findPositions(deletedIds.get()));
        cachedResults = new SoftReference<>(Stream.concat(Stream.of(result), results.stream())
                .limit(MAX_RESULT_COUNT)
                .toList());
        return result.positions();
    }
}
