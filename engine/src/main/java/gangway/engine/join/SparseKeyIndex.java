package gangway.engine.join;

import com.google.common.collect.Iterators;
import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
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
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Numbers keys of which one column, the <em>leading</em> one, is an integer that is spread over a wide range. The range is scaled
 * down to a few cells per key, and a key's id is the rank of its cell in a bitmap. Only a key whose cell is taken goes to a hash
 * table. Scaling keeps the order, so ids that grow with time, such as Snowflake ids, are probed in cache at any table size.
 * A key of short text has no leading column, and its hash gives its cell.
 *
 * <p>One thread inserts; afterwards each {@link KeyFinder} may run on its own.
 */
final class SparseKeyIndex {
    /** With 16 to 32 cells for each, 2 to 3% of uniformly spread keys find their cell taken. */
    private static final int CELL_BITS_PER_KEY = 4;

    private static final int MAX_CELL_BITS = 30;

    /** Indexing is abandoned when this many keys, and a quarter of all, have found their cell taken. */
    private static final int MIN_ABANDONED_OVERFLOW_COUNT = 256;

    private static final int NO_COLUMN = -1;

    private final int wordCount;
    private final int leadingColumn;
    private final long minimum;
    private final long multiplier;
    private final int shift;
    private final BitmapKeyIndex cells;

    private final KeyWords keyWords;

    /** The words of the key that has each cell, adjacent so that comparing them costs one cache miss. */
    private final long[] storedWords;

    private final KeyTable overflow;

    private SparseKeyIndex(
            List<Batch> keys,
            int rowCount,
            KeyWords keyWords,
            int leadingColumn,
            long minimum,
            long span,
            Runnable checkpoint) {
        this.keyWords = keyWords;
        this.leadingColumn = leadingColumn;
        this.minimum = minimum;
        wordCount = keyWords.getWordCount();
        int cellBits = Ints.min(
                MAX_CELL_BITS,
                IntMath.log2(rowCount, RoundingMode.CEILING) + CELL_BITS_PER_KEY,
                Long.SIZE - Long.numberOfLeadingZeros(span) + 1);
        multiplier = Long.divideUnsigned(-1L, span | 1);
        shift = Long.SIZE - cellBits;
        Iterator<Batch> batches = keys.iterator();
        KeyWords.Encoder encoder = keyWords.new Encoder(KeyTable::createFinder);
        long[] buffer = new long[Batch.MAX_ROW_COUNT];
        BatchReader reader = () -> {
            checkpoint.run();
            Batch batch = Iterators.getNext(batches, null);
            return batch == null
                    ? null
                    : new Batch(
                            batch.rowCount(),
                            computeCells(
                                    batch.columns(),
                                    () -> encoder.encodeKeys(batch.columns(), batch.rowCount()),
                                    batch.rowCount(),
                                    buffer));
        };
        cells = new BitmapKeyIndex(reader, 0, 0, (1L << cellBits) - 1);
        storedWords = new long[Math.multiplyExact(cells.getKeyCount(), wordCount)];
        overflow = new KeyTable(Collections.nCopies(wordCount, DataType.BIGINT));
    }

    /** Returns null if the keys have no integer and are not all short text, or if so many keys share cells that a hash table is faster. */
    static @Nullable KeyIndex tryIndexKeys(JoinLayout layout, List<JoinKey> keys, BuildRows rows, Runnable checkpoint) {
        List<Batch> batches = rows.selectColumns(JoinLayout.getColumns(keys, JoinKey::buildColumn));
        int leadingColumn = NO_COLUMN;
        long maxValueCount = 0;
        for (int column = 0; column < keys.size(); column++) {
            JoinKey key = keys.get(column);
            if (!KeyIndex.isPlainInteger(layout, key, rows)) {
                continue;
            }
            long valueCount = keys.size() == 1 ? 1 : rows.sampleDistinctValues(key.buildColumn()).length;
            if (valueCount > maxValueCount) {
                maxValueCount = valueCount;
                leadingColumn = column;
            }
        }
        KeyWords words = new KeyWords(layout, keys, rows);
        if (leadingColumn == NO_COLUMN && (keys.isEmpty() || words.needsTables())) {
            return null;
        }
        CodeRange range = leadingColumn == NO_COLUMN
                ? null
                : rows.getRange(keys.get(leadingColumn).buildColumn());
        return new SparseKeyIndex(
                        batches,
                        rows.getRowCount(),
                        words,
                        leadingColumn,
                        range == null ? 0 : range.getMinimum(),
                        range == null ? -1 : range.getSpan(),
                        checkpoint)
                .insertAllKeys(batches, rows.getRowCount(), checkpoint);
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
            if (overflow.getKeyCount() > storedCount / 3 + MIN_ABANDONED_OVERFLOW_COUNT) {
                return null;
            }
            System.arraycopy(ids, 0, idByRow, firstRow, batch.rowCount());
            firstRow += batch.rowCount();
            checkpoint.run();
        }
        long retainedBytes = cells.getRetainedBytes()
                + (long) Long.BYTES * storedWords.length
                + overflow.getRetainedBytes()
                + keyWords.getRetainedBytes();
        return new KeyIndex(
                () -> new Finder(KeyTable::createFinder),
                storedCount + overflow.getKeyCount(),
                retainedBytes,
                idByRow,
                null);
    }

    /** Returns the cell of each of {@code keys}, in {@code buffer}. */
    private Vector[] computeCells(Vector[] keys, Supplier<long[][]> words, int rowCount, long[] buffer) {
        long[] values = leadingColumn == NO_COLUMN
                ? hashWords(words.get(), rowCount, buffer)
                : ((LongVector) keys[leadingColumn]).values();
        scaleKeys(values, rowCount, minimum, multiplier, shift, buffer);
        return new Vector[] {new LongVector(buffer, null)};
    }

    private final class Finder implements KeyFinder {
        private final KeyFinder cellFinder = cells.createFinder();
        private final KeyFinder overflowFinder;
        private final Prefetcher prefetcher = new Prefetcher();
        private final KeyWords.Encoder encoder;
        private long[][] words = {};
        private final long[][] overflowWords = new long[wordCount][0];
        private long[] scratch = {};
        private int[] selection = {};
        private int[] secondIds = {};

        /** {@code numberings} decides whether absent keys are inserted. */
        Finder(Function<KeyTable, KeyFinder> numberings) {
            overflowFinder = numberings.apply(overflow);
            encoder = keyWords.new Encoder(numberings);
        }

        @Override
        public void findKeys(Vector[] keys, int rowCount, int[] ids) {
            findCells(keys, rowCount, ids);
            resolveCollisions(rowCount, ids);
        }

        /** Writes the rank of each key's cell to {@code ids}, or -1 if it is free, and computes {@link #words}. */
        void findCells(Vector[] keys, int rowCount, int[] ids) {
            scratch = Buffers.ensureCapacity(scratch, rowCount);
            selection = Buffers.ensureCapacity(selection, rowCount);
            secondIds = Buffers.ensureCapacity(secondIds, rowCount);
            words = encoder.encodeKeys(keys, rowCount);
            cellFinder.findKeys(computeCells(keys, () -> words, rowCount, scratch), rowCount, ids);
            if (rowCount > 0 && Prefetcher.exceedsCache((long) Long.BYTES * storedWords.length)) {
                ReductionLoops.Bounds bounds = prefetcher.estimateBounds(ids, rowCount, Integer.MAX_VALUE);
                prefetcher.prefetchRange(
                        storedWords, bounds.minimum() * wordCount, bounds.maximum() * wordCount, rowCount);
            }
        }

        /** Stores the first key of each cell that has none yet, and returns their number. */
        int storeFirstKeys(int rowCount, int[] ids, boolean[] isStored) {
            int count = selectFirstRows(ids, rowCount, isStored, selection);
            for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                scatterWords(words[wordIndex], selection, count, ids, storedWords, wordCount, wordIndex);
            }
            return count;
        }

        /** Corrects the id of each key whose cell belongs to another key. */
        void resolveCollisions(int rowCount, int[] ids) {
            Arrays.fill(secondIds, 0, rowCount, 0);
            for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                gatherWords(storedWords, wordCount, wordIndex, ids, rowCount, scratch);
                flagMismatches(words[wordIndex], scratch, ids, rowCount, secondIds);
            }
            int count = Selections.selectNegative(secondIds, rowCount, selection);
            if (count == 0) {
                return;
            }
            Vector[] keys = new Vector[wordCount];
            for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                overflowWords[wordIndex] = Buffers.ensureCapacity(overflowWords[wordIndex], count);
                Gatherer.gatherLongs(words[wordIndex], selection, 0, count, overflowWords[wordIndex], 0);
                keys[wordIndex] = new LongVector(overflowWords[wordIndex], null);
            }
            overflowFinder.findKeys(keys, count, secondIds);
            for (int index = 0; index < count; index++) {
                ids[selection[index]] = (cells.getKeyCount() + secondIds[index]) | (secondIds[index] >> 31);
            }
        }
    }

    private static long[] hashWords(long[][] words, int rowCount, long[] hashes) {
        Arrays.fill(hashes, 0, rowCount, 0);
        for (long[] word : words) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                long hash = (hashes[rowIndex] + word[rowIndex]) * 0xBF58476D1CE4E5B9L;
                hashes[rowIndex] = (hash ^ (hash >>> 32)) * 0x94D049BB133111EBL;
            }
        }
        return hashes;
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

    private static void scatterWords(
            long[] words, int[] selection, int count, int[] ids, long[] storedWords, int stride, int wordIndex) {
        for (int index = 0; index < count; index++) {
            storedWords[ids[selection[index]] * stride + wordIndex] = words[selection[index]];
        }
    }

    private static void gatherWords(
            long[] storedWords, int stride, int wordIndex, int[] ids, int rowCount, long[] words) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int id = ids[rowIndex];
            words[rowIndex] = storedWords[(id & ~(id >> 31)) * stride + wordIndex];
        }
    }

    /** Sets the sign bit of the flag of each row that has an id and a word other than the stored one. */
    private static void flagMismatches(long[] words, long[] storedWords, int[] ids, int rowCount, int[] flags) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long difference = words[rowIndex] ^ storedWords[rowIndex];
            flags[rowIndex] |= (int) ((difference | -difference) >> 63) & ~ids[rowIndex];
        }
    }
}
