package gangway.engine.join;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.columnar.simd.ReductionLoops;
import gangway.engine.key.BitmapKeyIndex;
import gangway.engine.key.KeyFinder;
import gangway.engine.key.KeyTable;
import gangway.engine.memory.ArrayPool;
import gangway.engine.memory.PooledArrays;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Columns;
import gangway.engine.vector.Prefetcher;
import gangway.engine.vector.RowBuffer;
import gangway.engine.vector.Selections;
import gangway.plan.node.JoinKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers keys in the order of their first rows, and finds them by one integer column that follows the order of the input, as sparse
 * ids and timestamps do. The column's range is divided into cells, and the rank of a cell among the occupied ones indexes the ids.
 * Rows that arrived at about the same time therefore access one small part of the index, and nothing is hashed.
 *
 * <p>The further keys of a cell go to a {@link HashedKeyIndex}. Each {@link KeyFinder} may run on its own thread. See
 * journal/ordered-join-index.md.
 */
final class OrderedKeyIndex {
    /** A smaller hash table stays in the CPU cache. */
    private static final int MIN_ROW_COUNT = 1 << 13;

    /** With fewer rows, the bitmap fits in the CPU cache anyway. */
    private static final int MIN_COARSENED_ROW_COUNT = 1 << 16;

    /** Unless fewer suffice, there are between half as many and this many cells for each row, so 2 to 3% of evenly spread keys overflow. */
    private static final int MAX_CELLS_PER_ROW = 32;

    private static final int MAX_ROW_COUNT = Integer.MAX_VALUE / MAX_CELLS_PER_ROW;
    private static final int MIN_ROWS_PER_OVERFLOW = 8;
    private static final int MAX_ROWS_PER_CELL = 16;
    private static final int SAMPLED_BATCH_COUNT = 5;
    private static final int SAMPLED_ROW_COUNT = 64;

    private final KeyWords keyWords;
    private final List<DataType> keyTypes;
    private final int orderedKey;
    private final BitmapKeyIndex cells;

    /** For each rank of a cell, one more than the id of its first key. The element before them is 0. */
    private final int[] idByRank;

    /** The adjacent words of each cell's first key, in order of id. */
    private final long[] storedWords;

    private final PooledArrays arrays = new PooledArrays();
    private int storedCount;
    private @Nullable KeyIndex overflow;

    private OrderedKeyIndex(KeyWords keyWords, List<DataType> keyTypes, int orderedKey, BitmapKeyIndex cells) {
        this.keyWords = keyWords;
        this.keyTypes = keyTypes;
        this.orderedKey = orderedKey;
        this.cells = cells;
        idByRank = arrays.takeArray(ArrayPool.INTS, cells.getKeyCount() + 1);
        storedWords =
                arrays.takeArray(ArrayPool.LONGS, Math.multiplyExact(cells.getKeyCount(), keyWords.getWordCount()));
    }

    /** Returns null if no key column follows the order of {@code rows}, or if many keys would share a cell. */
    static @Nullable KeyIndex tryIndexKeys(
            TableLayout layout,
            List<JoinKey> keys,
            KeyWords keyWords,
            BuildRows rows,
            PooledArrays tableArrays,
            Runnable checkpoint) {
        int rowCount = rows.getRowCount();
        int orderedKey = rowCount < MIN_ROW_COUNT || rowCount > MAX_ROW_COUNT ? -1 : findOrderedKey(layout, keys, rows);
        if (orderedKey < 0) {
            return null;
        }
        int column = keys.get(orderedKey).buildColumn();
        long span = requireNonNull(rows.getRange(column)).getSpan();
        int shift = Math.max(
                computeShift(span, (long) MAX_CELLS_PER_ROW * rowCount),
                Math.min(computeShift(span, rowCount / 2), findSeparatingShift(rows, column)));
        BitmapKeyIndex cells = KeyIndex.createBitmap(column, shift, rows, checkpoint);
        if (cells.getKeyCount() < rowCount / MAX_ROWS_PER_CELL) {
            return null;
        }
        List<DataType> keyTypes =
                Columns.selectTypes(layout.buildTypes(), JoinLayout.getColumns(keys, JoinKey::buildColumn));
        OrderedKeyIndex ordered = new OrderedKeyIndex(keyWords, keyTypes, orderedKey, cells);
        KeyIndex index = ordered.storeKeys(KeyIndex.selectKeys(keys, rows), rowCount, checkpoint);
        if (index != null) {
            tableArrays.absorbArrays(ordered.arrays);
        }
        return index;
    }

    /** Returns the least shift that divides {@code span} into at most {@code cellCount} cells. */
    private static int computeShift(long span, long cellCount) {
        return Long.SIZE - Long.numberOfLeadingZeros(Long.divideUnsigned(span, cellCount));
    }

    /**
     * Returns the greatest shift that keeps the values of some batches apart. It is large if ids have a counter or a time in their
     * upper bits, and the bitmap of such ids fits in the CPU cache.
     */
    private static int findSeparatingShift(BuildRows rows, int column) {
        if (rows.getRowCount() < MIN_COARSENED_ROW_COUNT) {
            return 0;
        }
        int shift = Long.SIZE;
        for (long[] sample : readSortedSamples(rows, column, Batch.MAX_ROW_COUNT)) {
            for (int index = 1; index < sample.length; index++) {
                long differingBits = sample[index] ^ sample[index - 1];
                shift = differingBits == 0
                        ? shift
                        : Math.min(shift, Long.SIZE - 1 - Long.numberOfLeadingZeros(differingBits));
            }
        }
        return shift;
    }

    /** Returns up to {@code maxLength} adjacent values from each of a few batches. */
    private static List<long[]> readSortedSamples(BuildRows rows, int column, int maxLength) {
        List<Batch> batches = rows.selectColumns(column);
        List<long[]> samples = new ArrayList<>();
        for (int index = 0; index < SAMPLED_BATCH_COUNT; index++) {
            Batch batch = batches.get((int) ((2L * index + 1) * batches.size() / (2 * SAMPLED_BATCH_COUNT)));
            samples.add(
                    Arrays.copyOf(((LongVector) batch.getColumn(0)).values(), Math.min(maxLength, batch.rowCount())));
            Arrays.sort(samples.getLast());
        }
        return samples;
    }

    /** Returns the index of the ordered key whose adjacent rows differ most often, or -1. */
    private static int findOrderedKey(TableLayout layout, List<JoinKey> keys, BuildRows rows) {
        int bestKey = -1;
        int maxValueCount = 0;
        for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
            int valueCount = KeyIndex.isPlainInteger(layout, keys.get(keyIndex), rows)
                    ? countOrderedValues(rows, keys.get(keyIndex).buildColumn())
                    : 0;
            if (valueCount > maxValueCount) {
                maxValueCount = valueCount;
                bestKey = keyIndex;
            }
        }
        return bestKey;
    }

    /**
     * Returns the number of distinct values in some samples of adjacent rows, or 0 unless the middle half of most samples covers under
     * a quarter of the column's range. Of random values it covers half.
     */
    private static int countOrderedValues(BuildRows rows, int column) {
        long maxSpan = requireNonNull(rows.getRange(column)).getSpan() >>> 2;
        int narrowCount = 0;
        int valueCount = 0;
        for (long[] sample : readSortedSamples(rows, column, SAMPLED_ROW_COUNT)) {
            long middleSpan = sample[3 * sample.length / 4] - sample[sample.length / 4];
            narrowCount += Long.compareUnsigned(middleSpan, maxSpan) < 0 ? 1 : 0;
            for (int position = 0; position < sample.length; position++) {
                valueCount += position == 0 || sample[position] != sample[position - 1] ? 1 : 0;
            }
        }
        return 2 * narrowCount > SAMPLED_BATCH_COUNT ? valueCount : 0;
    }

    /** Returns null if too many rows overflow. */
    private @Nullable KeyIndex storeKeys(List<Batch> batches, int rowCount, Runnable checkpoint) {
        Finder finder = new Finder();
        BitSet overflowRows = new BitSet();
        RowBuffer overflowKeys = new RowBuffer(keyTypes);
        boolean areCellsUnique = cells.getKeyCount() == rowCount;
        Arrays.fill(idByRank, 0, areCellsUnique ? 1 : idByRank.length, 0);
        int[] idByRow = new int[areCellsUnique ? 0 : rowCount];
        int[] ids = new int[Batch.MAX_ROW_COUNT];
        int firstRow = 0;
        for (Batch batch : batches) {
            int count = finder.storeRows(batch, areCellsUnique, ids);
            if (!areCellsUnique) {
                System.arraycopy(ids, 0, idByRow, firstRow, batch.rowCount());
            }
            overflowKeys.appendRows(batch, finder.selection, 0, count);
            for (int index = 0; index < count; index++) {
                overflowRows.set(firstRow + finder.selection[index]);
            }
            firstRow += batch.rowCount();
            if (overflowKeys.getRowCount() > (firstRow + (long) MIN_ROW_COUNT) / MIN_ROWS_PER_OVERFLOW) {
                return null;
            }
            checkpoint.run();
        }
        int keyCount = cells.getKeyCount();
        long retainedBytes = cells.getRetainedBytes()
                + (long) Integer.BYTES * idByRank.length
                + (long) Long.BYTES * storedWords.length;
        if (!overflowRows.isEmpty()) {
            overflow = HashedKeyIndex.indexKeys(
                    keyWords, overflowKeys.listBatches(), (int) overflowKeys.getRowCount(), arrays, checkpoint);
            int row = -1;
            for (int id : requireNonNull(overflow.idByRow())) {
                row = overflowRows.nextSetBit(row + 1);
                idByRow[row] = keyCount + id;
            }
            keyCount += overflow.keyCount();
            retainedBytes += overflow.retainedBytes() + Integer.BYTES * overflowKeys.getRowCount();
        }
        return new KeyIndex(
                Finder::new,
                keyCount,
                retainedBytes,
                areCellsUnique ? null : idByRow,
                areCellsUnique,
                cells,
                orderedKey);
    }

    private final class Finder implements KeyFinder {
        private final KeyFinder cellFinder = cells.createFinder();
        private final KeyWords.Encoder encoder = keyWords.new Encoder(KeyTable::createFinder);
        private final StoredWords comparator = new StoredWords();
        private final Prefetcher prefetcher = new Prefetcher();
        private final BatchGatherer gatherer = new BatchGatherer(keyTypes);
        private final @Nullable KeyFinder overflowFinder =
                overflow == null ? null : overflow.finders().get();
        private int[] flags = {};
        private int[] selection = {};

        @Override
        public void findKeys(Vector[] keys, int rowCount, int[] ids) {
            long[][] words = findCells(keys, rowCount, ids);
            replaceRanks(idByRank, ids, rowCount);
            int count = selectMismatches(words, ids, rowCount);
            if (overflowFinder == null || count == 0) {
                Arrays.fill(flags, 0, count, -1);
            } else {
                overflowFinder.findKeys(
                        gatherer.gatherRows(keys, selection, count).columns(), count, flags);
            }
            for (int index = 0; index < count; index++) {
                ids[selection[index]] = (flags[index] + cells.getKeyCount()) | (flags[index] >> 31);
            }
        }

        /** Stores the first key of each cell, and returns the number of rows with another key, which {@link #selection} lists. */
        int storeRows(Batch keys, boolean areCellsUnique, int[] ids) {
            int rowCount = keys.rowCount();
            long[][] words = findCells(keys.columns(), rowCount, ids);
            int count = rowCount;
            if (Prefetcher.exceedsCache((long) Integer.BYTES * idByRank.length)) {
                // The cache misses of these loads overlap. Those of the stores do not on every processor.
                Gatherer.gatherInts(idByRank, ids, 0, rowCount, selection, 0);
            }
            if (areCellsUnique) {
                assignRanks(idByRank, storedCount, ids, rowCount);
            } else {
                count = occupyRanks(idByRank, storedCount, ids, rowCount, selection);
            }
            StoredWords.appendKeys(
                    words, areCellsUnique ? Selections.getIdentity() : selection, count, storedWords, storedCount);
            storedCount += count;
            return count == rowCount ? 0 : selectMismatches(words, ids, rowCount);
        }

        /** Writes the rank of each row's cell or -1 to {@code ids}, and returns the words of the keys. */
        private long[][] findCells(Vector[] keys, int rowCount, int[] ids) {
            selection = Buffers.ensureCapacity(selection, rowCount);
            cellFinder.findKeys(new Vector[] {keys[orderedKey]}, rowCount, ids);
            long[][] words = encoder.encodeKeys(keys, rowCount);
            if (rowCount > 0 && Prefetcher.exceedsCache((long) Integer.BYTES * idByRank.length)) {
                ReductionLoops.Bounds bounds = prefetcher.estimateBounds(ids, rowCount, Integer.MAX_VALUE);
                prefetcher.prefetchRange(idByRank, bounds.minimum(), bounds.maximum(), rowCount);
            }
            return words;
        }

        private int selectMismatches(long[][] words, int[] ids, int rowCount) {
            flags = Buffers.ensureCapacity(flags, rowCount);
            Arrays.fill(flags, 0, rowCount, 0);
            comparator.flagMismatches(storedWords, words, ids, rowCount, flags);
            return Selections.selectNegative(flags, rowCount, selection);
        }
    }

    /** Replaces each rank by its id, which is new for the rank's first row. Lists those rows, and returns their count. */
    private static int occupyRanks(int[] idByRank, int firstId, int[] ranks, int rowCount, int[] firstRows) {
        int count = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int index = ranks[rowIndex] + 1;
            int id = idByRank[index] - 1;
            int newMask = id >> 31;
            id &= (firstId + count) | ~newMask;
            idByRank[index] = id + 1;
            ranks[rowIndex] = id;
            firstRows[count] = rowIndex;
            count -= newMask;
        }
        return count;
    }

    /** Like {@link #occupyRanks} if no rank repeats. It depends on no stored id. */
    private static void assignRanks(int[] idByRank, int firstId, int[] ranks, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            idByRank[ranks[rowIndex] + 1] = firstId + rowIndex + 1;
            ranks[rowIndex] = firstId + rowIndex;
        }
    }

    private static void replaceRanks(int[] idByRank, int[] ranks, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            ranks[rowIndex] = idByRank[ranks[rowIndex] + 1] - 1;
        }
    }
}
