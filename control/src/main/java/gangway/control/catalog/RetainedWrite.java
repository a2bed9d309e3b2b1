package gangway.control.catalog;

/** Files that a compaction, truncation or drop removed in {@code removalVersion}, and that a pinned version still lists. */
public record RetainedWrite(long writeId, long commitVersion, long removalVersion, long[] shardBitmap)
        implements StoredWrite {}
