package gangway.engine.window;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.engine.context.BatchReader;
import gangway.engine.memory.TaskResources;
import gangway.engine.partition.Partition;
import gangway.engine.partition.PartitionedRows;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.RangeReader;
import gangway.engine.pipeline.Step;
import gangway.engine.vector.Columns;
import gangway.plan.node.PlanNode;
import gangway.plan.node.WindowCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects the rows of all drivers by the hash of the partition columns, and evaluates the hash partitions in parallel. */
public final class SharedWindow {
    private final PlanNode.Window node;
    private final List<DataType> inputTypes;
    private final PartitionedRows input;

    public SharedWindow(PlanNode.Window node, TaskResources resources) {
        this.node = node;
        inputTypes = node.input().getOutputTypes();
        input = new PartitionedRows(inputTypes, Ints.toArray(node.partitionColumns()), 0, resources);
    }

    public Operator createCollector() {
        return input.createWriter();
    }

    /** Starts the {@link Step} that pushes the results to {@code consumer}, after every collector has finished. */
    public Step.SharedWork startOutput(OperatorFactory consumer) {
        input.finishWriting();
        return driver -> {
            Pipeline output = new Pipeline(consumer, driver);
            input.consumePartitions(partitionIndex -> {
                Partition partition = input.getPartition(partitionIndex);
                if (partition.getRowCount() > 0 && output.needsInput()) {
                    emitRows(
                            WindowRows.sortRows(node, inputTypes, partition.openReader(driver), driver),
                            output,
                            driver);
                }
            });
            output.finish();
        };
    }

    private void emitRows(WindowRows rows, Pipeline output, Driver driver) {
        List<WindowEvaluator> evaluators = new ArrayList<>();
        for (WindowCall call : node.calls()) {
            Frame frame = new Frame(call.frame(), node.orderBy(), inputTypes, driver.context());
            evaluators.add(
                    switch (call) {
                        case WindowCall.Builtin builtin -> new BuiltinEvaluator(builtin, rows, frame);
                        case WindowCall.Aggregated aggregated ->
                            new AggregateEvaluator(aggregated.call(), rows, frame, driver);
                    });
        }
        BatchReader results = new RangeReader(rows.pages().getRowCount(), (position, count) -> {
            Vector[] columns = new Vector[evaluators.size()];
            Arrays.setAll(columns, callIndex -> evaluators.get(callIndex).evaluateRows(count));
            return new Batch(
                    count,
                    Columns.concatenateColumns(rows.pages().getPage(position).columns(), columns));
        });
        Pipeline.transferBatches(results, output);
        evaluators.forEach(WindowEvaluator::release);
        rows.pages().release();
    }
}
