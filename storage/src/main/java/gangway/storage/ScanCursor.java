package gangway.storage;

import gangway.columnar.Batch;
import gangway.columnar.KeyFilter;
import gangway.columnar.RowSelection;
import gangway.columnar.Vector;
import gangway.storage.TableScan.Morsel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads one thread's share of a {@link TableScan}. For each block it consults the zone maps, evaluates the undecided
 * filters in order on the rows that remain, and decodes the output columns for those rows only. Not thread-safe.
 */
public final class ScanCursor {
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final TableScan scan;
    private final ColumnReader[] readers;
    private final FilterEvaluator[] filters;

    /** Null for a filter that all rows of the current row group pass. */
    private final @Nullable Chunk[] filterChunks;

    private final boolean[] isFilterUndecided;

    /** Tends to the order of increasing pass rate. */
    private final List<KeyFilterEvaluator> keyFilters = new ArrayList<>();

    private final RowSelection selection = new RowSelection();
    private @Nullable Morsel morsel;
    private int nextBlockIndex;
    private int nextRow;
    private int maxBatchRowCount;
    private long scannedRowCount;

    ScanCursor(TableScan scan, List<StoredColumn> columns, List<ColumnFilter> columnFilters) {
        this.scan = scan;
        readers = new ColumnReader[columns.size()];
        Map<Integer, ColumnReader> readersByColumnId = new HashMap<>();
        for (int index = 0; index < readers.length; index++) {
            readers[index] = new ColumnReader(columns.get(index));
            readersByColumnId.put(columns.get(index).columnId(), readers[index]);
        }
        filters = new FilterEvaluator[columnFilters.size()];
        for (int index = 0; index < filters.length; index++) {
            ColumnFilter filter = columnFilters.get(index);
            // A shared reader copies and verifies a block once for both uses.
            ColumnReader reader = readersByColumnId.computeIfAbsent(
                    filter.column().columnId(), _ -> new ColumnReader(filter.column()));
            filters[index] = new FilterEvaluator(filter.domain(), reader);
        }
        filterChunks = new Chunk[filters.length];
        isFilterUndecided = new boolean[filters.length];
    }

    /** Permits the cursor to drop the rows whose integer at {@code columnIndex} of the scan is not among {@code keys}. */
    public void addKeyFilter(int columnIndex, KeyFilter keys) {
        keyFilters.add(new KeyFilterEvaluator(keys, readers[columnIndex]));
    }

    /**
     * Returns the next non-empty batch, valid until the next call, or null at the end of the scan.
     *
     * @param checkpoint runs after each block that was read in vain, so that a selective scan can yield or be cancelled
     * @throws UnreadableSegmentException if a segment is damaged
     */
    public @Nullable Batch readBatch(Runnable checkpoint) {
        while (true) {
            Morsel current = morsel;
            if (current == null || nextBlockIndex == current.endBlockIndex()) {
                current = takeMatchingMorsel();
                if (current == null) {
                    return null;
                }
            }
            RowGroup rowGroup = current.source().rowGroup;
            int remainingRowCount = rowGroup.getBlockRowCount(nextBlockIndex) - nextRow;
            if (remainingRowCount == 0 || !mayMatchBlock(rowGroup, nextBlockIndex)) {
                nextBlockIndex++;
                nextRow = 0;
                continue;
            }
            RowRange range =
                    new RowRange(rowGroup, nextBlockIndex, nextRow, Math.min(remainingRowCount, maxBatchRowCount));
            nextRow = range.getEndRow();
            selectRows(current, range);
            if (selection.getCount() > 0) {
                return decodeRows(range);
            }
            checkpoint.run();
        }
    }

    /** Returns the number of rows so far in blocks that the zone maps did not exclude. */
    public long getScannedRowCount() {
        return scannedRowCount;
    }

    private @Nullable Morsel takeMatchingMorsel() {
        for (morsel = scan.takeMorsel(); morsel != null; morsel = scan.takeMorsel()) {
            if (mayMatchRowGroup(morsel.source().rowGroup)) {
                nextBlockIndex = morsel.startBlockIndex();
                maxBatchRowCount = computeMaxBatchRowCount(morsel.source().rowGroup);
                return morsel;
            }
            morsel.source().isExcluded = true;
        }
        return null;
    }

    private int computeMaxBatchRowCount(RowGroup rowGroup) {
        long bytesPerRow = 1;
        for (ColumnReader reader : readers) {
            Chunk chunk = reader.findChunk(rowGroup);
            bytesPerRow += chunk == null ? Long.BYTES : chunk.bytesPerRow();
        }
        for (Chunk chunk : filterChunks) {
            bytesPerRow = Math.max(bytesPerRow, chunk == null ? 0 : chunk.bytesPerRow());
        }
        return (int) Math.ceilDiv(MAX_BATCH_BYTES, bytesPerRow);
    }

    private boolean mayMatchRowGroup(RowGroup rowGroup) {
        for (int index = 0; index < filters.length; index++) {
            Chunk chunk = rowGroup.findChunk(filters[index].getColumnId());
            ZoneMatch match = filters[index].matchChunk(rowGroup, chunk);
            filterChunks[index] = match == ZoneMatch.ALL ? null : chunk;
            if (match == ZoneMatch.NONE) {
                return false;
            }
        }
        return true;
    }

    private boolean mayMatchBlock(RowGroup rowGroup, int blockIndex) {
        for (int index = 0; index < filters.length; index++) {
            Chunk chunk = filterChunks[index];
            ZoneMatch match = chunk == null ? ZoneMatch.ALL : filters[index].matchBlock(chunk, blockIndex);
            if (match == ZoneMatch.NONE) {
                return false;
            }
            isFilterUndecided[index] = match == ZoneMatch.UNKNOWN;
        }
        for (KeyFilterEvaluator keyFilter : keyFilters) {
            if (!keyFilter.mayMatchBlock(rowGroup, blockIndex)) {
                return false;
            }
        }
        return scan.isWithinSortBound(rowGroup, blockIndex);
    }

    private void selectRows(Morsel current, RowRange range) {
        scannedRowCount += range.rowCount();
        selection.selectAll(range.rowCount());
        for (int index = 0; index < filters.length && selection.getCount() > 0; index++) {
            Chunk chunk = filterChunks[index];
            if (chunk != null && isFilterUndecided[index]) {
                filters[index].filterRows(range, chunk, selection);
            }
        }
        applyKeyFilters(range);
        RoaringBitmap deletedRows = current.source().deletedRows;
        int firstRowIndex = range.getFirstRowIndex();
        if (deletedRows != null && deletedRows.intersects(firstRowIndex, (long) firstRowIndex + range.rowCount())) {
            int[] rows = selection.getRows();
            selection.retainIf(index -> !deletedRows.contains(firstRowIndex + rows[index]));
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
