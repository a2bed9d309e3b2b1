package gangway.storage;

import static java.util.Objects.requireNonNull;

import gangway.columnar.LongVector;
import gangway.columnar.RowIdSet;
import gangway.columnar.RowSelection;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds rows in one segment by their ids. Thread-safe.
 *
 * <p>A compacted segment stores its rows' ids in two columns, which have to be searched. Successive versions of a shard
 * differ in few deletions, so the latest result is kept, and only the difference is searched for.
 */
final class RowLocator {
    /** Receives a row's index in this segment, and its id. */
    interface RowConsumer {
        void acceptRow(int position, long writeId, int rowIndex);
    }

    private record Result(RowIdSet ids, RoaringBitmap positions) {}

    private static final Result EMPTY_RESULT = new Result(RowIdSet.EMPTY, new RoaringBitmap());

    private final long writeId;
    private final List<RowGroup> rowGroups;
    private final boolean storesIds;
    private volatile SoftReference<Result> latestResult = new SoftReference<>(EMPTY_RESULT);

    RowLocator(long writeId, List<RowGroup> rowGroups) {
        this.writeId = writeId;
        this.rowGroups = rowGroups;
        storesIds = !rowGroups.isEmpty() && rowGroups.getFirst().hasChunk(StoredColumn.WRITE_ID.columnId());
    }

    /** Creates a locator for the same segment, with a latest result of its own. */
    RowLocator(RowLocator other) {
        writeId = other.writeId;
        rowGroups = other.rowGroups;
        storesIds = other.storesIds;
    }

    /** Returns the indexes in the segment of the rows with {@code ids}, or null if there are none. */
    @Nullable
    RoaringBitmap findPositions(RowIdSet ids) {
        if (!storesIds || ids.isEmpty()) {
            return ids.findRowIndexes(writeId);
        }
        Result result = Objects.requireNonNullElse(latestResult.get(), EMPTY_RESULT);
        if (!result.ids().equals(ids)) {
            RoaringBitmap changedPositions = new RoaringBitmap();
            searchRows(
                    selectCandidates(ids).computeSymmetricDifference(selectCandidates(result.ids())),
                    (position, _, _) -> changedPositions.add(position));
            result = new Result(
                    ids,
                    changedPositions.isEmpty()
                            ? result.positions()
                            : RoaringBitmap.xor(result.positions(), changedPositions));
            latestResult = new SoftReference<>(result);
        }
        return result.positions().isEmpty() ? null : result.positions();
    }

    /** Returns those of {@code ids} whose rows are in this segment. */
    RowIdSet filterStoredIds(RowIdSet ids) {
        Map<Long, RoaringBitmap> storedIds = new HashMap<>();
        if (storesIds) {
            searchRows(
                    selectCandidates(ids),
                    (_, originId, rowIndex) -> storedIds
                            .computeIfAbsent(originId, _ -> new RoaringBitmap())
                            .add(rowIndex));
        } else {
            storedIds.computeIfAbsent(writeId, ids::findRowIndexes);
        }
        return RowIdSet.fromBitmaps(storedIds);
    }

    /** Finds the rows that a layout change has copied into this segment from {@code sources}, which are file ids and positions. */
    void searchCopies(RowIdSet sources, RowConsumer consumer) {
        searchRows(StoredColumn.SOURCE_FILE_ID, StoredColumn.SOURCE_POSITION, sources, consumer);
    }

    /** Omits the writes outside this segment's range. Most deletions of a shard concern its oldest segment, and none of the others. */
    private RowIdSet selectCandidates(RowIdSet ids) {
        long minWriteId = Long.MAX_VALUE;
        long maxWriteId = Long.MIN_VALUE;
        for (RowGroup rowGroup : rowGroups) {
            Chunk writeIds = requireNonNull(rowGroup.findChunk(StoredColumn.WRITE_ID.columnId()));
            minWriteId = Math.min(minWriteId, writeIds.minimum());
            maxWriteId = Math.max(maxWriteId, writeIds.maximum());
        }
        return ids.selectWrites(minWriteId, maxWriteId);
    }

    private void searchRows(RowIdSet ids, RowConsumer consumer) {
        searchRows(StoredColumn.WRITE_ID, StoredColumn.ROW_INDEX, ids, consumer);
    }

    private void searchRows(
            StoredColumn writeIdColumn, StoredColumn rowIndexColumn, RowIdSet ids, RowConsumer consumer) {
        ColumnReader writeIdReader = new ColumnReader(writeIdColumn);
        ColumnReader rowIndexReader = new ColumnReader(rowIndexColumn);
        RowSelection selection = new RowSelection();
        RowIdFilter filter = null;
        for (RowGroup rowGroup : rowGroups) {
            Chunk writeIds = requireNonNull(writeIdReader.findChunk(rowGroup));
            if (!ids.hasIdWithin(writeIds.minimum(), writeIds.maximum(), 0, Integer.MAX_VALUE)) {
                continue;
            }
            Chunk rowIndexes = requireNonNull(rowIndexReader.findChunk(rowGroup));
            for (int blockIndex = 0; blockIndex < rowGroup.getBlockCount(); blockIndex++) {
                IntegerBlock writeIdZone = writeIds.blocks().get(blockIndex);
                IntegerBlock rowIndexZone = rowIndexes.blocks().get(blockIndex);
                if (ids.hasIdWithin(
                        writeIdZone.minimum(), writeIdZone.maximum(), rowIndexZone.minimum(), rowIndexZone.maximum())) {
                    RowRange range = RowRange.ofBlock(rowGroup, blockIndex);
                    selection.selectAll(range.rowCount());
                    filter = filter == null ? new RowIdFilter(ids) : filter;
                    searchBlock(
                            ids,
                            filter,
                            range,
                            ((LongVector) writeIdReader.readVector(range, selection)).values(),
                            ((LongVector) rowIndexReader.readVector(range, selection)).values(),
                            consumer);
                }
            }
        }
    }

    private static void searchBlock(
            RowIdSet ids,
            RowIdFilter filter,
            RowRange range,
            long[] writeIds,
            long[] rowIndexes,
            RowConsumer consumer) {
        for (int index = 0; index < range.rowCount(); index++) {
            RoaringBitmap searchedIndexes =
                    filter.mayContain(writeIds[index], rowIndexes[index]) ? ids.findRowIndexes(writeIds[index]) : null;
            if (searchedIndexes != null && searchedIndexes.contains((int) rowIndexes[index])) {
                consumer.acceptRow(range.getFirstRowIndex() + index, writeIds[index], (int) rowIndexes[index]);
            }
        }
    }
}
