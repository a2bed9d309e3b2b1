package gangway.engine.sort;

import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.Gatherer;
import gangway.columnar.RowSelection;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.simd.ComparisonLoops;
import gangway.engine.vector.BatchBuffer;
import gangway.engine.vector.Selections;
import gangway.plan.node.SortKey;
import java.util.Arrays;
import java.util.List;

/** Selects the rows that sort strictly before a threshold row. Each key decides the rows that tie so far. Confined to one driver. */
final class ThresholdFilter {
    private final List<SortKey> keys;
    private final List<RowComparator> comparators;
    private final Batch threshold;
    private final RowSelection matches = new RowSelection();
    private final long[] boundImage = new long[1];

    /** For each row, a number whose sign is its order relative to the threshold in the keys so far. */
    private long[] orders = {};

    private long[] tieOrders = {};
    private long[] entryOrders = {};
    private int[] entryIndexes = {};

    /** Copies the row at {@code rowIndex} of {@code batch} as the threshold. */
    ThresholdFilter(List<DataType> types, List<SortKey> keys, Batch batch, int rowIndex) {
        this.keys = keys;
        comparators =
                keys.stream().map(key -> new RowComparator(types, List.of(key))).toList();
        threshold = BatchBuffer.copyRow(types, batch, rowIndex);
    }

    int selectRows(Batch batch, int[] selection) {
        int rowCount = batch.rowCount();
        orders = Buffers.ensureCapacity(orders, rowCount);
        compareKey(0, batch, Selections.getIdentity(), rowCount, orders);
        for (int keyIndex = 1; keyIndex < keys.size() && selectOrders(rowCount, 0, 0) > 0; keyIndex++) {
            int[] ties = matches.getRows();
            int tieCount = matches.getCount();
            tieOrders = Buffers.ensureCapacity(tieOrders, tieCount);
            compareKey(keyIndex, batch, ties, tieCount, tieOrders);
            for (int index = 0; index < tieCount; index++) {
                orders[ties[index]] = tieOrders[index];
            }
        }
        int count = selectOrders(rowCount, Long.MIN_VALUE, -1);
        System.arraycopy(matches.getRows(), 0, selection, 0, count);
        return count;
    }

    private int selectOrders(int rowCount, long minimum, long maximum) {
        matches.selectAll(rowCount).retainBetween(orders, minimum, maximum);
        return matches.getCount();
    }

    /** Writes the order of each of the first {@code count} {@code rows} in one key to {@code results}. */
    private void compareKey(int keyIndex, Batch batch, int[] rows, int count, long[] results) {
        SortKey key = keys.get(keyIndex);
        Vector column = batch.getColumn(key.column());
        Vector bound = threshold.getColumn(key.column());
        if (!KeyImages.hasImages(column) || !KeyImages.hasImages(bound) || bound.isNull(0)) {
            for (int index = 0; index < count; index++) {
                results[index] = comparators.get(keyIndex).compareRows(batch, rows[index], threshold, 0);
            }
            return;
        }
        long inversion = KeyImages.getInversion(key);
        if (bound instanceof TextVector text) {
            compareTexts(column, rows, count, Arrays.copyOf(text.bytes(), text.getLength(0)), results);
            for (int index = 0; index < count; index++) {
                results[index] = (results[index] ^ inversion) - inversion;
            }
        } else {
            KeyImages.computeImages(bound, Selections.getIdentity(), 0, 1, 0, inversion, boundImage);
            KeyImages.computeImages(column, rows, 0, count, 0, inversion, results);
            compareImages(results, count, boundImage[0]);
        }
        boolean[] nulls = column.nulls();
        long nullOrder = key.isNullsFirst() ? -1 : 1;
        for (int index = 0; nulls != null && index < count; index++) {
            results[index] = nullOrder ^ ((nullOrder ^ results[index]) & Selections.getValueMask(nulls[rows[index]]));
        }
    }

    private void compareTexts(Vector column, int[] rows, int count, byte[] bound, long[] results) {
        if (!(column instanceof DictionaryVector(int[] codes, Dictionary dictionary, boolean[] _))) {
            compareEntries((TextVector) column, rows, count, bound, results);
            return;
        }
        entryIndexes = Buffers.ensureCapacity(entryIndexes, count);
        Gatherer.gatherInts(codes, rows, 0, count, entryIndexes, 0);
        if (dictionary.getSize() > count) {
            compareEntries(dictionary.getEntries(), entryIndexes, count, bound, results);
        } else {
            entryOrders = Buffers.ensureCapacity(entryOrders, dictionary.getSize());
            compareEntries(dictionary.getEntries(), Selections.getIdentity(), dictionary.getSize(), bound, entryOrders);
            Gatherer.gatherLongs(entryOrders, entryIndexes, 0, count, results, 0);
        }
    }

    private static void compareEntries(TextVector text, int[] rows, int count, byte[] bound, long[] results) {
        int[] offsets = text.offsets();
        ComparisonLoops.compareRows(text.bytes(), offsets, rows, count, bound, results);
        for (int index = 0; index < count; index++) {
            if (results[index] == 0) {
                results[index] = Arrays.compareUnsigned(
                        text.bytes(), offsets[rows[index]], offsets[rows[index] + 1], bound, 0, bound.length);
            }
        }
    }

    /** Replaces each image by a number with the sign of its difference from {@code bound}, also if that overflows. */
    private static void compareImages(long[] images, int count, long bound) {
        for (int index = 0; index < count; index++) {
            long image = images[index];
            long differingBits = image ^ bound;
            long halfDifference = (differingBits >> 1) - (differingBits & bound);
            images[index] = halfDifference | (differingBits & 1);
        }
    }
}
