package gangway.engine.window;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.engine.context.BatchReader;
import gangway.engine.pipeline.Driver;
import gangway.engine.sort.ExternalSorter;
import gangway.engine.sort.RowComparator;
import gangway.engine.vector.BatchBuffer;
import gangway.plan.node.PlanNode;
import gangway.plan.node.SortKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorted rows of whole window partitions.
 *
 * @param partitionStarts the position of each partition's first row, and the row count
 * @param peerStarts the same for each group of peers, which are rows of a partition that the window's order ties
 */
record WindowRows(PagedRows pages, BitSet partitionStarts, BitSet peerStarts) {
    static WindowRows sortRows(PlanNode.Window node, List<DataType> types, BatchReader input, Driver driver) {
        List<SortKey> keys = new ArrayList<>();
        node.partitionColumns().forEach(column -> keys.add(new SortKey(column, false, false)));
        RowComparator partitionOrder = new RowComparator(types, keys);
        RowComparator peerOrder = new RowComparator(types, node.orderBy());
        keys.addAll(node.orderBy());
        ExternalSorter sorter = new ExternalSorter(types, keys, driver.resources());
        for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
            sorter.addRows(batch, null, batch.rowCount(), driver);
        }
        WindowRows rows = new WindowRows(new PagedRows(types, driver.resources()), new BitSet(), new BitSet());
        BatchReader sorted = sorter.readSorted(driver);
        Batch previousRow = null;
        for (Batch batch = sorted.readBatch(); batch != null; batch = sorted.readBatch()) {
            rows.markChanges(partitionOrder, previousRow, batch, rows.partitionStarts);
            rows.markChanges(peerOrder, previousRow, batch, rows.peerStarts);
            rows.pages.appendBatch(batch);
            previousRow = BatchBuffer.copyRow(types, batch, batch.rowCount() - 1);
            driver.checkpoint();
        }
        sorter.release();
        rows.pages.finishAppending();
        rows.partitionStarts.set(rows.pages.getRowCount());
        rows.peerStarts.or(rows.partitionStarts);
        return rows;
    }

    /** Marks the position that each row of {@code batch} is about to take, if the row differs from its predecessor. */
    private void markChanges(RowComparator order, @Nullable Batch previousRow, Batch batch, BitSet starts) {
        boolean[] isChanged = new boolean[batch.rowCount()];
        isChanged[0] = previousRow == null || order.compareRows(previousRow, 0, batch, 0) != 0;
        order.markChanges(batch, isChanged);
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            if (isChanged[rowIndex]) {
                starts.set(pages.getRowCount() + rowIndex);
            }
        }
    }
}
