package gangway.engine.sort;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import gangway.columnar.Batch;
import gangway.columnar.ByteWords;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.DoubleVector;
import gangway.columnar.LongVector;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.engine.context.BatchReader;
import gangway.engine.pipeline.RangeReader;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.BatchSizes;
import gangway.engine.vector.Columns;
import gangway.engine.vector.Selections;
import gangway.expression.text.TextRows;
import gangway.plan.node.SortKey;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes the stable sort order of one batch of any size, a key at a time. The rows that tie in all keys so far form runs,
 * and each key divides them further: it radix-sorts a 64-bit image of its values within each run. Text is taken seven bytes
 * at a time, from the first byte in which a run differs. Not thread-safe.
 */
public final class BatchSorter {
    /** The memory that sorting needs for each row, beside the batch. */
    public static final int BYTES_PER_ROW = 40;
    /** Strings that tie in this many images are compared directly, which bounds the recursion depth. */
    private static final int MAX_TEXT_DEPTH = 16;

    private static final int MIN_PREFETCHED_BYTES = 1 << 20;
    private static final int PREFETCHED_ROW_COUNT = 256;
    private static final int NO_DIFFERENCE = Integer.MAX_VALUE;

    /** Restricts a sort to the runs that overlap a range of positions, and have more than {@code maxSkippedLength} rows. */
    record Scope(int startPosition, int endPosition, int maxSkippedLength) {}

    private final List<DataType> types;
    private final Batch batch;
    private final int[] rows;
    private final int count;
    private final Scope scope;
    private final Runnable checkpoint;
    private final long[] images;
    private final RadixSorter radixSorter;
    private final ShortRunSorter shortRuns;
    private final TiedRuns runs;
    private int comparisonCount;

    /** Creates a sorter of the first {@code count} elements of {@code rows}, which are row indexes of {@code batch}. */
    public BatchSorter(
            List<DataType> types, Batch batch, int[] rows, int count, SortBuffers buffers, Runnable checkpoint) {
        this(types, batch, rows, count, new Scope(0, count, 0), buffers, checkpoint);
    }

    BatchSorter(
            List<DataType> types,
            Batch batch,
            int[] rows,
            int count,
            Scope scope,
            SortBuffers buffers,
            Runnable checkpoint) {
        this.types = types;
        this.batch = batch;
        this.rows = rows;
        this.count = count;
        this.scope = scope;
        this.checkpoint = checkpoint;
        buffers.images = Longs.ensureCapacity(buffers.images, count, count / 16);
        images = buffers.images;
        radixSorter = new RadixSorter(images, rows, buffers, checkpoint);
        shortRuns = buffers.shortRuns;
        runs = new TiedRuns(count);
    }

    /** Returns the rows of {@code batch} in the order of {@code keys}. */
    static BatchReader readSorted(List<DataType> types, List<SortKey> keys, Batch batch, Runnable checkpoint) {
        int[] order = Columns.createRange(0, batch.rowCount());
        sortRows(types, keys, batch, order, order.length, checkpoint);
        return readRows(types, batch, order, 0, order.length);
    }

    /** Returns the rows of {@code batch} whose indexes are in {@code order} from {@code start} up to {@code end}. */
    public static BatchReader readRows(List<DataType> types, Batch batch, int[] order, int start, int end) {
        BatchGatherer gatherer = new BatchGatherer(types);
        int[] selection = new int[Math.min(end - start, Batch.MAX_ROW_COUNT)];
        long byteCount = BatchSizes.estimateBytes(batch) / Math.max(1, batch.rowCount()) * (end - start);
        return new RangeReader(end - start, byteCount, (offset, count) -> {
            System.arraycopy(order, start + offset, selection, 0, count);
            return gatherer.gatherRows(batch.columns(), selection, count);
        });
    }

    /** Sorts the first {@code count} elements of {@code rows}, which are row indexes of {@code batch}. */
    public static void sortRows(
            List<DataType> types, List<SortKey> keys, Batch batch, int[] rows, int count, Runnable checkpoint) {
        new BatchSorter(types, batch, rows, count, new SortBuffers(), checkpoint).sortByKeys(keys);
    }

    /** Sorts the rows that tie in the keys of earlier calls. */
    public void sortByKeys(List<SortKey> keys) {
        for (SortKey key : keys) {
            if (runs.findTie(0) >= count) {
                return;
            }
            Vector column = batch.getColumn(key.column());
            boolean[] nulls = column.nulls();
            if (nulls != null) {
                separateNulls(nulls, key.isNullsFirst() ? -1 : 0);
            }
            sortValues(key, column);
        }
    }

    /** Returns each position whose row differs from its predecessor in the keys so far, and the position count. */
    public BitSet getRunStarts() {
        return runs.getStarts();
    }

    /** Declares that the rows before {@code position} precede all others. */
    void startRun(int position) {
        runs.startRun(position);
    }

    private void separateNulls(boolean[] nulls, long inversion) {
        sortByImages(null, (start, end) -> {
            for (int index = start; index < end; index++) {
                images[index] = Selections.getValueMask(nulls[rows[index]]) ^ inversion;
            }
        });
    }

    private void sortValues(SortKey key, Vector column) {
        long inversion = KeyImages.getInversion(key);
        if (column instanceof LongVector || column instanceof DoubleVector) {
            sortByImages(
                    column.nulls(),
                    (start, end) -> KeyImages.computeImages(column, rows, start, end, 0, inversion, images));
        } else if (column instanceof DictionaryVector(int[] codes, Dictionary dictionary, boolean[] nulls)
                && dictionary.getSize() <= (count - runs.getStarts().cardinality()) / 2) {
            int[] ranks = rankEntries(dictionary);
            sortByImages(nulls, (start, end) -> {
                for (int index = start; index < end; index++) {
                    images[index] = ranks[codes[rows[index]]] ^ inversion;
                }
            });
        } else if (!trySortByWideImages(column, inversion)) {
            TextRows text =
                    column instanceof TextVector || column instanceof DictionaryVector ? TextRows.of(column) : null;
            int prefetchedEnd = 0;
            for (int start = findFirstTie(), end; start < scope.endPosition; start = runs.findTie(end)) {
                end = runs.findNextStart(start + 1);
                if (column.isNull(rows[start]) || !isInScope(start, end)) {
                    continue;
                }
                if (text == null) {
                    sortByComparison(key, start, end);
                } else {
                    if (start >= prefetchedEnd && text.bytes().length >= MIN_PREFETCHED_BYTES) {
                        prefetchedEnd = prefetchTexts(text, start);
                    }
                    sortText(key, text, start, end, 0, 0);
                }
            }
        }
    }

    /** Loads the strings of the next few runs in loops without a branch, so that their cache misses overlap. Returns their end. */
    private int prefetchTexts(TextRows text, int firstStart) {
        int[] offsets = new int[PREFETCHED_ROW_COUNT];
        int rowCount = 0;
        int end = firstStart;
        for (int start = firstStart;
                start < scope.endPosition && rowCount < offsets.length;
                start = runs.findTie(end)) {
            end = runs.findNextStart(start + 1);
            int length = Math.min(end - start, offsets.length - rowCount);
            System.arraycopy(rows, start, offsets, rowCount, length);
            rowCount += length;
        }
        for (int index = 0; index < rowCount; index++) {
            offsets[index] = text.getStart(offsets[index]);
        }
        for (int index = 0; index < rowCount; index++) {
            images[firstStart] |= ByteWords.readWord(text.bytes(), offsets[index]);
        }
        return end;
    }

    private int findFirstTie() {
        return runs.findTie(runs.findStart(scope.startPosition));
    }

    private boolean isInScope(int start, int end) {
        return start < scope.endPosition && end > scope.startPosition && end - start > scope.maxSkippedLength;
    }

    private boolean trySortByWideImages(Vector column, long inversion) {
        WideImages wide = WideImages.createIfPossible(column, rows, count);
        if (wide != null) {
            sortByWord(wide.upperWord(), inversion);

            sortByWord(wide.lowerWord(), inversion);
        }
        return wide != null;
    }

    private void sortByWord(IntToLongFunction wordOfRow, long inversion) {
        sortByImages(null, (start, end) -> {
            for (int index = start; index < end; index++) {
                images[index] = wordOfRow.applyAsLong(rows[index]) ^ inversion;
            }
        });
    }

    private interface ImageWriter {
        void writeImages(int start, int end);
    }

    /** Sorts each run by images that are equal only for equal values. The rows that {@code nulls} flags all tie. */
    private void sortByImages(boolean @Nullable [] nulls, ImageWriter writer) {
        int scopeEnd = runs.findNextStart(scope.endPosition);
        for (int start = findFirstTie(), end; start < scopeEnd; start = runs.findTie(end)) {
            end = scope.maxSkippedLength == 0 ? Math.min(scopeEnd, runs.findShortRunsEnd(start)) : start;
            boolean hasShortRuns = end > start;
            end = hasShortRuns ? end : runs.findNextStart(start + 1);
            if (!isInScope(start, end)) {
                continue;
            }
            writer.writeImages(start, end);
            for (int index = start; nulls != null && index < end; index++) {
                images[index] &= Selections.getValueMask(nulls[rows[index]]);
            }
            if (hasShortRuns) {
                shortRuns.loadBlock(images, rows, start, end);
                shortRuns.defineRuns(runs, start);
                shortRuns.storeSorted(images, rows, start);
            } else {
                radixSorter.sortRange(start, end);
            }
            runs.splitRuns(images, start, end);
        }
    }

    /** Returns a number for each entry that has the order of the strings. */
    private int[] rankEntries(Dictionary dictionary) {
        int[] order = Columns.createRange(0, dictionary.getSize());
        BatchSorter sorter = new BatchSorter(
                List.of(DataType.TEXT),
                new Batch(order.length, dictionary.getEntries()),
                order,
                order.length,
                new SortBuffers(),
                checkpoint);
        sorter.sortByKeys(List.of(new SortKey(0, false, false)));
        int[] ranks = new int[order.length];
        BitSet runStarts = sorter.getRunStarts();
        for (int index = 0, rank = 0; index < order.length; index++) {
            rank += runStarts.get(index) ? 1 : 0;
            ranks[order[index]] = rank;
        }
        return ranks;
    }

    /** Sorts a run of non-null strings that are equal in their first {@code textOffset} bytes. */
    private void sortText(SortKey key, TextRows text, int start, int end, int textOffset, int depth) {
        if (!isInScope(start, end)) {
            return;
        }
        if (depth == MAX_TEXT_DEPTH) {
            sortByComparison(key, start, end);
            return;
        }
        int imageOffset = findFirstDifference(text, start, end, textOffset);
        if (imageOffset == NO_DIFFERENCE) {
            return;
        }
        long inversion = KeyImages.getInversion(key);
        KeyImages.computeTextImages(text, rows, start, end, imageOffset, inversion, images);
        radixSorter.sortRange(start, end);
        runs.splitRuns(images, start, end);
        for (int runStart = runs.findTie(start), runEnd; runStart < end; runStart = runs.findTie(runEnd)) {
            runEnd = runs.findNextStart(runStart + 1);
            if (KeyImages.hasMoreText(images[runStart] ^ inversion)) {
                sortText(key, text, runStart, runEnd, imageOffset + KeyImages.TEXT_BYTE_COUNT, depth + 1);
            }
        }
    }

    /** Returns the length of the strings' common prefix, which is at least {@code textOffset}, unless all are equal. */
    private int findFirstDifference(TextRows text, int start, int end, int textOffset) {
        byte[] bytes = text.bytes();
        int firstStart = text.getStart(rows[start]) + textOffset;
        int firstEnd = text.getEnd(rows[start]);
        int offset = NO_DIFFERENCE;
        for (int index = start + 1; index < end && offset > textOffset; index++) {
            int mismatch = Arrays.mismatch(
                    bytes,
                    firstStart,
                    firstEnd,
                    bytes,
                    text.getStart(rows[index]) + textOffset,
                    text.getEnd(rows[index]));
            offset = mismatch < 0 ? offset : Math.min(offset, textOffset + mismatch);
        }
        return offset;
    }

    private void sortByComparison(SortKey key, int start, int end) {
        RowComparator comparator = new RowComparator(types, List.of(key));
        Ints.asList(rows).subList(start, end).sort((left, right) -> {
            if (++comparisonCount % Batch.MAX_ROW_COUNT == 0) {
                checkpoint.run();
            }
            return comparator.compareRows(batch, left, batch, right);
        });
        for (int index = start + 1; index < end; index++) {
            if (comparator.compareRows(batch, rows[index - 1], batch, rows[index]) != 0) {
                runs.startRun(index);
            }
        }
    }
}
