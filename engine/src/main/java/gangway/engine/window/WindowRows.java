package gangway.engine.window;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.Codes;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.context.BatchReader;
import gangway.engine.key.KeyTable;
import gangway.engine.pipeline.Driver;
import gangway.engine.sort.BatchSorter;
import gangway.engine.sort.ExternalSorter;
import gangway.engine.sort.RowComparator;
import gangway.engine.sort.SortBuffers;
import gangway.engine.vector.BatchBuffer;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Columns;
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
record WindowRows(RowPages pages, BitSet partitionStarts, BitSet peerStarts) {
    /** Sorts {@code order}, which has the index of each row of {@code batch}, and returns the rows in that order. */
    static WindowRows sortInMemory(
            PlanNode.Window node, List<DataType> types, Batch batch, int[] order, SortBuffers buffers, Driver driver) {
        Vector partitionKeys = computePartitionKeys(node, types, batch, driver);
        BatchSorter sorter = new BatchSorter(
                Columns.concatenateTypes(types, List.of(DataType.BIGINT)),
                partitionKeys == null
                        ? batch
                        : new Batch(order.length, Columns.concatenateColumns(batch.columns(), partitionKeys)),
                order,
                order.length,
                buffers,
                driver::checkpoint);
        if (partitionKeys != null) {
            sorter.sortByKeys(List.of(new SortKey(types.size(), false, false)));
        }
        BitSet partitionStarts = sorter.getRunStarts();
        sorter.sortByKeys(node.orderBy());
        return new WindowRows(new ResidentRows(types, batch, order), partitionStarts, sorter.getRunStarts());
    }

    /** Sorts rows that may exceed the memory. */
    static WindowRows sortExternally(PlanNode.Window node, List<DataType> types, BatchReader input, Driver driver) {
        List<SortKey> keys = new ArrayList<>();
        node.partitionColumns().forEach(column -> keys.add(new SortKey(column, false, false)));
        RowComparator partitionOrder = new RowComparator(types, keys);
        RowComparator peerOrder = new RowComparator(types, node.orderBy());
        keys.addAll(node.orderBy());
        ExternalSorter sorter = new ExternalSorter(types, keys, driver.resources());
        for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
            sorter.addRows(batch, null, batch.rowCount(), driver);
        }

        PagedRows pages = new PagedRows(types, driver.resources());
        WindowRows rows = new WindowRows(pages, new BitSet(), new BitSet());
        BatchReader sorted = sorter.readSorted(driver);
        Batch previousRow = null;
        for (Batch batch = sorted.readBatch(); batch != null; batch = sorted.readBatch()) {
            rows.markChanges(partitionOrder, previousRow, batch, rows.partitionStarts);
            rows.markChanges(peerOrder, previousRow, batch, rows.peerStarts);
            pages.appendBatch(batch);
            previousRow = BatchBuffer.copyRow(types, batch, batch.rowCount() - 1);
            driver.checkpoint();
        }
        sorter.release();
        pages.finishAppending();
        rows.partitionStarts.set(pages.getRowCount());
        rows.peerStarts.or(rows.partitionStarts);
        return rows;
    }

    /** Returns an integer that identifies each row's partition, or null if there is only one. Partitions need no order. */
    private static @Nullable Vector computePartitionKeys(
            PlanNode.Window node, List<DataType> types, Batch batch, Driver driver) {
        List<Integer> columns = node.partitionColumns();
        if (columns.isEmpty()) {
            return null;
        }
        if (columns.size() == 1 && batch.getColumn(columns.getFirst()) instanceof LongVector integers) {
            return integers;
        }
        long[] partitionIds = new long[batch.rowCount()];
        Codes.widenCodes(numberPartitions(node, types, batch, driver), 0, batch.rowCount(), partitionIds);
        return new LongVector(partitionIds, null);
    }

    /** Returns the partition of each row of a batch of any size, numbered from 0. */
    static int[] numberPartitions(PlanNode.Window node, List<DataType> types, Batch batch, Driver driver) {
        int[] columns = Ints.toArray(node.partitionColumns());
        Vector[] keys = Columns.selectColumns(batch, columns);
        List<DataType> keyTypes = Columns.selectTypes(types, columns);
        KeyTable table = new KeyTable(keyTypes);
        BatchGatherer gatherer = new BatchGatherer(keyTypes);
        int[] partitionIds = new int[batch.rowCount()];
        int[] ids = new int[Math.min(batch.rowCount(), Batch.MAX_ROW_COUNT)];
        for (int start = 0; keys.length > 0 && start < batch.rowCount(); start += ids.length) {
            int count = Math.min(ids.length, batch.rowCount() - start);
            table.insertKeys(gatherer.gatherRange(keys, start, count).columns(), count, ids);
            System.arraycopy(ids, 0, partitionIds, start, count);
            driver.checkpoint();
        }
        return partitionIds;
    }

    /** Marks the position that each row of {@code batch} is about to take, if the row differs from its predecessor. */
    private void markChanges(RowComparator order, @Nullable Batch previousRow, Batch batch, BitSet starts) {
        int position = pages.getRowCount();
        starts.set(position, previousRow == null || order.compareRows(previousRow, 0, batch, 0) != 0);
        for (int rowIndex = 1; rowIndex < batch.rowCount(); rowIndex++) {
            starts.set(position + rowIndex, order.compareRows(batch, rowIndex - 1, batch, rowIndex) != 0);
        }
    }
}
