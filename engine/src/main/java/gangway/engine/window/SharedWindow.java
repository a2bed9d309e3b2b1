package gangway.engine.window;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import gangway.columnar.DataType;
import gangway.engine.memory.TaskResources;
import gangway.engine.partition.Partition;
import gangway.engine.partition.PartitionedRows;
import gangway.engine.pipeline.BlockingOperation;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.Step;
import gangway.engine.vector.Columns;
import gangway.plan.node.PlanNode;
import gangway.plan.node.WindowCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a window together with those directly below it. It collects the rows of all drivers by the hash of the partition
 * columns that the windows share, and evaluates the hash partitions in parallel. In memory, each window sorts only row
 * indexes, so the rows are copied once however many windows there are. Thread-safe.
 */
public final class SharedWindow {
    /** Fewer windows without a common partition column run separately, which copies more but is parallel. */
    private static final int MIN_SERIAL_WINDOW_COUNT = 4;

    /** From the lowest to the highest. */
    private final List<PlanNode.Window> windows = new ArrayList<>();
    /** The input columns, followed by the results of each window. */
    private final List<DataType> types;

    private final int inputColumnCount;
    private final int[] emittedColumns;
    private final List<Integer> commonColumns;

    /** Unless {@code usedColumns} is null, the output may have NULL in the other columns. */
    public SharedWindow(PlanNode.Window top, @Nullable BitSet usedColumns) {
        List<PlanNode.Window> stack = new ArrayList<>(List.of(top));
        // Results of variable size cannot be reserved in advance.
        while (stack.getLast().input() instanceof PlanNode.Window window
                && window.calls().stream()
                        .allMatch(call -> !(call instanceof WindowCall.Aggregated aggregated)
                                || aggregated.call().isDecomposable())) {
            stack.add(window);
        }
        commonColumns = new ArrayList<>(top.partitionColumns());
        for (PlanNode.Window window : stack) {
            boolean losesParallelism = Collections.disjoint(commonColumns, window.partitionColumns())
                    && !commonColumns.equals(window.partitionColumns());
            if (losesParallelism && stack.size() < MIN_SERIAL_WINDOW_COUNT) {
                break;
            }
            commonColumns.retainAll(window.partitionColumns());
            windows.addFirst(window);
        }
        types = new ArrayList<>(getInput().getOutputTypes());
        inputColumnCount = types.size();
        emittedColumns = usedColumns == null
                ? Columns.createRange(0, inputColumnCount)
                : usedColumns.get(0, inputColumnCount).stream().toArray();

        windows.forEach(window -> types.addAll(Lists.transform(window.calls(), WindowCall::resultType)));
    }

    /** Returns the node whose rows the collectors need. */
    public PlanNode getInput() {
        return windows.getFirst().input();
    }

    /** Returns the partition columns that all windows share. */
    public List<Integer> getCommonColumns() {
        return commonColumns;
    }

    /** Returns one evaluation of the windows, which pushes its results to {@code consumer}. */
    public BlockingOperation createOperation(TaskResources resources, OperatorFactory consumer) {
        PartitionedRows input = new PartitionedRows(
                List.copyOf(types.subList(0, inputColumnCount)), Ints.toArray(commonColumns), 0, resources);
        return new BlockingOperation(_ -> input.createWriter(), List.of(_ -> startOutput(input, consumer)));
    }

    private Step.SharedWork startOutput(PartitionedRows input, OperatorFactory consumer) {
        input.finishWriting();
        return driver -> {
            Pipeline output = new Pipeline(consumer, driver);
            PartitionEvaluator evaluator =
                    new PartitionEvaluator(windows, types, inputColumnCount, emittedColumns, driver);
            input.consumePartitions(partitionIndex -> {
                Partition partition = input.getPartition(partitionIndex);
                if (partition.getRowCount() > 0 && output.needsInput()) {
                    evaluator.evaluatePartition(partition, output);
                }
            });
            evaluator.releaseBuffers();
            output.finish();
        };
    }
}
