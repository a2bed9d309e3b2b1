package gangway.engine;

import static java.util.Objects.requireNonNull;

import gangway.engine.context.TaskContext;
import gangway.engine.memory.TaskResources;
import gangway.engine.partition.PartitionedRows;
import gangway.plan.node.PlanNode;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The rows that the {@link PlanNode.Materialize} nodes of one query have stored on one worker. They outlive the task that wrote
 * them, and spill when memory is refused. Thread-safe.
 */
public final class MaterializedResults implements AutoCloseable {
    private final Map<Integer, Result> resultsById = new ConcurrentHashMap<>();

    private record Result(PartitionedRows rows, TaskResources resources) {}

    /** Creates an empty result. It replaces the one that an earlier iteration of a recursion stored. */
    void createResult(PlanNode.Materialize node, TaskContext context) {
        TaskResources resources = new TaskResources(context);
        PartitionedRows rows = new PartitionedRows(node.rows().getOutputTypes(), new int[0], 0, resources);
        Result replaced = resultsById.put(node.resultId(), new Result(rows, resources));
        if (replaced != null) {
            replaced.resources.close();
        }
    }

    PartitionedRows getRows(int resultId) {
        return requireNonNull(resultsById.get(resultId), () -> "resultId " + resultId + " is not stored").rows;
    }

    /** Releases the memory and deletes the spill files. Call it when no driver is running. */
    @Override
    public void close() {
        resultsById.values().forEach(result -> result.resources.close());
        resultsById.clear();
    }
}
