package gangway.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MoreCollectors;
import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.ValueDomain;
import gangway.engine.MaterializedResults;
import gangway.engine.TaskExecution;
import gangway.engine.context.BatchSource;
import gangway.engine.context.DriverContext;
import gangway.engine.context.Quota;
import gangway.engine.context.TaskContext;
import gangway.expression.SessionValues;
import gangway.plan.DistributedPlan;
import gangway.plan.Partitioning;
import gangway.plan.Split;
import gangway.plan.Stage;
import gangway.plan.StreamGroup;
import gangway.plan.Task;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.ExchangeSource;
import gangway.plan.node.PlanNode.TableScan;
import gangway.plan.node.ScanColumn;
import gangway.planner.scan.ShardPruner;
import gangway.planner.split.SplittablePlan;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of a distributed query one after another with the engine, over shards that are lists of rows. */
final class InMemoryCluster {
    private static final Inbox CLIENT_INBOX = new Inbox(Stage.COORDINATOR, Stage.COORDINATOR);

    private final ListMultimap<Shard, List<@Nullable Object>> rowsByShard = ArrayListMultimap.create();

    private record Shard(long tableId, int index) {}

    private record Inbox(int sourceStageId, int worker) {}

    void insertRow(TableDefinition table, List<@Nullable Object> row) {
        int shard = table.distribution() instanceof Distribution.Hashed
                ? ShardPruner.findShardsOfRows(table, List.of(Batch.fromRows(table.getColumnTypes(), List.of(row))))
                        .nextSetBit(0)
                : rowsByShard.size() % table.getShardCount();
        rowsByShard.put(new Shard(table.id(), shard), row);
    }

    /** Runs two splits of {@code plan}, and then its final part on their outputs. */
    List<List<@Nullable Object>> executeSplits(SplittablePlan plan, int boundaryBucket) {
        ListMultimap<Inbox, List<@Nullable Object>> inboxes = ArrayListMultimap.create();
        inboxes.putAll(CLIENT_INBOX, executePlan(plan.createSplitPlan(new Split(0, boundaryBucket))));
        inboxes.putAll(CLIENT_INBOX, executePlan(plan.createSplitPlan(new Split(boundaryBucket, Split.BUCKET_COUNT))));
        return executePlan(plan.createFinalPlan(), inboxes);
    }

    List<List<@Nullable Object>> executePlan(DistributedPlan plan) {
        return executePlan(plan, ArrayListMultimap.create());
    }

    private List<List<@Nullable Object>> executePlan(
            DistributedPlan plan, ListMultimap<Inbox, List<@Nullable Object>> inboxes) {
        Map<Integer, MaterializedResults> resultsByWorker = new HashMap<>();
        for (Task task : plan.tasks()) {
            Stage stage = plan.stages().get(task.stageId());
            StreamGroup group = stage.streamGroups().stream()
                    .filter(candidate -> Ints.contains(candidate.producers(), task.worker()))
                    .collect(MoreCollectors.onlyElement());
            TaskHost host = new TaskHost(task, inboxes);
            // A writer returns the rows that it would store, each followed by its shard.
            PlanNode root = stage.root() instanceof PlanNode.TableWrite write ? write.input() : stage.root();
            try (TaskExecution execution = new TaskExecution(
                    root,
                    group.partitioning(),
                    host,
                    resultsByWorker.computeIfAbsent(task.worker(), _ -> new MaterializedResults()))) {
                execution.runDriver(host, (worker, batch) -> {
                    int[] receivers = worker == Partitioning.NO_WORKER ? group.consumers() : new int[] {worker};
                    assertThat(group.consumers()).isSorted().contains(receivers);
                    for (int receiver : receivers) {
                        inboxes.putAll(new Inbox(stage.id(), receiver), batch.toRows(root.getOutputTypes()));
                    }
                });
            }
        }
        return inboxes.get(new Inbox(plan.getRootStage().id(), Stage.COORDINATOR));
    }

    private static boolean containsValue(ValueDomain domain, Object value) {
        return domain.toPredicate().test(value);
    }

    /** Gives one task its inputs, one driver and unlimited memory. */
    private final class TaskHost implements TaskContext, DriverContext, Quota {
        private final Task task;
        private final ListMultimap<Inbox, List<@Nullable Object>> inboxes;

        TaskHost(Task task, ListMultimap<Inbox, List<@Nullable Object>> inboxes) {
            this.task = task;
            this.inboxes = inboxes;
        }

        @Override
        public BatchSource openSource(PlanNode leaf) {
            List<List<@Nullable Object>> rows = leaf instanceof ExchangeSource source
                    ? inboxes.get(new Inbox(source.sourceStageId(), task.worker()))
                    : leaf instanceof TableScan scan ? scanRows(scan) : inboxes.get(CLIENT_INBOX);
            return BatchSource.fromBatches(
                    leaf.getOutputTypes(),
                    Lists.partition(rows, Batch.MAX_ROW_COUNT).stream()
                            .map(part -> Batch.fromRows(leaf.getOutputTypes(), part))
                            .toList());
        }

        private List<List<@Nullable Object>> scanRows(TableScan scan) {
            List<List<@Nullable Object>> rows = new ArrayList<>();
            for (int shard : Iterables.find(task.scans(), assignment -> assignment.scanId() == scan.scanId())
                    .shards()) {
                long rowIndex = 0;
                for (List<@Nullable Object> row : rowsByShard.get(new Shard(scan.tableId(), shard))) {
                    List<Long> rowId = List.of((long) shard, 0L, rowIndex++);
                    if (scan.domains().stream()
                            .allMatch(domain -> containsValue(
                                    domain.domain(), row.get(domain.column().id())))) {
                        rows.add(Lists.<ScanColumn, @Nullable Object>transform(
                                scan.columns(),
                                column -> column.id() < 0 ? rowId.get(-1 - column.id()) : row.get(column.id())));
                    }
                }
            }
            return rows;
        }

        @Override
        public Quota getMemoryQuota() {
            return this;
        }

        @Override
        public Quota getDiskQuota() {
            return this;
        }

        @Override
        public Path getSpillDirectory() {
            throw new AssertionError("a task with unlimited memory must not spill");
        }

        @Override
        public SessionValues getSession() {
            return SessionValues.DEFAULT;
        }

        @Override
        public void awaitLatch(CountDownLatch latch) {
            assertThat(latch.getCount()).isZero();
        }

        @Override
        public boolean tryReserve(long byteCount) {
            return true;
        }

        @Override
        public void reserve(long byteCount) {}

        @Override
        public void release(long byteCount) {}
    }
}
