package gangway.storage;

/** The contents of a shard as one query sees them: the writes that have a segment in it, in commit order. */
public record ShardVersion(int shard, long[] writeIds) {}
