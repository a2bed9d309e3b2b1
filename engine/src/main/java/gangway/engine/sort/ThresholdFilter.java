package gangway.engine.sort;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.engine.vector.BatchBuffer;
import gangway.engine.vector.Selections;
import gangway.plan.node.SortKey;
import java.util.List;

/** Selects the rows that sort strictly before a threshold row. Confined to one driver. */
final class ThresholdFilter {
    private final SortKey firstKey;
    private final RowComparator comparator;
    private final Batch threshold;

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

    /** Selects a superset of the result, by a primitive comparison of the first key where possible. */
    private int selectCandidates(Batch batch, int[] selection) {
        if (!(batch.getColumn(firstKey.column()) instanceof LongVector column
                && threshold.getColumn(firstKey.column()) instanceof LongVector bound
                && !bound.isNull(0))) {
            System.arraycopy(Selections.getIdentity(), 0, selection, 0, batch.rowCount());
            return batch.rowCount();
        }
        long inversion = firstKey.isDescending() ? -1 : 0;
        long maximum = bound.values()[0] ^ inversion;
        long[] values = column.values();
        int candidateCount = 0;
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            if ((values[rowIndex] ^ inversion) <= maximum || column.isNull(rowIndex)) {
                selection[candidateCount++] = rowIndex;
            }
        }
        return candidateCount;
    }
}
