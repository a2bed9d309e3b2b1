package gangway.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.engine.pipeline.BlockingOperation;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.Step;
import gangway.engine.pipeline.StreamingOperator;
import gangway.engine.sort.RowComparator;
import gangway.engine.vector.BatchBuffer;
import gangway.engine.vector.BatchGatherer;
import gangway.expression.Expression;
import gangway.plan.node.PlanNode;
import gangway.plan.node.SortKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs an aggregation or a window over input in which the rows of each key are adjacent, as they are above a window with
 * the same partitions. It cuts the input between keys into segments that fit in the CPU cache and completes each at once,
 * so that the rows are neither partitioned nor stored again. Confined to one driver.
 */
final class SegmentedOperator extends StreamingOperator {
    private static final int MIN_SEGMENT_ROW_COUNT = 1 << 13;

    private final List<DataType> types;
    private final RowComparator comparator;
    private final BatchGatherer gatherer;
    private final Function<OperatorFactory, BlockingOperation> operationFactory;
    private final Driver driver;

    private @Nullable BlockingOperation operation;
    private Pipeline collector;
    private long segmentRowCount;

    /** Once the segment is long enough, a row that has its last key. */
    private @Nullable Batch lastKeyRow;

    /** {@code operationFactory} creates the operation of one segment from the consumer of its output. */
    SegmentedOperator(
            List<DataType> types,
            List<Integer> keyColumns,
            Function<OperatorFactory, BlockingOperation> operationFactory,
            OperatorFactory consumer,
            Driver driver) {
        super(new Pipeline(consumer, driver));
        this.types = types;
        this.operationFactory = operationFactory;
        this.driver = driver;
        comparator = new RowComparator(types, Lists.transform(keyColumns, column -> new SortKey(column, false, false)));
        gatherer = new BatchGatherer(types);
        collector = new Pipeline(this::startSegment, driver);
    }

    /**
     * Returns some of {@code columns} such that all output rows of {@code node} that agree in them are consecutive rows of
     * one driver, or none.
     */
    static List<Integer> findAdjacentKey(PlanNode node, List<Integer> columns) {
        if (node instanceof PlanNode.Filter filter) {
            return findAdjacentKey(filter.input(), columns);
        }
        if (node instanceof PlanNode.Project project) {
            Map<Integer, Integer> outputByInput = new HashMap<>();
            for (int column : columns) {
                if (project.expressions().get(column) instanceof Expression.ColumnReference reference) {
                    outputByInput.put(reference.index(), column);
                }
            }
            return findAdjacentKey(project.input(), List.copyOf(outputByInput.keySet())).stream()
                    .map(column -> requireNonNull(outputByInput.get(column)))
                    .toList();
        }
        return node instanceof PlanNode.Window window
                        && !window.orderBy().isEmpty()
                        && columns.containsAll(window.partitionColumns())
                ? window.partitionColumns()
                : List.of();
    }

    @Override
    public void processBatch(Batch batch) {
        int endRow = lastKeyRow == null ? batch.rowCount() : countEqualRows(lastKeyRow, batch);
        addRows(new Batch(endRow, batch.columns()));
        if (endRow < batch.rowCount()) {
            finishSegment();
            addRows(gatherer.gatherRange(batch.columns(), endRow, batch.rowCount() - endRow));
        }
    }

    @Override
    public void finish() {
        finishSegment();
        downstream.finish();
    }

    private void addRows(Batch rows) {
        collector.processBatch(rows);
        segmentRowCount += rows.rowCount();
        if (lastKeyRow == null && segmentRowCount >= MIN_SEGMENT_ROW_COUNT) {
            lastKeyRow = BatchBuffer.copyRow(types, rows, rows.rowCount() - 1);
        }
    }

    /** Returns the number of leading rows of {@code batch} that have the key of {@code keyRow}. */
    private int countEqualRows(Batch keyRow, Batch batch) {
        int count = 0;
        for (int step = Integer.highestOneBit(batch.rowCount()); step > 0; step >>>= 1) {
            if (count + step <= batch.rowCount() && comparator.compareRows(keyRow, 0, batch, count + step - 1) == 0) {
                count += step;
            }
        }
        return count;
    }

    private Operator startSegment(Driver ownDriver) {
        operation = operationFactory.apply(_ -> new StreamingOperator(downstream) {
            @Override
            public void processBatch(Batch batch) {
                downstream.processBatch(batch);
            }

            @Override
            public void finish() {}
        });
        return operation.collector().createOperator(ownDriver);
    }

    private void finishSegment() {
        collector.finish();
        for (Step step : operation == null ? List.<Step>of() : operation.outputSteps()) {
            step.runAlone(driver);
        }
        operation = null;
        collector = new Pipeline(this::startSegment, driver);
        segmentRowCount = 0;
        lastKeyRow = null;
    }
}
