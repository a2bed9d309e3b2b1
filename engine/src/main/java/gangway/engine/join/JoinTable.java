package gangway.engine.join;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import gangway.columnar.RowSelection;
import gangway.engine.key.KeyFinder;
import gangway.engine.key.KeyTable;
import gangway.engine.memory.PooledArrays;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Selections;
import gangway.plan.node.JoinKey;
import gangway.plan.node.JoinType;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Build rows, indexed by key. A row's position is its index in the order of key ids, so with unique keys the id is the
 * position.
 *
 * <p>Drivers share the table. After {@link #finishTable} only {@link #matchFlags} and {@link #unmatchedRanges} change, and their
 * races are harmless.
 */
final class JoinTable {
    /** Covers the sparsest index of a {@link KeyTable}, which also holds a copy of each key, and its growth. */
    private static final int HASH_BYTES_PER_ROW = 52;

    /** Covers a large {@link HashedKeyIndex} or an {@link OrderedKeyIndex} of one integer, with its key filter. */
    private static final int INTEGER_INDEX_BYTES_PER_ROW = 32;

    /** Covers the row ids, key offsets and match flags. */
    private static final int POSITION_BYTES_PER_ROW = 2 * Integer.BYTES + 1;

    private static final int MIN_LONG_SEARCH_ROW_COUNT = 8;

    /** {@code positions} is null if each row's position is its index or, unless {@code keepsOrder}, its key's id. */
    private record Input(BuildRows rows, int @Nullable [] positions, boolean keepsOrder) {}

    /** For each key, the offsets outside which all of its rows are flagged. A stale or lost update only repeats tests. */
    record UnmatchedRanges(int[] starts, int[] ends) {
        UnmatchedRanges(int[] keyOffsets) {
            this(keyOffsets.clone(), Arrays.copyOfRange(keyOffsets, 1, keyOffsets.length));
        }
    }

    final List<JoinKey> keys;
    final int rowCount;
    final boolean hasDenseKey;
    final BuildPayload payload;

    /** The first position of each key, and the row count; null if the keys are unique or pairs are not needed. */
    final int @Nullable [] keyOffsets;
    /** If the join tracks build rows: a flag for each position, or for each key id if pairs are not needed. */
    final boolean[] matchFlags;

    /** Null unless the join only flags build rows, so that a flagged row needs no further test. */
    final @Nullable UnmatchedRanges unmatchedRanges;

    /** The first position that no driver has claimed for the output that depends on {@link #matchFlags}. */
    final AtomicInteger nextEmittedRow = new AtomicInteger();

    private final TableLayout layout;
    private final Supplier<KeyFinder> finders;
    private final int @Nullable [] flagIndexByPosition;
    private final long indexBytes;
    /** The input of a null-aware join, from which the two candidate tables are built on demand. */
    private final @Nullable BuildRows nullAwareRows;

    /** What {@link #storeRows} needs, until {@link #finishTable}. */
    private @Nullable Input input;

    private boolean hasLongSearches;
    private @Nullable RangeIndex rangeIndex;
    private @Nullable PeriodIndex periodIndex;
    private @Nullable JoinTable allCandidates;
    private @Nullable JoinTable nullCandidates;

    /** Orders {@code rows} by the ids of {@code index}. The table is complete after {@link #finishTable}. */
    JoinTable(
            TableLayout layout,
            List<JoinKey> keys,
            BuildRows rows,
            KeyIndex index,
            PooledArrays arrays,
            Runnable checkpoint) {
        this.layout = layout;
        this.keys = keys;
        rowCount = rows.getRowCount();
        nullAwareRows = layout.type() == JoinType.NULL_AWARE_MARK ? rows : null;
        finders = index.finders();
        hasDenseKey = index.bitmap() != null;
        int[] idByRow = index.idByRow();
        int keyCount = index.keyCount();
        if (idByRow == null && keyCount < rowCount && (layout.needsPairs() || layout.tracksBuildRows())) {
            idByRow = KeyIndex.computeIds(finders.get(), KeyIndex.selectKeys(keys, rows), rowCount, checkpoint);
        }
        keyOffsets = layout.needsPairs() && keyCount < rowCount ? new int[keyCount + 1] : null;
        if (keyOffsets != null) {
            replaceIdsByPositions(requireNonNull(idByRow), keyOffsets);
        }
        matchFlags = new boolean[layout.tracksBuildRows() ? rowCount : 0];
        // Without pairs no row is looked up by key, so the rows keep their input order.
        flagIndexByPosition = layout.tracksBuildRows() && !layout.needsPairs() && keyCount < rowCount ? idByRow : null;
        input = flagIndexByPosition != null || index.areIdsRowIndexes()
                ? new Input(rows, null, /* keepsOrder= */ true)
                : new Input(rows, idByRow, /* keepsOrder= */ false);
        payload = new BuildPayload(layout, rows, arrays, checkpoint);
        unmatchedRanges =
                keyOffsets != null && layout.tracksBuildRows() && !layout.type().emitsPairs()
                        ? new UnmatchedRanges(keyOffsets)
                        : null;
        indexBytes = index.retainedBytes()
                + (unmatchedRanges == null ? 0 : 2L * Integer.BYTES * keyCount)
                + (keyOffsets == null ? 0 : (long) Integer.BYTES * keyCount)
                + (Integer.BYTES + 1L) * matchFlags.length;
    }

    /** Estimates the memory that {@code rows} and their table take together while it is built. */
    static long estimateBuildBytes(TableLayout layout, BuildRows rows) {
        long bytesPerRow = (long) POSITION_BYTES_PER_ROW + (layout.hasRanges() ? RangeIndex.BYTES_PER_ROW : 0);
        long byteCount = rows.getRetainedBytes() + bytesPerRow * rows.getRowCount();
        for (int column : layout.payloadColumns()) {
            byteCount += rows.estimatePayloadBytes(column);
        }
        if (KeyIndex.hasDenseKey(layout, layout.keys(), rows)) {
            // The index and the key filter each take up to two bits per value of the range.
            return byteCount
                    + requireNonNull(rows.getRange(layout.keys().getFirst().buildColumn()))
                                    .getSpan()
                            / 2;
        }
        if (rows.getRowCount() > HashedKeyIndex.MAX_SPARSE_BUCKET_COUNT
                && layout.keys().size() == 1
                && KeyIndex.isPlainInteger(layout, layout.keys().getFirst(), rows)) {
            return byteCount + (long) INTEGER_INDEX_BYTES_PER_ROW * rows.getRowCount();
        }
        for (JoinKey key : layout.keys()) {
            byteCount += rows.estimatePayloadBytes(key.buildColumn());
        }
        return byteCount + (long) HASH_BYTES_PER_ROW * rows.getRowCount();
    }

    /** Returns a complete table that the calling driver has built alone. */
    static JoinTable buildTable(TableLayout layout, List<JoinKey> keys, BuildRows rows, Runnable checkpoint) {
        PooledArrays arrays = new PooledArrays();
        JoinTable table = new JoinTable(
                layout, keys, rows, KeyIndex.indexKeys(layout, keys, rows, arrays, checkpoint), arrays, checkpoint);
        table.storeRows(checkpoint);
        table.finishTable(checkpoint);
        return table;
    }

    /** Fills the payload. Any number of drivers may share this work. */
    void storeRows(Runnable checkpoint) {
        BuildRows rows = requireNonNull(input).rows();
        int[] knownPositions = input.positions();
        if (input.keepsOrder()) {
            payload.storeRows(
                    rows,
                    (batchIndex, count, positions) ->
                            Selections.fillAscending(positions, 0, count, rows.getFirstRow(batchIndex)),
                    checkpoint);
            return;
        }
        KeyFinder finder = createFinder();
        List<Batch> keyBatches = rows.selectColumns(getKeyColumns());
        payload.storeRows(
                rows,
                knownPositions == null
                        ? (batchIndex, count, positions) ->
                                finder.findKeys(keyBatches.get(batchIndex).columns(), count, positions)
                        : (batchIndex, count, positions) ->
                                System.arraycopy(knownPositions, rows.getFirstRow(batchIndex), positions, 0, count),
                checkpoint);
    }

    /** Called on one driver, after all have returned from {@link #storeRows}. */
    void finishTable(Runnable checkpoint) {
        input = null;
        if (keyOffsets == null || !layout.hasResidual()) {
            return;
        }
        periodIndex = PeriodIndex.tryCreate(layout, payload, keyOffsets, checkpoint);
        hasLongSearches = periodIndex == null && RangeIndex.estimateRowsPerKey(keyOffsets) >= MIN_LONG_SEARCH_ROW_COUNT;
        if (hasLongSearches && layout.hasRanges() && RangeIndex.isSuitable(keyOffsets)) {
            rangeIndex = new RangeIndex(layout, payload, keyOffsets, checkpoint);
        }
    }

    /** Returns whether a probe row tests the residual on several rows, on average. */
    boolean hasLongSearches() {
        return hasLongSearches;
    }

    RangeIndex.@Nullable Finder createRangeFinder() {
        return rangeIndex == null ? null : rangeIndex.new Finder();
    }

    PeriodIndex.@Nullable Finder createPeriodFinder() {
        return periodIndex == null ? null : periodIndex.new Finder();
    }

    KeyFinder createFinder() {
        return finders.get();
    }

    /** For a null-aware join, includes the input rows and a table of candidates. */
    long getRetainedBytes() {
        long tableBytes = indexBytes
                + payload.getRetainedBytes()
                + (periodIndex == null ? 0 : periodIndex.getRetainedBytes())
                + (rangeIndex == null ? 0 : rangeIndex.getRetainedBytes());
        return nullAwareRows == null ? tableBytes : nullAwareRows.getRetainedBytes() + 2 * tableBytes;
    }

    boolean isMatched(int position) {
        return matchFlags[flagIndexByPosition == null ? position : flagIndexByPosition[position]];
    }

    /** For a null-aware join, returns all rows, indexed without the last key. */
    synchronized JoinTable getAllCandidates() {
        if (allCandidates == null) {
            allCandidates = buildTable(
                    layout, layout.getCandidateKeys(), requireNonNull(nullAwareRows), JoinTable::skipCheckpoint);
        }
        return allCandidates;
    }

    /** For a null-aware join, returns the rows whose last key is NULL, indexed without that key. */
    synchronized JoinTable getNullCandidates() {
        if (nullCandidates == null) {
            BuildRows nullRows = new BuildRows(layout.buildTypes());
            BatchGatherer gatherer = new BatchGatherer(layout.buildTypes());
            RowSelection selection = new RowSelection();
            for (Batch batch : requireNonNull(nullAwareRows).getBatches()) {
                boolean[] nulls = batch.getColumn(keys.getLast().buildColumn()).nulls();
                if (nulls != null) {
                    selection.selectAll(batch.rowCount()).retainFlags(nulls, true);
                    nullRows.appendBatch(gatherer.gatherRows(batch.columns(), selection));
                }
            }
            nullCandidates = buildTable(layout, layout.getCandidateKeys(), nullRows, JoinTable::skipCheckpoint);
        }
        return nullCandidates;
    }

    /** For use under the table's lock: a driver that yielded there would leave the waiting drivers holding every core. */
    private static void skipCheckpoint() {}

    private int[] getKeyColumns() {
        return JoinLayout.getColumns(keys, JoinKey::buildColumn);
    }

    /** Sorts stably by counting, and fills {@code keyOffsets}. */
    private static void replaceIdsByPositions(int[] idByRow, int[] keyOffsets) {
        for (int id : idByRow) {
            keyOffsets[id]++;
        }
        for (int id = 1; id < keyOffsets.length; id++) {
            keyOffsets[id] += keyOffsets[id - 1];
        }
        for (int rowIndex = idByRow.length - 1; rowIndex >= 0; rowIndex--) {
            idByRow[rowIndex] = --keyOffsets[idByRow[rowIndex]];
        }
    }
}
