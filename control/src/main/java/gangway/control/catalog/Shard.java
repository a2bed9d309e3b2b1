package gangway.control.catalog;

import java.util.List;

/** A view of one shard of one table: its segments in scan order, and its replicas. The catalog does not store it. */
public record Shard(List<Segment> segments, List<Replica> replicas) {
    public long[] getWriteIds() {
        return segments.stream().mapToLong(Segment::writeId).toArray();
    }

    public long getRowCount() {
        return segments.stream()
                .mapToLong(segment -> segment.rowCount() - segment.deletedRowCount())
                .sum();
    }
}
