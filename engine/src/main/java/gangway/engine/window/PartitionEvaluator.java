package gangway.engine.window;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.ConstantVectors;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.engine.context.BatchReader;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.partition.Partition;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.sort.BatchSorter;
import gangway.engine.sort.SortBuffers;
import gangway.engine.vector.Columns;
import gangway.plan.node.PlanNode;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Evaluates a stack of windows over one hash partition at a time, with the same buffers. Confined to one driver. */
final class PartitionEvaluator {
    private static final int BYTES_PER_RESULT = 24;

    private final List<PlanNode.Window> windows;
    private final List<DataType> types;
    private final int inputColumnCount;
    /** The input columns that the output needs. */
    private final int[] emittedColumns;

    private final Driver driver;
    private final MemoryReservation memory;
    private SortBuffers sortBuffers = new SortBuffers();
    private @Nullable BatchBuilder rowBuffer;
    private long bufferBytes;

    /** {@code types} has the input columns, followed by the results of each of {@code windows} from the lowest on. */
    PartitionEvaluator(
            List<PlanNode.Window> windows,
            List<DataType> types,
            int inputColumnCount,
            int[] emittedColumns,
            Driver driver) {
        this.emittedColumns = emittedColumns;
        this.windows = windows;
        this.types = types;
        this.inputColumnCount = inputColumnCount;
        this.driver = driver;
        memory = driver.resources().createReservation();
    }

    void evaluatePartition(Partition partition, Operator output) {
        long bytesPerRow = BatchSorter.BYTES_PER_ROW + (long) BYTES_PER_RESULT * (types.size() - inputColumnCount);
        bufferBytes = Math.max(bufferBytes, 2 * partition.getDecodedBytes() + bytesPerRow * partition.getRowCount());
        if (memory.tryResize(bufferBytes)) {
            evaluateInMemory(readAllRows(partition), output);
        } else {
            releaseBuffers();
            evaluateExternally(partition.openReader(driver), output);
        }
    }

    void releaseBuffers() {
        sortBuffers = new SortBuffers();
        rowBuffer = null;
        bufferBytes = 0;
        memory.release();
    }

    private Batch readAllRows(Partition partition) {
        if (rowBuffer == null) {
            rowBuffer = new BatchBuilder(
                    types.subList(0, inputColumnCount), Integer.MAX_VALUE, Math.toIntExact(partition.getRowCount()));
        }
        rowBuffer.clear();
        BatchReader reader = partition.openReader(driver);
        for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
            rowBuffer.appendBatch(batch);
        }
        return rowBuffer.build();
    }

    private void evaluateInMemory(Batch input, Operator output) {
        Batch rows = input;
        for (int index = 0; index < windows.size(); index++) {
            PlanNode.Window window = windows.get(index);
            if (window.aggregatesWholePartitions()) {
                PartitionTotals totals =
                        new PartitionTotals(window, types.subList(0, rows.columns().length), rows, driver);
                if (index < windows.size() - 1) {
                    rows = appendColumns(rows, totals.getResults(0, rows.rowCount()));
                } else {
                    emitTotals(rows, totals, output);
                }
                continue;
            }
            int[] order = Columns.createRange(0, rows.rowCount());
            WindowRows sorted = WindowRows.sortInMemory(
                    window, types.subList(0, rows.columns().length), rows, order, sortBuffers, driver);
            WindowResults results = new WindowResults(window, sorted, driver);
            if (index < windows.size() - 1) {
                rows = appendColumns(rows, results.computeColumns(order, driver));
            } else {
                Pipeline.transferBatches(results.appendResults(readEmittedColumns(rows, order)), output);
            }
            results.release();
        }
    }

    private void emitTotals(Batch rows, PartitionTotals totals, Operator output) {
        BatchReader reader = readEmittedColumns(rows, Columns.createRange(0, rows.rowCount()));
        AtomicInteger nextRow = new AtomicInteger();
        Pipeline.transferBatches(
                () -> {
                    Batch batch = reader.readBatch();
                    return batch == null
                            ? null
                            : appendColumns(
                                    batch, totals.getResults(nextRow.getAndAdd(batch.rowCount()), batch.rowCount()));
                },
                output);
    }

    private static Batch appendColumns(Batch rows, Vector[] columns) {
        return new Batch(rows.rowCount(), Columns.concatenateColumns(rows.columns(), columns));
    }

    /** Returns {@code rows} in {@code order}, with NULL in the input columns that are not emitted. */
    private BatchReader readEmittedColumns(Batch rows, int[] order) {
        int columnCount = rows.columns().length;
        int[] columns =
                Ints.concat(emittedColumns, Columns.createRange(inputColumnCount, columnCount - inputColumnCount));
        BatchReader reader = new ResidentRows(
                        Columns.selectTypes(types, columns),
                        new Batch(order.length, Columns.selectColumns(rows, columns)),
                        order)
                .openReader();
        return () -> {
            Batch batch = reader.readBatch();
            if (batch == null) {
                return null;
            }
            Vector[] vectors = new Vector[columnCount];
            Arrays.setAll(vectors, column -> ConstantVectors.getNulls(types.get(column)));
            for (int index = 0; index < columns.length; index++) {
                vectors[columns[index]] = batch.getColumn(index);
            }
            return new Batch(batch.rowCount(), vectors);
        };
    }

    private void evaluateExternally(BatchReader input, Operator output) {
        BatchReader rows = input;
        Runnable releaseRows = () -> {};
        int columnCount = inputColumnCount;
        for (PlanNode.Window window : windows) {
            WindowRows sorted = WindowRows.sortExternally(window, types.subList(0, columnCount), rows, driver);
            releaseRows.run();
            WindowResults results = new WindowResults(window, sorted, driver);
            rows = results.appendResults(sorted.pages().openReader());
            releaseRows = results::release;
            columnCount += window.calls().size();
        }
        Pipeline.transferBatches(rows, output);
        releaseRows.run();
    }
}
