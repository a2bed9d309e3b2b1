package gangway.migration.v2.catalog;

/** One committed write in one shard: the rows that it adds, and the number of earlier rows that it deletes. */
public record Segment(long writeId, long rowCount, long deletedRowCount, long byteCount) {}
