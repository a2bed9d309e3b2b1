package gangway.control.catalog;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The segments that a table had at one time. A segment never gets an earlier commit version, so a later version of the table has
 * all of them exactly if it has as many up to {@code commitVersion}.
 */
public record SegmentMark(long commitVersion, long segmentCount) {
    public static SegmentMark fromTable(Table table) {
        List<Write> writes = table.writes().getContents().writes();
        return new SegmentMark(
                writes.stream().mapToLong(Write::commitVersion).max().orElse(-1), countSegments(writes));
    }

    /**
     * Returns {@code catalog} with only those rows of a table that were added since this mark, which must stem from an earlier version
     * of it with the same layout. Returns null if rows were deleted since, or a marked segment was replaced.
     */
    public @Nullable Catalog selectAppendedRows(Catalog catalog, long tableId) {
        Table table = catalog.getTable(tableId);
        List<Write> writes = table.writes().getContents().writes();
        List<Write> laterWrites = writes.stream()
                .filter(write -> write.commitVersion() > commitVersion)
                .toList();
        if (countSegments(writes) - countSegments(laterWrites) != segmentCount
                || laterWrites.stream()
                        .flatMap(write -> write.listParts().stream())
                        .anyMatch(part -> part.segment().deletedRowCount() > 0)) {
            return null;
        }
        WriteSet appended = WriteSet.fromWrites(table.definition().getShardCount(), laterWrites);
        return catalog.withStorage(
                PersistentMaps.toSortedMap(catalog.tables())
                        .plus(tableId, table.withData(appended, Map.of(), table.dataVersion())),
                catalog.groups());
    }

    private static long countSegments(List<Write> writes) {
        return writes.stream()
                .flatMapToLong(write -> Arrays.stream(write.shardBitmap()))
                .map(Long::bitCount)
                .sum();
    }
}
