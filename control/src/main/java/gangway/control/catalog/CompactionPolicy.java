package gangway.control.catalog;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides which segments of a shard are merged into one. Any of them can be: a merge applies the deletions of its inputs
 * to the rows of its inputs, and keeps their other deletions.
 */
public final class CompactionPolicy {
    private static final int MIN_SEGMENT_COUNT = 8;

    /** The size from which a segment scans at full speed, so that merging it gains nothing. */
    private static final long LARGE_SEGMENT_SIZE = 1 << 17;

    /** Below this size, the cost of a segment is mostly its metadata. */
    private static final long MIN_SEGMENT_SIZE = 16;

    /** A row is rewritten only into a segment that is at least this many times as large as its own. */
    private static final int MIN_GROWTH_FACTOR = 4;

    private static final int DELETED_FRACTION_DIVISOR = 5;

    private CompactionPolicy() {}

    /** Returns whether a shard has a segment whose rewrite {@code marks} require, which are current or earlier marks of the table. */
    public static boolean hasMarkedSegment(Table table, int shard, RewriteMarks marks) {
        for (Write write : table.writes().getContents().writes()) {
            if (write.getMinMarkVersion() <= marks.deletionVersion()
                    && write.hasShard(shard)
                    && marks.isMarked(write, write.getPart(shard).segment())) {
                return true;
            }
        }
        return false;
    }

    public static int[] listMarkedShards(Table table, RewriteMarks marks) {
        return table.writes().findNonEmptyShards().stream()
                .filter(shard -> hasMarkedSegment(table, shard, marks))
                .toArray();
    }

    /** Returns whether {@code shard} still has all of {@code writeIds}, and no layout change is copying one of them. */
    public static boolean canReplaceWrites(Table table, int shard, List<Long> writeIds) {
        long frozenVersion = table.getFrozenVersion(shard);
        return shard < table.definition().getShardCount()
                && table.writes().listWrites(shard).stream()
                        .filter(write -> write.commitVersion() > frozenVersion)
                        .map(Write::writeId)
                        .collect(Collectors.toSet())
                        .containsAll(writeIds);
    }

    /** Returns the marked shards, starting with those that have waited longest for their rewrite. */
    public static List<Integer> listMarkedShards(Table table) {
        RewriteMarks marks = table.rewriteMarks();
        return table.writes().getContents().writes().stream()
                .filter(write -> write.getMinMarkVersion() <= marks.deletionVersion())
                .sorted(Comparator.comparingLong(Write::getMinMarkVersion))
                .flatMap(write -> write.listParts().stream().filter(part -> marks.isMarked(write, part.segment())))
                .map(Write.Part::shard)
                .distinct()
                .toList();
    }

    /** Returns all segments of a shard that is marked or has a fifth of its rows deleted, or else some small ones, or none. */
    public static List<Segment> selectSegments(Table table, int shard) {
        if (table.getFrozenVersion(shard) >= 0) {
            return selectRecentSegments(table, shard, -1);
        }
        List<Segment> segments = table.writes().listSegments(shard);
        long storedRowCount = segments.stream().mapToLong(Segment::rowCount).sum();
        long deletedRowCount =
                segments.stream().mapToLong(Segment::deletedRowCount).sum();
        boolean isWorthReclaiming = deletedRowCount * DELETED_FRACTION_DIVISOR > storedRowCount;
        return isWorthReclaiming || hasMarkedSegment(table, shard, table.rewriteMarks())
                ? segments
                : selectSmallSegments(segments);
    }

    /** Selects among the segments that were committed after {@code catalogVersion}, while the others await a rewrite. */
    public static List<Segment> selectRecentSegments(Table table, int shard, long catalogVersion) {
        long markVersion = table.rewriteMarks().deletionVersion();
        long afterVersion = Math.max(catalogVersion, table.getFrozenVersion(shard));
        return selectSmallSegments(table.writes().listWrites(shard).stream()
                .filter(write -> write.commitVersion() > afterVersion && write.getMinMarkVersion() > markVersion)
                .map(write -> write.getPart(shard).segment())
                .toList());
    }

    /** Returns as many of the smallest segments as satisfy {@link #MIN_GROWTH_FACTOR}. */
    static List<Segment> selectSmallSegments(List<Segment> segments) {
        if (segments.size() < MIN_SEGMENT_COUNT) {
            return List.of();
        }
        List<Segment> candidates = segments.stream()
                .filter(segment -> getSize(segment) < LARGE_SEGMENT_SIZE)
                .sorted(Comparator.comparingLong(CompactionPolicy::getSize))
                .toList();
        int selectedCount = 0;
        long totalSize = 0;
        for (int index = 0; index < candidates.size() && totalSize < MIN_SEGMENT_COUNT * LARGE_SEGMENT_SIZE; index++) {
            long size = getSize(candidates.get(index));
            totalSize += size;
            if (index + 1 >= MIN_SEGMENT_COUNT && size * MIN_GROWTH_FACTOR <= totalSize) {
                selectedCount = index + 1;
            }
        }
        return segments.stream()
                .filter(Set.copyOf(candidates.subList(0, selectedCount))::contains)
                .toList();
    }

    private static long getSize(Segment segment) {
        return Math.max(MIN_SEGMENT_SIZE, Math.max(segment.rowCount(), segment.deletedRowCount()));
    }
}
