package gangway.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.KeyFilter;
import gangway.columnar.RowSelection;
import gangway.columnar.SortBound;
import gangway.columnar.Vector;
import gangway.storage.TableScan.Morsel;
import gangway.storage.TableScan.PendingRowGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads one thread's share of a {@link TableScan}. It skips what zone maps and indexes exclude, evaluates the undecided
 * filters in order on the rows that remain, and decodes the output columns for those rows only. Not thread-safe.
 */
public final class ScanCursor {
    static final int MAX_BATCH_BYTES = 1 << 20;

    /** Up to this many selected rows, as in a lookup by key, probing for each is cheaper than visiting the range's deletions. */
    private static final int MAX_PROBED_ROW_COUNT = 16;

    private final TableScan scan;
    private final ColumnReader[] readers;
    private final RowGroupFilter filter;
    private final @Nullable SortBoundFilter sortFilter;

    /** Tends to the order of increasing pass rate. */
    private final List<KeyFilterEvaluator> keyFilters = new ArrayList<>();

    private final RowSelection selection = new RowSelection();
    private final SmallBatches smallBatches;

    /** The range of {@link #selection}, while its rows wait for earlier ones to be returned. */
    private @Nullable RowRange selectedRange;

    private @Nullable PendingRowGroup source;
    private int blockIndex;
    private int endBlockIndex;

    /** One bit for each granule of the current block that is to be read after {@link #endRow}. */
    private int pendingGranules;

    private int nextRow;
    private int endRow;
    private int maxBatchRowCount;
    private long scannedRowCount;

    ScanCursor(
            TableScan scan,
            List<StoredColumn> columns,
            List<PreparedFilter> filters,
            @Nullable SortBound sortBound,
            int sortColumnIndex) {
        this.scan = scan;
        smallBatches = new SmallBatches(Lists.transform(columns, StoredColumn::type));
        readers = new ColumnReader[columns.size()];
        Map<Integer, ColumnReader> readersByColumnId = new HashMap<>();
        for (int index = 0; index < readers.length; index++) {
            readers[index] = new ColumnReader(columns.get(index));
            readersByColumnId.put(columns.get(index).columnId(), readers[index]);
        }
        List<FilterEvaluator> evaluators = new ArrayList<>();
        for (PreparedFilter prepared : filters) {
            // A shared reader copies and verifies a block once for both uses.
            ColumnReader reader = readersByColumnId.computeIfAbsent(
                    prepared.column().columnId(), _ -> new ColumnReader(prepared.column()));
            evaluators.add(new FilterEvaluator(prepared, reader));
        }
        filter = new RowGroupFilter(evaluators);
        sortFilter = sortBound == null ? null : new SortBoundFilter(sortBound, readers[sortColumnIndex]);
    }

    /** Permits the cursor to drop the rows whose integer at {@code columnIndex} of the scan is not among {@code keys}. */
    public void addKeyFilter(int columnIndex, KeyFilter keys) {
        keyFilters.add(new KeyFilterEvaluator(keys, readers[columnIndex]));
    }

    /**
     * Returns the next non-empty batch, valid until the next call, or null at the end of the scan.
     *
     * @param checkpoint runs after each read that does not end the call, so that a selective scan can yield or be cancelled
     * @throws UnreadableSegmentException if a segment is damaged
     */
    public @Nullable Batch readBatch(Runnable checkpoint) {
        while (selectedRange == null && !smallBatches.isDue() && (nextRow < endRow || advanceToGranules())) {
            PendingRowGroup current = requireNonNull(source);
            RowRange range =
                    new RowRange(current.rowGroup, blockIndex, nextRow, Math.min(endRow - nextRow, maxBatchRowCount));
            nextRow = range.getEndRow();
            selectRows(current, range);
            smallBatches.countRead();
            if (!SmallBatches.isSmall(selection.getCount(), maxBatchRowCount)) {
                selectedRange = range;
                break;
            }
            if (selection.getCount() > 0) {
                smallBatches.addBatch(decodeRows(range));
            }
            checkpoint.run();
        }
        Batch batch = smallBatches.takeRows();
        if (batch == null && selectedRange != null) {
            batch = decodeRows(selectedRange);
            selectedRange = null;
        }
        return batch;
    }

    /** Returns the number of rows so far that no zone map or index excluded. */
    public long getScannedRowCount() {
        return scannedRowCount;
    }

    /** Moves to the next consecutive granules in which rows may match, and returns false at the end of the scan. */
    private boolean advanceToGranules() {
        while (pendingGranules == 0) {
            if (++blockIndex >= endBlockIndex && !advanceToMorsel()) {
                return false;
            }
            pendingGranules = filter.enterBlock(blockIndex);
            if (pendingGranules != 0 && !mayMatchBlock(requireNonNull(source).rowGroup, blockIndex)) {
                pendingGranules = 0;
            }
        }
        // Adding the lowest set bit carries through the run of set bits that starts with it.
        int carried = pendingGranules + Integer.lowestOneBit(pendingGranules);
        int blockRowCount = requireNonNull(source).rowGroup.getBlockRowCount(blockIndex);
        nextRow = Integer.numberOfTrailingZeros(pendingGranules) * ValueIndex.GRANULE_ROW_COUNT;
        endRow = Math.min(Integer.numberOfTrailingZeros(carried) * ValueIndex.GRANULE_ROW_COUNT, blockRowCount);
        pendingGranules &= carried;
        return true;
    }

    private boolean advanceToMorsel() {
        Morsel morsel = source == null ? null : scan.takeMorsel(source);
        while (morsel == null) {
            source = scan.takeRowGroup();
            if (source == null) {
                return false;
            }
            if (filter.enterRowGroup(source.rowGroup)) {
                maxBatchRowCount = computeMaxBatchRowCount(source.rowGroup);
                morsel = scan.takeMorsel(source);
            } else {
                source.skipAllBlocks();
            }
        }
        blockIndex = morsel.startBlockIndex();
        endBlockIndex = morsel.endBlockIndex();
        return true;
    }

    private int computeMaxBatchRowCount(RowGroup rowGroup) {
        long bytesPerRow = 1;
        for (ColumnReader reader : readers) {
            Chunk chunk = reader.findChunk(rowGroup);
            bytesPerRow += chunk == null ? Long.BYTES : chunk.bytesPerRow();
        }
        return (int) Math.min(
                Batch.MAX_ROW_COUNT, Math.ceilDiv(MAX_BATCH_BYTES, Math.max(bytesPerRow, filter.getBytesPerRow())));
    }

    private boolean mayMatchBlock(RowGroup rowGroup, int blockIndex) {
        RoaringBitmap deletedRows = requireNonNull(source).deletedRows;
        long firstRowIndex = rowGroup.getFirstRowIndex(blockIndex);
        if (deletedRows != null
                && deletedRows.contains(firstRowIndex, firstRowIndex + rowGroup.getBlockRowCount(blockIndex))) {
            return false;
        }
        for (KeyFilterEvaluator keyFilter : keyFilters) {
            if (!keyFilter.mayMatchBlock(rowGroup, blockIndex)) {
                return false;
            }
        }
        return sortFilter == null || sortFilter.mayMatchBlock(rowGroup, blockIndex);
    }

    private void selectRows(PendingRowGroup current, RowRange range) {
        scannedRowCount += range.rowCount();
        selection.selectAll(range.rowCount());
        filter.filterRows(range, /* readsPayloads= */ false, selection);
        if (sortFilter != null) {
            sortFilter.filterRows(range, selection);
        }
        applyKeyFilters(range);
        filter.filterRows(range, /* readsPayloads= */ true, selection);
        if (current.deletedRows != null && selection.getCount() > 0) {
            removeDeletedRows(current.deletedRows, range);
        }
    }

    private void removeDeletedRows(RoaringBitmap deletedRows, RowRange range) {
        int firstRowIndex = range.getFirstRowIndex();
        if (selection.getCount() <= MAX_PROBED_ROW_COUNT) {
            int[] rows = selection.getRows();
            selection.retainIf(index -> !deletedRows.contains(firstRowIndex + rows[index]));
            return;
        }
        PeekableIntIterator positions = deletedRows.getIntIterator();
        positions.advanceIfNeeded(firstRowIndex);
        while (positions.hasNext() && positions.peekNext() - firstRowIndex < range.rowCount()) {
            selection.removeRow(positions.next() - firstRowIndex);
        }
    }

    private void applyKeyFilters(RowRange range) {
        for (int index = 0; index < keyFilters.size() && selection.getCount() > 0; index++) {
            keyFilters.get(index).filterRows(range, selection);
            if (index > 0
                    && keyFilters.get(index).getPassRate()
                            < keyFilters.get(index - 1).getPassRate()) {
                Collections.swap(keyFilters, index - 1, index);
            }
        }
    }

    private Batch decodeRows(RowRange range) {
        Vector[] columns = new Vector[readers.length];
        for (int index = 0; index < readers.length; index++) {
            columns[index] = readers[index].readVector(range, selection);
        }
        return new Batch(selection.getCount(), columns);
    }
}
