package gangway.storage;

import com.google.common.collect.ComparisonChain;
import org.jspecify.annotations.Nullable;

/** Identifies the rows and deletions that one write added to one shard. */
public record SegmentId(long tableId, int shard, long writeId) implements Comparable<SegmentId> {
    /** A record's own hash has the factor 31, with which most ids of consecutive shards and writes collide. */
    @Override
    public int hashCode() {
        return Long.hashCode((tableId * 0x9E3779B97F4A7C15L + shard) * 0x9E3779B97F4A7C15L + writeId);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SegmentId id && tableId == id.tableId && shard == id.shard && writeId == id.writeId;
    }

    @Override
    public int compareTo(SegmentId other) {
        return ComparisonChain.start()
                .compare(tableId, other.tableId)
                .compare(shard, other.shard)
                .compare(writeId, other.writeId)
                .result();
    }
}
