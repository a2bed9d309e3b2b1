package gangway.planner.split;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.DistributedPlan;
import gangway.plan.Partitioning;
import gangway.plan.Split;
import gangway.plan.Stage;
import gangway.plan.StreamGroup;
import gangway.plan.Task;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.DataLayout;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.TableScan;
import gangway.plan.node.PlanNodes;
import gangway.plan.node.ScanColumn;
import gangway.plan.node.ShardRule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A plan whose stages up to the cut stage can run once for each {@link Split}, and the others on the splits' outputs. */
public final class SplittablePlan {
    /** Shards and shuffles use the highest bits of a hash. Buckets use lower ones, so a split is spread over all workers. */
    private static final int HASH_RANGE = 1 << 30;

    private final DistributedPlan plan;
    private final Stage cutStage;
    private final Map<TableScan, Integer> keysByScan;

    /** The cut stage and all stages from which it gets rows. */
    private final BitSet splitStageIds = new BitSet();

    private SplittablePlan(DistributedPlan plan, Stage cutStage, Map<TableScan, Integer> keysByScan) {
        this.plan = plan;
        this.cutStage = cutStage;
        this.keysByScan = keysByScan;
        splitStageIds.set(cutStage.id());
        for (Stage stage : plan.stages().subList(0, cutStage.id()).reversed()) {
            splitStageIds.set(stage.id(), splitStageIds.get(stage.consumerStageId()));
        }
    }

    /** Chooses the cut that divides the most rows, and then has the least output. Returns null if there is none. */
    public static @Nullable SplittablePlan findCut(DistributedPlan plan, DataLayout layout) {
        if (plan.findWrite() != null || plan.stages().stream().anyMatch(SplittablePlan::preventsSplits)) {
            return null;
        }
        SplitKeyFinder finder = new SplitKeyFinder(plan.stages(), layout);
        return plan.stages().stream()
                .filter(stage -> stage.streamGroups().size() == 1)
                .map(stage -> new SplittablePlan(plan, stage, finder.findStageKeys(stage, SplitKeyFinder.ANY_KEY)))
                .filter(choice -> !choice.keysByScan.isEmpty())
                .max(Comparator.<SplittablePlan>comparingLong(choice -> finder.countDividedRows(choice.keysByScan))
                        .thenComparingDouble(choice -> -choice.cutStage.estimatedOutputBytes()))
                .orElse(null);
    }

    /** Returns whether the outputs of the splits of {@code other}, a plan of the same statement, are valid for this one. */
    public boolean hasSameSplits(SplittablePlan other) {
        return keysByScan.equals(other.keysByScan)
                && plan.tables().equals(other.plan.tables())
                && removeExchanges(cutStage.root()).equals(other.removeExchanges(other.cutStage.root()));
    }

    /** Returns the plan that sends the cut stage's output for {@code split} to the coordinator. */
    public DistributedPlan createSplitPlan(Split split) {
        List<Stage> stages = new ArrayList<>();
        for (Stage stage : plan.stages().subList(0, cutStage.id())) {
            stages.add(
                    splitStageIds.get(stage.id())
                            ? copyStage(
                                    stage,
                                    restrictScans(stage.root(), split),
                                    stage.streamGroups(),
                                    stage.consumerStageId(),
                                    stage.workers())
                            : omitStage(stage));
        }
        StreamGroup results =
                new StreamGroup(cutStage.workers(), new int[] {Stage.COORDINATOR}, new Partitioning.Result());
        stages.add(copyStage(
                cutStage,
                restrictScans(cutStage.root(), split),
                List.of(results),
                Stage.COORDINATOR,
                cutStage.workers()));
        return copyPlan(plan, stages, plan.tasks().stream().filter(task -> splitStageIds.get(task.stageId())));
    }

    /** Returns the plan in which one task of the cut stage reads the splits' outputs from the coordinator. */
    public DistributedPlan createFinalPlan() {
        int[] workers = {cutStage.workers()[0]};
        StreamGroup output = cutStage.streamGroups().getFirst();
        List<Stage> stages = new ArrayList<>(plan.stages());
        stages.replaceAll(stage -> splitStageIds.get(stage.id()) ? omitStage(stage) : stage);
        stages.set(
                cutStage.id(),
                copyStage(
                        cutStage,
                        new PlanNode.ClientInput(cutStage.root().getOutputTypes()),
                        List.of(new StreamGroup(workers, output.consumers(), output.partitioning())),
                        cutStage.consumerStageId(),
                        workers));
        return copyPlan(
                plan,
                stages,
                Stream.concat(
                        Stream.of(new Task(cutStage.id(), workers[0], 1, List.of(), 0)),
                        plan.tasks().stream().filter(task -> !splitStageIds.get(task.stageId()))));
    }

    /** A stage without consumers keeps its rows on its workers, and a limit without a sort would stop a whole plan early. */
    private static boolean preventsSplits(Stage stage) {
        return stage.isMaterialized()
                || stage.root() instanceof PlanNode.ExternalWrite
                || PlanNodes.findNodes(stage.root(), PlanNode.Limit.class).stream()
                        .anyMatch(limit ->
                                !(limit.input() instanceof PlanNode.Sort || limit.input() instanceof PlanNode.TopN));
    }

    private PlanNode restrictScans(PlanNode node, Split split) {
        if (!(node instanceof TableScan scan)) {
            return PlanNodes.mapInputs(node, input -> restrictScans(input, split));
        }
        Integer key = keysByScan.get(scan);
        return key == null ? scan : restrictScan(scan, key, split);
    }

    private static PlanNode restrictScan(TableScan scan, int key, Split split) {
        List<ScanColumn> columns = new ArrayList<>(scan.columns());
        List<Integer> keyColumns = List.of(key);
        if (key == SplitKeyFinder.ANY_KEY) {
            columns.addAll(Lists.transform(ColumnDefinition.ROW_ID, ScanColumn::of));
            keyColumns = IntStream.range(scan.columns().size(), columns.size())
                    .boxed()
                    .toList();
        }
        PlanNode hashedRows = new PlanNode.AssignShard(
                new TableScan(scan.scanId(), scan.tableId(), columns, scan.domains()),
                new ShardRule.ByKey(keyColumns, HASH_RANGE));
        Expression bucket = FunctionRegistry.resolveOperator(
                "&",
                new Expression.ColumnReference(columns.size(), DataType.BIGINT),
                createConstant(Split.BUCKET_COUNT - 1));
        Expression condition = new Expression.And(List.of(
                FunctionRegistry.resolveOperator(">=", bucket, createConstant(split.startBucket())),
                FunctionRegistry.resolveOperator("<", bucket, createConstant(split.endBucket()))));
        return new PlanNode.Project(
                new PlanNode.Filter(hashedRows, condition),
                IntStream.range(0, scan.columns().size())
                        .<Expression>mapToObj(index -> new Expression.ColumnReference(
                                index, columns.get(index).type()))
                        .toList());
    }

    private static Expression createConstant(long value) {
        return new Expression.Constant(value, DataType.BIGINT);
    }

    /** Removes what depends on the choice of workers. */
    private PlanNode removeExchanges(PlanNode node) {
        return switch (node) {
            case PlanNode.ExchangeSource source ->
                removeExchanges(plan.stages().get(source.sourceStageId()).root());
            case PlanNode.Aggregate aggregate
            when aggregate.step() == PlanNode.Aggregate.Step.INTERMEDIATE -> removeExchanges(aggregate.input());
            default -> PlanNodes.mapInputs(node, this::removeExchanges);
        };
    }

    /** Returns a stage without tasks, so that the other stages keep their ids. */
    private static Stage omitStage(Stage stage) {
        return copyStage(
                stage, new PlanNode.ValuesList(List.of(), List.of()), List.of(), Stage.COORDINATOR, new int[0]);
    }

    static Stage copyStage(
            Stage stage, PlanNode root, List<StreamGroup> streamGroups, int consumerStageId, int[] workers) {
        return new Stage(
                stage.id(),
                stage.phase(),
                root,
                streamGroups,
                consumerStageId,
                workers,
                stage.estimatedOutputBytes(),
                stage.isSleeping());
    }

    static DistributedPlan copyPlan(DistributedPlan plan, List<Stage> stages, Stream<Task> tasks) {
        return new DistributedPlan(
                stages,
                tasks.sorted(Comparator.comparingInt(Task::stageId)).toList(),
                plan.vector(),
                plan.tables(),
                plan.skippedShards(),
                plan.writtenShardsByWorker(),
                plan.estimatedCpuNanos());
    }
}
