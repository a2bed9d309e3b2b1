package gangway.control.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** A view of one shard of one table: its segments in scan order, and its replicas. The catalog does not store it. */
public record Shard(List<Segment> segments, List<Replica> replicas) {
    static Shard createView(Table table, int shard, ShardPlacement placement) {
        List<Replica> replicas = new ArrayList<>();
        for (Assignment assignment : placement.assignments()) {
            Set<Long> missingWriteIds = assignment.getMissingWriteIds(table.getId());
            if (assignment.isCopying()) {
                missingWriteIds = new TreeSet<>(missingWriteIds);
                for (Write write : table.writes().listWrites(shard)) {
                    if (assignment.isUncopied(table.getId(), write)) {
                        missingWriteIds.add(write.writeId());
                    }
                }
            }
            replicas.add(new Replica(assignment.workerIndex(), missingWriteIds, assignment.isRetiring()));
        }
        return new Shard(table.writes().listSegments(shard), replicas);
    }

    public long[] getWriteIds() {
        return segments.stream().mapToLong(Segment::writeId).toArray();
    }

    public long getRowCount() {
        return segments.stream()
                .mapToLong(segment -> segment.rowCount() - segment.deletedRowCount())
                .sum();
    }
}
