package gangway.planner.split;

import gangway.plan.DistributedPlan;
import gangway.plan.Partitioning;
import gangway.plan.Stage;
import gangway.plan.StreamGroup;
import gangway.plan.Task;
import gangway.plan.catalog.PastTable;
import gangway.plan.node.Determinism;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.Aggregate;
import gangway.plan.node.PlanNodes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A plan in which {@code stage} partially aggregates rows that each stem from one row of the table {@code tableId}. After an append
 * to that table, the stage's earlier output and its output for the new rows together give the new answer.
 *
 * @param reader the aggregation that merges the stage's output
 */
public record AppendablePlan(DistributedPlan plan, Stage stage, long tableId, Aggregate reader) {
    /** Chooses the stage with the most work. Returns null if there is none. */
    public static @Nullable AppendablePlan findStage(DistributedPlan plan) {
        return plan.stages().stream()
                .flatMap(stage -> Stream.ofNullable(tryCreate(plan, stage)))
                .max(Comparator.comparingLong(AppendablePlan::estimateCpuNanos))
                .orElse(null);
    }

    public long estimateCpuNanos() {
        return plan.tasks().stream()
                .filter(task -> task.stageId() == stage.id())
                .mapToLong(Task::estimatedCpuNanos)
                .sum();
    }

    /** Returns the roots of the stage and of all that may feed it, which define its output. */
    public List<PlanNode> listDefiningRoots() {
        return plan.stages().subList(0, stage.id() + 1).stream()
                .map(Stage::root)
                .toList();
    }

    /**
     * Returns the plan whose stage also merges an earlier output, which the coordinator sends to its first task.
     *
     * @param rowFraction the part of the table's rows that it scans
     */
    public DistributedPlan createMergingPlan(double rowFraction) {
        PlanNode states = new PlanNode.UnionAll(
                List.of(stage.root(), new PlanNode.ClientInput(stage.root().getOutputTypes())));
        List<Stage> stages = new ArrayList<>(plan.stages());
        stages.set(
                stage.id(),
                SplittablePlan.copyStage(
                        stage,
                        new Aggregate(states, Aggregate.Step.INTERMEDIATE, reader.groupColumns(), reader.calls()),
                        stage.streamGroups(),
                        stage.consumerStageId(),
                        stage.workers()));
        return SplittablePlan.copyPlan(
                plan,
                stages,
                plan.tasks().stream().map(task -> task.stageId() == stage.id() ? scaleTask(task, rowFraction) : task));
    }

    /** Each further driver would fill and emit a table of groups of its own. */
    private static Task scaleTask(Task task, double fraction) {
        return new Task(
                task.stageId(),
                task.worker(),
                Math.max(1, (int) Math.ceil(task.threadCount() * fraction)),
                task.scans(),
                (long) (task.estimatedCpuNanos() * fraction));
    }

    private static @Nullable AppendablePlan tryCreate(DistributedPlan plan, Stage stage) {
        PlanNode root = stage.root();
        // These only merge states, or copy them for grouping sets.
        while (root instanceof PlanNode.Expand
                || (root instanceof Aggregate merge && merge.step() == Aggregate.Step.INTERMEDIATE)) {
            root = ((PlanNode.Unary) root).input();
        }
        if (!(root instanceof Aggregate partial && partial.step() == Aggregate.Step.PARTIAL)
                || stage.consumerStageId() == Stage.COORDINATOR
                || stage.isMaterialized()
                || !stage.streamGroups().stream().allMatch(AppendablePlan::sendsEveryRowOnce)) {
            return null;
        }
        PlanNode.TableScan scan = findDrivingScan(partial.input());
        if (scan == null || PastTable.isPastTableId(scan.tableId()) || countScans(plan, scan.tableId()) > 1) {
            return null;
        }
        // The old and the new rows must have been joined with the same rows.
        boolean isDeterministic = Stream.concat(
                        plan.stages().subList(0, stage.id()).stream().map(Stage::root), Stream.of(partial.input()))
                .flatMap(input -> PlanNodes.findNodes(input, PlanNode.class).stream())
                .allMatch(node -> Determinism.classifyOperator(node) == Determinism.DETERMINISTIC);
        return PlanNodes.findNodes(plan.stages().get(stage.consumerStageId()).root(), Aggregate.class).stream()
                .filter(reader -> isDeterministic
                        && (reader.step() == Aggregate.Step.FINAL || reader.step() == Aggregate.Step.INTERMEDIATE)
                        && reader.input() instanceof PlanNode.ExchangeSource source
                        && source.sourceStageId() == stage.id())
                .findFirst()
                .map(reader -> new AppendablePlan(plan, stage, scan.tableId(), reader))
                .orElse(null);
    }

    /** Returns the scan such that the rows of {@code node} are the union of its rows for each scanned row, or null. */
    private static PlanNode.@Nullable TableScan findDrivingScan(PlanNode node) {
        return switch (node) {
            case PlanNode.TableScan scan -> scan;
            case PlanNode.Filter filter -> findDrivingScan(filter.input());
            case PlanNode.Project project -> findDrivingScan(project.input());
            case PlanNode.ProjectSet projection -> findDrivingScan(projection.input());
            case PlanNode.Expand expansion -> findDrivingScan(expansion.input());
            case PlanNode.Join join
            when !join.type().emitsUnmatchedBuildRows() && join.type() != JoinType.RIGHT_SEMI ->
                findDrivingScan(join.probe());
            default -> null;
        };
    }

    private static long countScans(DistributedPlan plan, long tableId) {
        return plan.stages().stream()
                .flatMap(stage -> PlanNodes.findNodes(stage.root(), PlanNode.TableScan.class).stream())
                .filter(scan -> scan.tableId() == tableId)
                .count();
    }

    /** The sent pages are then the whole output, and any task can send all of it again. */
    private static boolean sendsEveryRowOnce(StreamGroup group) {
        return switch (group.partitioning()) {
            case Partitioning.Broadcast _ -> true;
            case Partitioning.Hash hash ->
                hash.hotKeys().hashes().isEmpty()
                        && Arrays.stream(hash.workerByPartition())
                                .allMatch(worker -> Arrays.binarySearch(group.consumers(), worker) >= 0);
            default -> false;
        };
    }
}
