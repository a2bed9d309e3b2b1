package gangway.storage;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import gangway.columnar.RowIdSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/** The deletions in the inputs of one shard's compaction, with their commit timestamps. Not thread-safe. */
public final class CompactionInputs {
    /** An uncompacted segment with this many deletions is searched by itself, so that they take no heap each. */
    private static final long MIN_UNINDEXED_DELETION_COUNT = 1 << 16;

    private record LargeDeletion(long timeMicros, RowIdSet ids) {}

    private final List<OpenSegment> segments;
    private final LongUnaryOperator getCommitTime;

    /** {@code getCommitTime} gives the timestamp of a write, which counts for a segment that stores none. */
    CompactionInputs(List<OpenSegment> segments, LongUnaryOperator getCommitTime) {
        this.segments = segments;
        this.getCommitTime = getCommitTime;
    }

    /** Returns the deletions that the compaction must keep, because their rows are in other segments. */
    public DeletionTimes findExternalDeletions() {
        RowIdSet externalIds = Deletions.collectExternalIds(segments);
        DeletionTimes.Builder external = new DeletionTimes.Builder();
        for (OpenSegment segment : externalIds.isEmpty() ? List.<OpenSegment>of() : segments) {
            visitDeletions(segment, (timeMicros, writeId, rowIndex) -> {
                if (containsRow(externalIds, writeId, rowIndex)) {
                    external.acceptDeletion(timeMicros, writeId, rowIndex);
                }
            });
        }
        return external.build();
    }

    /** Returns a function from the write id and the row index of each deleted row to the time of its deletion. */
    public LongBinaryOperator indexDeletions() {
        List<LargeDeletion> largeDeletions = new ArrayList<>();
        List<Long> times = new ArrayList<>();
        // Each entry has the row index in its upper half, and an index into times in its lower half.
        Map<Long, LongStream.Builder> builders = new HashMap<>();
        for (OpenSegment segment : segments) {
            RowIdSet ids = segment.deletions().loadIds();
            if (!segment.deletions().hasTimes() && countRows(ids) >= MIN_UNINDEXED_DELETION_COUNT) {
                largeDeletions.add(new LargeDeletion(getCommitTime(segment), ids));
                continue;
            }
            visitDeletions(segment, (timeMicros, writeId, rowIndex) -> {
                if (times.isEmpty() || times.getLast() != timeMicros) {
                    times.add(timeMicros);
                }
                builders.computeIfAbsent(writeId, _ -> LongStream.builder())
                        .add((long) rowIndex << Integer.SIZE | (times.size() - 1));
            });
        }
        Map<Long, long[]> entriesByWriteId = Map.copyOf(Maps.transformValues(
                builders, builder -> builder.build().sorted().toArray()));
        return (writeId, rowIndex) -> {
            long[] entries = entriesByWriteId.get(writeId);
            if (entries != null) {
                int searchResult = Arrays.binarySearch(entries, rowIndex << Integer.SIZE);
                int index = searchResult < 0 ? -searchResult - 1 : searchResult;
                if (index < entries.length && entries[index] >>> Integer.SIZE == rowIndex) {
                    return times.get((int) entries[index]);
                }
            }
            return Iterables.find(largeDeletions, deletion -> containsRow(deletion.ids(), writeId, (int) rowIndex))
                    .timeMicros();
        };
    }

    private void visitDeletions(OpenSegment segment, DeletionTimes.DeletionConsumer consumer) {
        if (segment.deletions().hasTimes()) {
            segment.deletions().loadTimes().forEachDeletion(consumer);
            return;
        }
        long timeMicros = getCommitTime(segment);
        segment.deletions()
                .loadIds()
                .forEachWrite((writeId, rowIndexes) ->
                        rowIndexes.forEach((int rowIndex) -> consumer.acceptDeletion(timeMicros, writeId, rowIndex)));
    }

    private long getCommitTime(OpenSegment segment) {
        return getCommitTime.applyAsLong(segment.file().getId().writeId());
    }

    private static boolean containsRow(RowIdSet ids, long writeId, int rowIndex) {
        RoaringBitmap rowIndexes = ids.findRowIndexes(writeId);
        return rowIndexes != null && rowIndexes.contains(rowIndex);
    }

    private static long countRows(RowIdSet ids) {
        long[] rowCount = {0};
        ids.forEachWrite((_, rowIndexes) -> rowCount[0] += rowIndexes.getLongCardinality());
        return rowCount[0];
    }
}
