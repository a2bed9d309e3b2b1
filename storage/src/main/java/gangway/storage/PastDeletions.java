package gangway.storage;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import gangway.columnar.RowIdSet;
import java.lang.ref.SoftReference;
import java.util.Arrays;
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
 * <p>The results for the latest few times are kept. A snapshot's reads therefore neither search again after each commit, nor evict the
 * result of current reads from the segment's other {@link RowLocator}. A result also names the segments whose deletions it has, because
 * a forced recovery can undo the deletions of a past time.
 */
final class PastDeletions {
    private static final int MAX_RESULT_COUNT = 4;

    private record Result(
            long timeMicros,
            long[] deletingWriteIds,
            RowIdSet ids,
            @Nullable RoaringBitmap positions) {}

    /** The deletions of one shard up to one time, for one scan. */
    private static final class Lookup {
        final long timeMicros;
        final long[] deletingWriteIds;
        final Supplier<RowIdSet> ids;
        private final Map<RowIdSet, Boolean> comparisons = new HashMap<>();

        Lookup(List<OpenSegment> segments, long timeMicros) {
            this.timeMicros = timeMicros;
            List<OpenSegment> deleting = segments.stream()
                    .filter(segment -> !segment.deletions().isEmpty())
                    .toList();
            deletingWriteIds = deleting.stream()
                    .mapToLong(segment -> segment.file().getId().writeId())
                    .toArray();
            ids = Suppliers.memoize(() -> deleting.stream()
                    .map(segment -> segment.deletions().loadIdsThrough(timeMicros))
                    .reduce(RowIdSet.EMPTY, RowIdSet::computeUnion));
        }

        /** A compaction changes the segments, but not these ids. */
        boolean hasIds(RowIdSet otherIds) {
            return comparisons.computeIfAbsent(
                    otherIds,
                    _ -> ids.get().computeSymmetricDifference(otherIds).isEmpty());
        }
    }

    private final RowLocator locator;
    private volatile @Nullable SoftReference<List<Result>> cachedResults;

    PastDeletions(RowLocator locator) {
        this.locator = locator;
    }

    /** {@code segments} must include every segment of the shard with a row or a deletion from {@code timeMicros} or earlier. */
    static Function<OpenSegment, @Nullable RoaringBitmap> locateRows(List<OpenSegment> segments, long timeMicros) {
        Lookup lookup = new Lookup(segments, timeMicros);
        return segment -> lookup.deletingWriteIds.length == 0
                ? null
                : segment.pastDeletions().findPositions(lookup);
    }

    private @Nullable RoaringBitmap findPositions(Lookup lookup) {
        SoftReference<List<Result>> reference = cachedResults;
        List<Result> results = requireNonNullElse(reference == null ? null : reference.get(), List.of());
        Result earlier = Iterables.find(results, result -> result.timeMicros() == lookup.timeMicros, null);
        if (earlier != null && Arrays.equals(earlier.deletingWriteIds(), lookup.deletingWriteIds)) {
            return earlier.positions();
        }
        Result result = new Result(
                lookup.timeMicros,
                lookup.deletingWriteIds,
                lookup.ids.get(),
                earlier != null && lookup.hasIds(earlier.ids())
                        ? earlier.positions()
                        : locator.findPositions(lookup.ids.get()));
        cachedResults = new SoftReference<>(Stream.concat(
                        Stream.of(result), results.stream().filter(other -> other.timeMicros() != lookup.timeMicros))
                .limit(MAX_RESULT_COUNT)
                .toList());
        return result.positions();
    }
}
