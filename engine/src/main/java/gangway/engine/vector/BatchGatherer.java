package gangway.engine.vector;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Gatherer;
import gangway.columnar.RowSelection;
import gangway.columnar.Vector;
import java.util.List;

/** Copies rows of a batch of any size into reused buffers. Each result is valid until the next call. */
public final class BatchGatherer {
    private final Gatherer[] gatherers;

    public BatchGatherer(List<DataType> types) {
        gatherers = new Gatherer[types.size()];
        for (int columnIndex = 0; columnIndex < gatherers.length; columnIndex++) {
            gatherers[columnIndex] = new Gatherer(types.get(columnIndex));
        }
    }

    /** Returns the rows at the first {@code count} indexes of {@code selection}. */
    public Batch gatherRows(Vector[] columns, int[] selection, int count) {
        Vector[] gathered = new Vector[gatherers.length];
        for (int columnIndex = 0; columnIndex < gathered.length; columnIndex++) {
            gathered[columnIndex] = gatherers[columnIndex].gather(columns[columnIndex], selection, count);
        }
        return new Batch(count, gathered);
    }

    /** Returns the selected rows, which may share the arrays of {@code columns}. */
    public Batch gatherRows(Vector[] columns, RowSelection selection) {
        Vector[] gathered = new Vector[gatherers.length];
        for (int columnIndex = 0; columnIndex < gathered.length; columnIndex++) {
            gathered[columnIndex] = gatherers[columnIndex].gather(columns[columnIndex], selection);
        }
        return new Batch(selection.getCount(), gathered);
    }

    public Batch gatherRange(Vector[] columns, int startIndex, int count) {
        if (startIndex == 0) {
            return new Batch(count, columns);
        }
        Vector[] slices = new Vector[gatherers.length];
        for (int columnIndex = 0; columnIndex < slices.length; columnIndex++) {
            slices[columnIndex] = gatherers[columnIndex].gatherRange(columns[columnIndex], startIndex, count);
        }
        return new Batch(count, slices);
    }
}
