package gangway.coordinator.execution;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CompactionPolicy;
import gangway.control.catalog.Table;
import gangway.plan.DistributedPlan;
import gangway.plan.Partitioning;
import gangway.plan.ResourceVector;
import gangway.plan.ScanAssignment;
import gangway.plan.Stage;
import gangway.plan.StreamGroup;
import gangway.plan.Task;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode;
import gangway.plan.node.ScanColumn;
import gangway.planner.ExecutionTarget;
import gangway.rpc.query.HistoryScan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Plans a compaction: for each shard of the job, a replica scans the selected writes and writes them as one. */
public record CompactionPlanner(CompactionJob job, HistoryScan.Compaction history)
        implements Function<ExecutionTarget, DistributedPlan> {
    @Override
    public DistributedPlan apply(ExecutionTarget target) {
        Catalog catalog = (Catalog) target.layout();
        long tableId = job.tableId();
        if (catalog.findTable(tableId) == null) {
            throw new SqlException(SqlState.QUERY_CANCELED, "table %s was dropped".formatted(tableId));
        }
        Map<Integer, List<Integer>> shardsByWorker = new TreeMap<>();
        for (int shard : findCurrentShards(catalog.getTable(tableId))) {
            Arrays.stream(catalog.getReadableReplicas(tableId, shard))
                    .boxed()
                    .filter(worker ->
                            !Double.isInfinite(target.delayNanosByWorker().applyAsDouble(worker)))
                    .min(Comparator.<Integer, Boolean>comparing(target.avoidedWorkers()::contains)
                            .thenComparingInt(worker -> shardsByWorker
                                    .getOrDefault(worker, List.of())
                                    .size()))
                    .ifPresent(worker -> shardsByWorker
                            .computeIfAbsent(worker, _ -> new ArrayList<>())
                            .add(shard));
        }
        if (shardsByWorker.isEmpty()) {
            throw new SqlException(
                    SqlState.QUERY_CANCELED, "no readable shard of table %s needs compaction".formatted(tableId));
        }

        TableDefinition table = catalog.getTable(tableId).definition();
        List<ScanColumn> columns = Streams.concat(
                        table.columns().stream(),
                        ColumnDefinition.ROW_ID.stream(),
                        ColumnDefinition.COMMIT_TIMES.stream()
                                .limit(history.output() == HistoryScan.Output.LIVE_ROWS ? 1 : 2))
                .map(ScanColumn::of)
                .toList();
        PlanNode root = new PlanNode.TableWrite(
                new PlanNode.TableScan(0, tableId, columns, List.of()), table, PlanNode.TableWrite.Operation.INSERT);
        int[] workers = Ints.toArray(shardsByWorker.keySet());
        int[] threadsByWorker = new int[Ints.max(workers) + 1];
        List<Task> tasks = new ArrayList<>();
        shardsByWorker.forEach((worker, shards) -> {
            threadsByWorker[worker] = 1;
            tasks.add(new Task(0, worker, 1, List.of(new ScanAssignment(0, tableId, Ints.toArray(shards))), 0));
        });
        StreamGroup results = new StreamGroup(workers, new int[] {Stage.COORDINATOR}, new Partitioning.Result());
        Stage stage = new Stage(0, 0, root, List.of(results), Stage.COORDINATOR, workers, 0, false);
        return new DistributedPlan(
                List.of(stage),
                tasks,
                ResourceVector.of(threadsByWorker),
                List.of(table),
                List.of(),
                Maps.transformValues(shardsByWorker, Ints::toArray),
                0);
    }

    private Iterable<Integer> findCurrentShards(Table table) {
        return Iterables.filter(
                job.inputsByShard().keySet(),
                shard -> CompactionPolicy.canReplaceWrites(table, shard, job.listInputs(shard)));
    }
}
