package gangway.control.catalog;

import com.google.common.collect.Sets;
import java.util.Collection;

/** Estimates the heap that two catalog versions do not share. */
public final class VersionSizes {
    private static final int BYTES_PER_TABLE = 1024;
    private static final int BYTES_PER_COLUMN_STATISTICS = 450;
    private static final int BYTES_PER_KEY_SUMMARY = 110;
    private static final int BYTES_PER_WRITE_REFERENCE = 4;

    private VersionSizes() {}

    /**
     * Counts, for each table of {@code earlier} that was written before {@code later}, its replaced statistics and list of
     * writes. Also counts the history that was added between the versions.
     */
    public static long estimateUnsharedBytes(Catalog earlier, Catalog later) {
        long byteCount = 0;
        for (long tableId : listChangedTableIds(earlier, later)) {
            Table before = earlier.tables().get(tableId);
            Table after = later.tables().get(tableId);
            if (before != null && (after == null || !before.writes().equals(after.writes()))) {
                byteCount += BYTES_PER_TABLE
                        + (long) BYTES_PER_COLUMN_STATISTICS
                                * before.statistics().size()
                        + (long) BYTES_PER_WRITE_REFERENCE
                                * before.writes().getContents().writes().size();
            }
            if (after != null) {
                byteCount += estimateHistoryBytes(after.history(), earlier.version());
            }
        }
        return byteCount;
    }

    private static Collection<Long> listChangedTableIds(Catalog earlier, Catalog later) {
        if (!later.retainsChangesAfter(earlier.version())) {
            return Sets.union(earlier.tables().keySet(), later.tables().keySet());
        }
        return later.tableChanges().listChangesAfter(earlier.version()).stream()
                .map(ChangeQueue.Change::tableId)
                .distinct()
                .toList();
    }

    private static long estimateHistoryBytes(WriteHistory history, long afterVersion) {
        long byteCount = 0;
        for (WriteHistory.Deletion deletion : history.listDeletionsAfter(afterVersion)) {
            byteCount += deletion.estimateBytes();
        }
        for (WriteHistory.Insertion insertion : history.listInsertionsAfter(afterVersion)) {
            KeyHashes keys = insertion.mergeKeys();
            byteCount +=
                    (long) BYTES_PER_KEY_SUMMARY * insertion.keysByColumnId().size()
                            + (keys == null ? 0 : (long) Long.BYTES * keys.hashes().length);
        }
        return byteCount;
    }
}
