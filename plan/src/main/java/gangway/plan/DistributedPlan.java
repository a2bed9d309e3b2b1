package gangway.plan;

import com.google.common.primitives.Ints;
import gangway.columnar.DataType;
import gangway.plan.catalog.DataLayout;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode.TableWrite;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A tree of stages, with their tasks and the threads that those need.
 *
 * @param stages indexed by stage id; a stage precedes its consumer, so the last one is the root
 * @param tasks one for each worker of each stage, in order of stage id
 * @param vector for each worker, the greatest sum of its tasks' threads in one phase
 * @param tables the definitions of the tables that the plan reads or writes
 * @param skippedShards the shards of unkeyed tables that no task scans because they were empty during planning
 * @param writtenShardsByWorker the shards that each table writer may store; empty for a read
 * @param estimatedCpuNanos the estimated CPU time of all tasks, or 0 if it is unknown
 */
public record DistributedPlan(
        List<Stage> stages,
        List<Task> tasks,
        ResourceVector vector,
        List<TableDefinition> tables,
        List<ScanAssignment> skippedShards,
        Map<Integer, int[]> writtenShardsByWorker,
        long estimatedCpuNanos)
        implements ExecutablePlan {
    public Stage getRootStage() {
        return stages.getLast();
    }

    @Override
    public List<DataType> getOutputTypes() {
        return getRootStage().root().getOutputTypes();
    }

    public List<Long> listScannedTableIds() {
        return tasks.stream()
                .flatMap(task -> task.scans().stream())
                .map(ScanAssignment::tableId)
                .distinct()
                .toList();
    }

    /** Returns the root node if the plan is a write, otherwise null. */
    public @Nullable TableWrite findWrite() {
        return getRootStage().root() instanceof TableWrite write ? write : null;
    }

    /**
     * Returns whether the plan can run against {@code layout}: its tables are unchanged, its scans have
     * in-sync replicas, and its skipped shards are still empty. The caller checks this at the grant's catalog version.
     */
    public boolean isValid(DataLayout layout) {
        for (TableDefinition table : tables) {
            if (!Objects.equals(table, layout.findTable(table.id()))) {
                return false;
            }
        }
        for (ScanAssignment skipped : skippedShards) {
            if (Arrays.stream(skipped.shards())
                    .anyMatch(shard -> layout.getShardRowCount(skipped.tableId(), shard) > 0)) {
                return false;
            }
        }
        // Listing a replicated table's replicas for each task would take time quadratic in the workers.
        Map<Long, BitSet> workersByReplicatedTable = new HashMap<>();
        for (TableDefinition table : tables) {
            if (table.isReplicated()) {
                BitSet workers = new BitSet();
                Arrays.stream(layout.getReadableReplicas(table.id(), 0)).forEach(workers::set);
                workersByReplicatedTable.put(table.id(), workers);
            }
        }
        for (Task task : tasks) {
            for (ScanAssignment scan : task.scans()) {
                BitSet workers = workersByReplicatedTable.get(scan.tableId());
                if (workers == null
                        ? !hasReplicas(layout, task.worker(), scan.tableId(), scan.shards())
                        : scan.shards().length > 0 && !workers.get(task.worker())) {
                    return false;
                }
            }
        }
        TableWrite write = findWrite();
        return write == null
                || !write.readsTable()
                || writtenShardsByWorker.entrySet().stream()
                        .allMatch(writer -> hasReplicas(
                                layout, writer.getKey(), write.table().id(), writer.getValue()));
    }

    private static boolean hasReplicas(DataLayout layout, int worker, long tableId, int[] shards) {
        for (int shard : shards) {
            if (!Ints.contains(layout.getReadableReplicas(tableId, shard), worker)) {
                return false;
            }
        }
        return true;
    }
}
