package gangway.engine.sort;

import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.engine.vector.BatchBuffer;
import gangway.engine.vector.Selections;
import gangway.plan.node.SortKey;
import java.util.List;

/** Selects the rows that sort strictly before a threshold row. Confined to one driver. */
final class ThresholdFilter {
    private final SortKey firstKey;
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
        long inversion = KeyImages.getInversion(firstKey);
        images = Buffers.ensureCapacity(images, batch.rowCount());
        KeyImages.computeImages(bound, Selections.getIdentity(), 0, 1, 0, inversion, images);
        long maximum = images[0];
        KeyImages.computeImages(column, Selections.getIdentity(), 0, batch.rowCount(), 0, inversion, images);
        boolean[] nulls = column.nulls();
        int candidateCount = 0;
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            if (images[rowIndex] <= maximum || (nulls != null && nulls[rowIndex])) {
                selection[candidateCount++] = rowIndex;
            }
        }
        return candidateCount;
    }
}
