package gangway.engine.window;

import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.Gatherer;
import gangway.columnar.Vector;
import gangway.engine.context.BatchReader;
import gangway.engine.sort.BatchSorter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The rows of one batch of any size in a given order, as a single page. A column is reordered only when it is needed whole. */
final class ResidentRows implements RowPages {
    private final List<DataType> types;
    private final Batch batch;
    private final int[] order;
    private final Map<Integer, Vector> orderedColumns = new HashMap<>();
    private int[] rowIndexes = {};

    ResidentRows(List<DataType> types, Batch batch, int[] order) {
        this.types = types;
        this.batch = batch;
        this.order = order;
    }

    @Override
    public List<DataType> getTypes() {
        return types;
    }

    @Override
    public int getRowCount() {
        return order.length;
    }

    @Override
    public int getPageStart(int position) {
        return 0;
    }

    @Override
    public int getPageEnd(int position) {
        return order.length;
    }

    @Override
    public Vector getColumn(int columnIndex, int position) {
        return orderedColumns.computeIfAbsent(
                columnIndex,
                _ -> new Gatherer(types.get(columnIndex)).gather(batch.getColumn(columnIndex), order, order.length));
    }

    @Override
    public Vector gatherValues(int columnIndex, int[] positions, int count, Gatherer gatherer) {
        rowIndexes = Buffers.ensureCapacity(rowIndexes, count);
        Gatherer.gatherInts(order, positions, 0, count, rowIndexes, 0);
        return gatherer.gather(batch.getColumn(columnIndex), rowIndexes, count);
    }

    @Override
    public BatchReader openReader() {
        return BatchSorter.readRows(types, batch, order, 0, order.length);
    }
}
