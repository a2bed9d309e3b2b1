package gangway.control.catalog;

/** Files that a compaction, truncation or drop removed in {@code removalVersion}, and that a pinned version still lists. */
public record RetainedWrite(long writeId, long commitVersion, long removalVersion, long[] shardBitmap)
        implements StoredWrite {
    /** The {@code removalVersion} of files that a table's history lists, and that any statement may therefore read. */
    static final long HELD = Long.MAX_VALUE;

    public boolean isHeld() {
        return removalVersion == HELD;
    }
}
