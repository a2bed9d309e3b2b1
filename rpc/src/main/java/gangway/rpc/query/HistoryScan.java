package gangway.rpc.query;

import gangway.control.catalog.RetainedTimes;
import java.util.Map;

/** The part of a scan that concerns commit timestamps. */
public sealed interface HistoryScan {
    /** Reads the stored table {@code tableId} as it was at {@code timeMicros}. */
    record PastRead(long tableId, long timeMicros) implements HistoryScan {}

    /**
     * Gives the rows of a compaction their timestamps.
     *
     * @param commitTimesByWriteId for the inputs that store no timestamps
     */
    record Compaction(Output output, Map<Long, Long> commitTimesByWriteId, RetainedTimes retainedTimes)
            implements HistoryScan {
        public long getCommitTime(long writeId) {
            return commitTimesByWriteId.getOrDefault(writeId, 0L);
        }
    }

    /** What a compaction writes. */
    enum Output {
        /** The live rows of a table's segments, and their deletions of other segments' rows. */
        LIVE_ROWS,

        /** A history segment with the deleted rows of a table's segments. */
        DELETED_ROWS,

        /** A history segment with the rows of other history segments. */
        MERGED_HISTORY
    }
}
