package gangway.engine.sort;

import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.RowSelection;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.simd.ComparisonLoops;
import gangway.columnar.simd.FlagLoops;
import gangway.engine.vector.BatchBuffer;
import gangway.engine.vector.Selections;
import gangway.engine.vector.TextVectors;
import gangway.plan.node.SortKey;
import java.util.Arrays;
import java.util.List;

/** Selects the rows that sort strictly before a threshold row. Confined to one driver. */
final class ThresholdFilter {

    private final SortKey firstKey;

    private final RowSelection candidates = new RowSelection();
    private final RowComparator comparator;
    private final Batch threshold;
    private long[] images = new long[1];

    /** Copies the row at {@code rowIndex} of {@code batch} as the threshold. */
    ThresholdFilter(List<DataType> types, List<SortKey> keys, Batch batch, int rowIndex) {
        firstKey = keys.getFirst();
        comparator = new RowComparator(types, keys);
        threshold = BatchBuffer.copyRow(types, batch, rowIndex);
    }

    int selectRows(Batch batch, int[] selection) {
        int candidateCount = selectCandidates(batch, selection);
        int selectedCount = 0;
        for (int index = 0; index < candidateCount; index++) {
            if (comparator.compareRows(batch, selection[index], threshold, 0) < 0) {
                selection[selectedCount++] = selection[index];
            }
        }
        return selectedCount;
    }

    /** Selects a superset of the result, by the images of the first key where it has them. */
    private int selectCandidates(Batch batch, int[] selection) {
        Vector column = batch.getColumn(firstKey.column());
        Vector bound = threshold.getColumn(firstKey.column());
        if (!KeyImages.hasImages(column) || !KeyImages.hasImages(bound) || bound.isNull(0)) {
            System.arraycopy(Selections.getIdentity(), 0, selection, 0, batch.rowCount());
            return batch.rowCount();
        }
        images = Buffers.ensureCapacity(images, batch.rowCount());
        long maximum = 0;
        if (bound instanceof TextVector text) {
            compareTexts(column, text, batch.rowCount());
        } else {
            long inversion = KeyImages.getInversion(firstKey);
            KeyImages.computeImages(bound, Selections.getIdentity(), 0, 1, 0, inversion, images);
            maximum = images[0];
            KeyImages.computeImages(column, Selections.getIdentity(), 0, batch.rowCount(), 0, inversion, images);
        }
        boolean[] nulls = column.nulls();
        if (nulls != null) {
            FlagLoops.replaceFlagged(
                    images, nulls, batch.rowCount(), firstKey.isNullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE, images);
        }
        candidates.selectAll(batch.rowCount()).retainBetween(images, Long.MIN_VALUE, maximum);
        System.arraycopy(candidates.getRows(), 0, selection, 0, candidates.getCount());
        return candidates.getCount();
    }

    /** Strings often share the few bytes of an image, so their order relative to the threshold serves as one. */
    private void compareTexts(Vector column, TextVector bound, int rowCount) {
        TextVector text = TextVectors.getEntries(column);
        ComparisonLoops.compareRows(
                text.bytes(),
                text.offsets(),
                TextVectors.getEntryIndexes(column),
                rowCount,
                Arrays.copyOf(bound.bytes(), bound.getLength(0)),
                images);
        for (int rowIndex = 0; firstKey.isDescending() && rowIndex < rowCount; rowIndex++) {
            images[rowIndex] = -images[rowIndex];
        }
    }
}
