package gangway.control.catalog;

import gangway.columnar.RowIdSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What decides whether a write conflicts with another.
 *
 * @param readVersion the catalog version that the statement read, or at which a compaction chose its inputs
 * @param deletedIdsByShard encoded {@link RowIdSet}s that include the deleted rows
 * @param hasInsertions whether it adds rows that are not new versions of others or, to a table with an enforced key, any rows
 * @param mergeKeyColumnIds for a {@code MERGE}, the columns that its condition equates with source values, and whose
 *     statistics can show that keys differ. Another write has those of an enforced key of its table, or null if there is none.
 * @param mergeKeys the enforced keys of the added rows or, in a table without any, the keys of a {@code MERGE}; null if unknown
 * @param inheritsRewriteMarks whether a compaction commits despite a rewrite mark after {@code readVersion}, which then
 *     applies to its output. It is false in the logs of releases up to 0.4.0, which discarded that output.
 */
public record WriteFootprint(
        long readVersion,
        Map<Integer, byte[]> deletedIdsByShard,
        boolean hasInsertions,
        @Nullable List<Integer> mergeKeyColumnIds,
        @Nullable KeyHashes mergeKeys,
        boolean inheritsRewriteMarks) {
    /** It holds any deletion of 2 million rows, or from 30 million. Beyond it, ids are rounded to ranges. */
    static final int MAX_BYTES = 4 << 20;

    private static final int MIN_RANGE_SIZE = 1 << 6;
    private static final int RANGE_SIZE_FACTOR = 8;
    private static final int MAX_RANGE_SIZE = 1 << 15;

    /** Returns the footprint of a write that deletes no rows. */
    public static WriteFootprint createWithoutDeletions(long readVersion, boolean hasInsertions) {
        return new WriteFootprint(readVersion, Map.of(), hasInsertions, null, null, false);
    }

    public WriteFootprint withReadVersion(long newReadVersion) {
        return new WriteFootprint(
                newReadVersion, deletedIdsByShard, hasInsertions, mergeKeyColumnIds, mergeKeys, inheritsRewriteMarks);
    }

    /** Returns a footprint that suits a log entry, and that has at least the conflicts of this one. */
    public WriteFootprint limitSize() {
        Map<Integer, byte[]> limited = new TreeMap<>(deletedIdsByShard);
        for (int rangeSize = MIN_RANGE_SIZE;
                rangeSize <= MAX_RANGE_SIZE && countBytes(limited) > MAX_BYTES;
                rangeSize *= RANGE_SIZE_FACTOR) {
            for (Map.Entry<Integer, byte[]> entry : limited.entrySet()) {
                entry.setValue(RowIdSet.decodeBytes(entry.getValue())
                        .roundToRanges(rangeSize)
                        .encodeBytes());
            }
        }
        return new WriteFootprint(
                readVersion, limited, hasInsertions, mergeKeyColumnIds, mergeKeys, inheritsRewriteMarks);
    }

    static long countBytes(Map<Integer, byte[]> idsByShard) {
        return idsByShard.values().stream().mapToLong(ids -> ids.length).sum();
    }
}
