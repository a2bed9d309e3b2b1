package gangway.migration.v2.catalog;

/** Names the segment file of one write in one shard. It is identical on every replica. */
public record FileId(long tableId, int shard, long writeId) {}
