package gangway.storage;

/** Identifies the rows and deletions that one write added to one shard. */
public record SegmentId(long tableId, int shard, long writeId) {}
