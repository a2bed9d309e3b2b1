package gangway.storage;

import com.google.common.collect.ComparisonChain;

/** Identifies the rows and deletions that one write added to one shard. */
public record SegmentId(long tableId, int shard, long writeId) implements Comparable<SegmentId> {
    @Override
    public int compareTo(SegmentId other) {
        return ComparisonChain.start()
                .compare(tableId, other.tableId)
                .compare(shard, other.shard)
                .compare(writeId, other.writeId)
                .result();
    }
}
