package gangway.engine.join;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.Codes;
import gangway.columnar.DataType;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.columnar.simd.ReductionLoops;
import gangway.engine.context.BatchReader;
import gangway.engine.key.BitmapKeyIndex;
import gangway.engine.key.CodeRange;
import gangway.engine.key.KeyFinder;
import gangway.engine.key.KeyTable;
import gangway.engine.vector.Prefetcher;
import gangway.engine.vector.Selections;
import gangway.plan.node.JoinKey;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Numbers keys of which one column, the <em>leading</em> one, is an integer that is spread over a wide range. The range is scaled
 * down to a few cells per key, and a key's id is the rank of its cell in a bitmap. Only a key whose cell is taken goes to a hash
 * table. Scaling keeps the order, so ids that grow with time, such as Snowflake ids, are probed in cache at any table size.
 *
 * <p>One thread inserts; afterwards each {@link KeyFinder} may run on its own.
 */
final class SparseKeyIndex {
    /** With 16 to 32 cells for each, 2 to 3% of uniformly spread keys find their cell taken. */
    private static final int CELL_BITS_PER_KEY = 4;

    private static final int MAX_CELL_BITS = 30;
    private static final int SAMPLED_ROW_COUNT = 256;

    private final int columnCount;
    private final int leadingColumn;
    private final long minimum;
    private final long multiplier;
    private final int shift;
    private final BitmapKeyIndex cells;

    /** Gives the codes of each column that is not a plain integer, which is its own code. */
    private final @Nullable KeyTable[] codeTables;

    /** The codes of the key that has each cell, adjacent so that comparing them costs one cache miss. */
    private final long[] storedCodes;

    private final KeyTable overflow;

    private SparseKeyIndex(
            List<Batch> keys,
            int rowCount,
            int leadingColumn,
            CodeRange range,
            @Nullable KeyTable[] codeTables,
            Runnable checkpoint) {
        this.leadingColumn = leadingColumn;
        this.codeTables = codeTables;
        columnCount = codeTables.length;
        int cellBits = Ints.min(
                MAX_CELL_BITS,
                IntMath.log2(rowCount, RoundingMode.CEILING) + CELL_BITS_PER_KEY,
                range.getBitCount() + 1);
        minimum = range.getMinimum();
        multiplier = Long.divideUnsigned(-1L, range.getSpan() | 1);
        shift = Long.SIZE - cellBits;
        Iterator<Batch> batches = keys.iterator();
        long[] buffer = new long[Math.min(rowCount, Batch.MAX_ROW_COUNT)];
        BatchReader reader = () -> {
            checkpoint.run();
            Batch batch = Iterators.getNext(batches, null);
            return batch == null
                    ? null
                    : new Batch(batch.rowCount(), computeCells(batch.columns(), batch.rowCount(), buffer));
        };
        cells = new BitmapKeyIndex(reader, 0, 0, (1L << cellBits) - 1);
        storedCodes = new long[Math.multiplyExact(cells.getKeyCount(), columnCount)];
        overflow = new KeyTable(Collections.nCopies(columnCount, DataType.BIGINT));
    }

    /** Returns null if no key column is an integer, or if so many keys share cells that a hash table is faster. */
    static @Nullable KeyIndex tryIndexKeys(JoinLayout layout, List<JoinKey> keys, BuildRows rows, Runnable checkpoint) {
        List<Batch> batches = rows.selectColumns(JoinLayout.getColumns(keys, JoinKey::buildColumn));
        @Nullable KeyTable[] codeTables = new KeyTable[keys.size()];
        int leadingColumn = -1;
        long maxValueCount = 0;
        for (int column = 0; column < keys.size(); column++) {
            JoinKey key = keys.get(column);
            if (!KeyIndex.isPlainInteger(layout, key, rows)) {
                codeTables[column] = new KeyTable(List.of(layout.buildTypes.get(key.buildColumn())));
                continue;
            }
            long valueCount = keys.size() == 1 ? 1 : countSampledValues(batches, column);
            if (valueCount > maxValueCount) {
                maxValueCount = valueCount;
                leadingColumn = column;
            }
        }
        if (leadingColumn < 0) {
            return null;
        }
        CodeRange range = requireNonNull(rows.getRange(keys.get(leadingColumn).buildColumn()));
        return new SparseKeyIndex(batches, rows.getRowCount(), leadingColumn, range, codeTables, checkpoint)
                .insertAllKeys(batches, rows.getRowCount(), checkpoint);
    }

    private static long countSampledValues(List<Batch> batches, int column) {
        Set<Long> values = new HashSet<>();
        for (int batchIndex = 0, sampledCount = 0;
                batchIndex < batches.size() && sampledCount < SAMPLED_ROW_COUNT;
                batchIndex++) {
            Batch batch = batches.get(batchIndex);
            int count = Math.min(batch.rowCount(), SAMPLED_ROW_COUNT - sampledCount);
            values.addAll(Longs.asList(((LongVector) batch.getColumn(column)).values())
                    .subList(0, count));
            sampledCount += count;
        }
        return values.size();
    }

    private @Nullable KeyIndex insertAllKeys(List<Batch> batches, int rowCount, Runnable checkpoint) {
        Finder finder = new Finder(table -> table::insertKeys);
        boolean[] isStored = new boolean[cells.getKeyCount()];
        int[] idByRow = new int[rowCount];
        int[] ids = new int[Math.min(rowCount, Batch.MAX_ROW_COUNT)];
        int firstRow = 0;
        int storedCount = 0;
        for (Batch batch : batches) {
            finder.findCells(batch.columns(), batch.rowCount(), ids);
            storedCount += finder.storeFirstKeys(batch.rowCount(), ids, isStored);
            finder.resolveCollisions(batch.rowCount(), ids);
            if (overflow.getKeyCount() > storedCount / 3 + SAMPLED_ROW_COUNT) {
                return null;
            }
            System.arraycopy(ids, 0, idByRow, firstRow, batch.rowCount());
            firstRow += batch.rowCount();
            checkpoint.run();
        }
        long retainedBytes =
                cells.getRetainedBytes() + (long) Long.BYTES * storedCodes.length + overflow.getRetainedBytes();
        for (KeyTable table : codeTables) {
            retainedBytes += table == null ? 0 : table.getRetainedBytes();
        }
        return new KeyIndex(
                () -> new Finder(KeyTable::createFinder),
                storedCount + overflow.getKeyCount(),
                retainedBytes,
                idByRow,
                null);
    }

    /** Returns the cell of each of {@code keys}, in {@code buffer}. */
    private Vector[] computeCells(Vector[] keys, int rowCount, long[] buffer) {
        scaleKeys(((LongVector) keys[leadingColumn]).values(), rowCount, minimum, multiplier, shift, buffer);
        return new Vector[] {new LongVector(buffer, null)};
    }

    private final class Finder implements KeyFinder {
        private final KeyFinder cellFinder = cells.createFinder();
        private final KeyFinder overflowFinder;
        private final Prefetcher prefetcher = new Prefetcher();
        private final @Nullable KeyFinder[] codeFinders = new KeyFinder[columnCount];
        private final long[][] codes = new long[columnCount][0];
        private final long[][] overflowCodes = new long[columnCount][0];
        private long[] scratch = {};
        private int[] selection = {};
        private int[] secondIds = {};

        /** {@code numberings} decides whether absent keys are inserted. */
        Finder(Function<KeyTable, KeyFinder> numberings) {
            overflowFinder = numberings.apply(overflow);
            for (int column = 0; column < columnCount; column++) {
                KeyTable table = codeTables[column];
                codeFinders[column] = table == null ? null : numberings.apply(table);
            }
        }

        @Override
        public void findKeys(Vector[] keys, int rowCount, int[] ids) {
            findCells(keys, rowCount, ids);
            resolveCollisions(rowCount, ids);
        }

        /** Writes the rank of each key's cell to {@code ids}, or -1 if it is free, and computes {@link #codes}. */
        void findCells(Vector[] keys, int rowCount, int[] ids) {
            scratch = Buffers.ensureCapacity(scratch, rowCount);
            selection = Buffers.ensureCapacity(selection, rowCount);
            secondIds = Buffers.ensureCapacity(secondIds, rowCount);
            cellFinder.findKeys(computeCells(keys, rowCount, scratch), rowCount, ids);
            if (rowCount > 0 && Prefetcher.exceedsCache((long) Long.BYTES * storedCodes.length)) {
                ReductionLoops.Bounds bounds = prefetcher.estimateBounds(ids, rowCount, Integer.MAX_VALUE);
                prefetcher.prefetchRange(
                        storedCodes, bounds.minimum() * columnCount, bounds.maximum() * columnCount, rowCount);
            }
            for (int column = 0; column < columnCount; column++) {
                KeyFinder codeFinder = codeFinders[column];
                if (codeFinder == null) {
                    codes[column] = ((LongVector) keys[column]).values();
                } else {
                    codeFinder.findKeys(new Vector[] {keys[column]}, rowCount, secondIds);
                    codes[column] = Buffers.ensureCapacity(codes[column], rowCount);
                    Codes.widenCodes(secondIds, 0, rowCount, codes[column]);
                }
            }
        }

        /** Stores the first key of each cell that has none yet, and returns their number. */
        int storeFirstKeys(int rowCount, int[] ids, boolean[] isStored) {
            int count = selectFirstRows(ids, rowCount, isStored, selection);
            for (int column = 0; column < columnCount; column++) {
                scatterCodes(codes[column], selection, count, ids, storedCodes, columnCount, column);
            }
            return count;
        }

        /** Corrects the id of each key whose cell belongs to another key. */
        void resolveCollisions(int rowCount, int[] ids) {
            Arrays.fill(secondIds, 0, rowCount, 0);
            for (int column = 0; column < columnCount; column++) {
                gatherCodes(storedCodes, columnCount, column, ids, rowCount, scratch);
                flagMismatches(codes[column], scratch, ids, rowCount, secondIds);
            }
            int count = Selections.selectNegative(secondIds, rowCount, selection);
            if (count == 0) {
                return;
            }
            Vector[] keys = new Vector[columnCount];
            for (int column = 0; column < columnCount; column++) {
                overflowCodes[column] = Buffers.ensureCapacity(overflowCodes[column], count);
                Gatherer.gatherLongs(codes[column], selection, 0, count, overflowCodes[column], 0);
                keys[column] = new LongVector(overflowCodes[column], null);
            }
            overflowFinder.findKeys(keys, count, secondIds);
            for (int index = 0; index < count; index++) {
                ids[selection[index]] = (cells.getKeyCount() + secondIds[index]) | (secondIds[index] >> 31);
            }
        }
    }

    /** A key outside the range wraps around to some cell, with whose key it is then compared. */
    private static void scaleKeys(long[] keys, int rowCount, long minimum, long multiplier, int shift, long[] cells) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            cells[rowIndex] = ((keys[rowIndex] - minimum) * multiplier) >>> shift;
        }
    }

    private static int selectFirstRows(int[] ids, int rowCount, boolean[] isStored, int[] selection) {
        int count = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            selection[count] = rowIndex;
            count += isStored[ids[rowIndex]] ? 0 : 1;
            isStored[ids[rowIndex]] = true;
        }
        return count;
    }

    private static void scatterCodes(
            long[] codes, int[] selection, int count, int[] ids, long[] storedCodes, int stride, int column) {
        for (int index = 0; index < count; index++) {
            storedCodes[ids[selection[index]] * stride + column] = codes[selection[index]];
        }
    }

    private static void gatherCodes(long[] storedCodes, int stride, int column, int[] ids, int rowCount, long[] codes) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int id = ids[rowIndex];
            codes[rowIndex] = storedCodes[(id & ~(id >> 31)) * stride + column];
        }
    }

    /** Sets the sign bit of the flag of each row that has an id and a code other than the stored one. */
    private static void flagMismatches(long[] codes, long[] storedCodes, int[] ids, int rowCount, int[] flags) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long difference = codes[rowIndex] ^ storedCodes[rowIndex];
            flags[rowIndex] |= (int) ((difference | -difference) >> 63) & ~ids[rowIndex];
        }
    }
}
