package gangway.control.catalog;

import java.util.List;

/** Decides which writes of a shard are merged into one. */
public final class CompactionPolicy {
    private static final int MIN_SEGMENT_COUNT = 8;
    /** The size from which a segment scans at full speed, so that merging it gains nothing. */
    private static final long LARGE_SEGMENT_ROW_COUNT = 1 << 18;

    private static final int MAX_UNMERGEABLE_SEGMENT_COUNT = 32;
    private static final int DELETED_FRACTION_DIVISOR = 5;

    private CompactionPolicy() {}

    /**
     * Returns the consecutive writes to merge, or none. It is the whole shard once a fifth of its rows are deleted.
     * Otherwise it is the newest segments without deletions, back to the oldest that is no larger than the newer ones
     * together, so that a row is rewritten a logarithmic number of times.
     */
    public static List<Long> selectWrites(List<Segment> segments) {
        long storedRowCount = segments.stream().mapToLong(Segment::rowCount).sum();
        long deletedRowCount =
                segments.stream().mapToLong(Segment::deletedRowCount).sum();
        // A partial merge stops at the newest deletion, so only a whole one reaches the small segments up to it.
        long unmergeableSegmentCount = segments.reversed().stream()
                .dropWhile(segment -> segment.deletedRowCount() == 0)
                .filter(segment -> segment.deletedRowCount() > 0 || segment.rowCount() < LARGE_SEGMENT_ROW_COUNT)
                .count();
        int selectedCount = 0;
        if (deletedRowCount * DELETED_FRACTION_DIVISOR > storedRowCount
                || unmergeableSegmentCount >= MAX_UNMERGEABLE_SEGMENT_COUNT) {
            // A compaction conflicts with concurrent updates, so a small shard waits until it has enough segments.
            selectedCount = segments.size() >= MIN_SEGMENT_COUNT || deletedRowCount >= LARGE_SEGMENT_ROW_COUNT
                    ? segments.size()
                    : 0;
        } else {
            long newerRowCount = 0;
            int visitedCount = 0;
            for (Segment segment : segments.reversed()) {
                if (segment.deletedRowCount() > 0 || segment.rowCount() >= LARGE_SEGMENT_ROW_COUNT) {
                    break;
                }
                if (++visitedCount >= MIN_SEGMENT_COUNT && segment.rowCount() <= newerRowCount) {
                    selectedCount = visitedCount;
                }
                newerRowCount += segment.rowCount();
            }
        }
        return segments.stream()
                .skip(segments.size() - selectedCount)
                .map(Segment::writeId)
                .toList();
    }
}
