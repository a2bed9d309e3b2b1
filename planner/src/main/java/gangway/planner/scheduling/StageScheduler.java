package gangway.planner.scheduling;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expressions;
import gangway.plan.DistributedPlan;
import gangway.plan.Partitioning;
import gangway.plan.ScanAssignment;
import gangway.plan.Stage;
import gangway.plan.catalog.DataLayout;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.ClientInput;
import gangway.plan.node.PlanNode.ExchangeSource;
import gangway.plan.node.PlanNode.Filter;
import gangway.plan.node.PlanNode.Materialize;
import gangway.plan.node.PlanNode.MaterializedScan;
import gangway.plan.node.PlanNode.Project;
import gangway.plan.node.PlanNode.TableScan;
import gangway.plan.node.PlanNode.TableWrite;
import gangway.plan.node.PlanNodes;
import gangway.planner.scan.ShardPruner;
import gangway.planner.template.BoundPlan;
import gangway.planner.template.BoundScan;
import gangway.planner.template.StageTemplate;
import gangway.planner.template.WriteTemplate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Schedules one attempt of a bound plan. An instance is used once. */
public final class StageScheduler {
    private final DataLayout layout;
    private final int threadLimit;
    private final DoubleUnaryOperator workFactorByEstimate;

    private final WorkerAssigner workerAssigner;
    private final ExchangeRouter exchangeRouter;
    private final List<StageDraft> drafts = new ArrayList<>();
    private final Map<Integer, StageDraft> materializedDrafts = new HashMap<>();
    private final Map<Long, TableDefinition> tablesById = new LinkedHashMap<>();
    private final List<ScanAssignment> skippedShards = new ArrayList<>();

    /**
     * Creates a scheduler.
     *
     * @param avoidedWorkers workers that get a task only if no other worker can run it
     * @param delayNanosByWorker how long a task currently waits on a worker, or NaN if that is unknown
     * @param plannedNanosByWorker see {@link WorkLeveler}
     * @param allowsRemoteWriters whether another worker writes an {@code INSERT}'s shard whose replicas are all avoided
     * @param workFactorByEstimate maps the plan's estimated work to the factor that corrects it
     */
    public StageScheduler(
            DataLayout layout,
            int threadLimit,
            Set<Integer> avoidedWorkers,
            IntToDoubleFunction delayNanosByWorker,
            IntToDoubleFunction plannedNanosByWorker,
            boolean allowsRemoteWriters,
            DoubleUnaryOperator workFactorByEstimate,
            RandomGenerator random) {
        this.layout = layout;
        this.threadLimit = threadLimit;
        this.workFactorByEstimate = workFactorByEstimate;

        WorkerGrid grid = new WorkerGrid(layout.getLiveWorkers(), avoidedWorkers);
        workerAssigner = new WorkerAssigner(
                layout,
                grid,
                avoidedWorkers,
                delayNanosByWorker,
                new WorkLeveler(layout, plannedNanosByWorker),
                allowsRemoteWriters,
                random);
        exchangeRouter = new ExchangeRouter(grid);
    }

    /** Returns the schedule, or null if shards that the plan joins without an exchange have no common replica. */
    public @Nullable Schedule schedulePlan(BoundPlan plan) {
        WriteTemplate write = plan.write();
        if (write != null) {
            return scheduleWrite(
                    plan, write, ShardPruner.getAllShards(write.table().getShardCount()));
        }
        PlanConsolidator.Consolidation consolidation = workerAssigner.tryConsolidate(plan);
        BoundPlan finalPlan = consolidation == null ? plan : consolidation.plan();
        finalPlan.stages().forEach(stage -> addDraft(stage, finalPlan));
        if (consolidation != null) {
            consolidation.stageIds().stream()
                    .forEach(stageId -> drafts.get(stageId).assignWorker(consolidation.worker()));
        }
        return scheduleDrafts();
    }

    /**
     * Schedules the insertion of rows that the coordinator sends.
     *
     * @param rowCount an upper bound of the number of rows
     * @param shards for a hashed table, the shards to which the rows may belong
     */
    public DistributedPlan scheduleClientInput(TableDefinition table, double rowCount, BitSet shards) {
        return scheduleClientInput(
                new WriteTemplate(table, TableWrite.Operation.INSERT, false), table.getColumnTypes(), rowCount, shards);
    }

    /** Like the other overload, for any {@code write} of rows with {@code types}, which start with those of the table. */
    public DistributedPlan scheduleClientInput(
            WriteTemplate write, List<DataType> types, double rowCount, BitSet shards) {
        double rowBytes = (double) Long.BYTES * types.size();
        StageTemplate input =
                new StageTemplate(new ClientInput(types), new Partitioning.Result(), false, 0, rowCount, rowBytes);
        return requireNonNull(scheduleWrite(new BoundPlan(List.of(input), List.of(), write), write, shards))
                .plan();
    }

    /** Schedules {@code source} on {@code workers}, and the insertion of its rows into {@code table} unless that is null. */
    public DistributedPlan scheduleExternalSource(
            StageTemplate source, int[] workers, @Nullable TableDefinition table) {
        WriteTemplate write = table == null ? null : new WriteTemplate(table, TableWrite.Operation.INSERT, false);
        BoundPlan plan = new BoundPlan(List.of(source), List.of(), write);
        if (write == null) {
            addDraft(source, plan);
        } else {
            addWrittenTable(write.table());
            addWriteDrafts(
                    plan,
                    WriteStages.create(
                            plan, write, ShardPruner.getAllShards(write.table().getShardCount()), layout));
        }
        drafts.getFirst().assignWorkers(workers, WorkerAssigner.toBitSet(workers));
        return requireNonNull(scheduleDrafts()).plan();
    }

    /** Schedules a write whose last stage assigns the shards itself. */
    public DistributedPlan scheduleAssignedRows(BoundPlan plan, WriteTemplate write) {
        addWrittenTable(write.table());
        return requireNonNull(scheduleWriteStages(plan, WriteStages.createForAssignedRows(plan, write)))
                .plan();
    }

    private @Nullable Schedule scheduleWrite(BoundPlan plan, WriteTemplate write, BitSet insertedShards) {
        addWrittenTable(write.table());
        return scheduleWriteStages(plan, WriteStages.create(plan, write, insertedShards, layout));
    }

    private @Nullable Schedule scheduleWriteStages(BoundPlan plan, WriteStages writeStages) {
        addWriteDrafts(plan, writeStages);
        return scheduleDrafts();
    }

    private void addWriteDrafts(BoundPlan plan, WriteStages writeStages) {
        plan.stages().subList(0, plan.stages().size() - 1).forEach(stage -> addDraft(stage, plan));
        writeStages.stages().forEach(stage -> addDraft(stage, plan));
        drafts.getLast().accesses.add(writeStages.access());
    }

    private void addDraft(StageTemplate template, BoundPlan plan) {
        StageDraft draft = new StageDraft(template);
        for (PlanNode node : PlanNodes.findNodes(template.root(), PlanNode.class)) {
            switch (node) {
                case TableScan scan ->
                    draft.accesses.add(createAccess(plan.scans().get(scan.scanId())));
                case ExchangeSource source -> draft.producers.add(drafts.get(source.sourceStageId()));
                case MaterializedScan scan
                when materializedDrafts.containsKey(scan.resultId()) -> {
                    draft.materializedSource = requireNonNull(materializedDrafts.get(scan.resultId()));
                    draft.materializedSource.readers.add(draft);
                }
                case ClientInput _, TableWrite _ -> draft.isSerial = true;
                case PlanNode.ExternalSource _, PlanNode.ExternalWrite _ -> draft.isSleeping = true;
                case Project project ->
                    project.expressions().forEach(expression -> draft.isSleeping |= callsSleep(expression));
                case Filter filter -> draft.isSleeping |= callsSleep(filter.condition());
                default -> {}
            }
        }
        if (template.root() instanceof Materialize materialize) {
            materializedDrafts.put(materialize.resultId(), draft);
        }
        drafts.add(draft);
    }

    private static boolean callsSleep(Expression expression) {
        return Expressions.containsNode(
                expression,
                node -> node instanceof Call call && call.signature().startsWith("pg_sleep"));
    }

    private ShardAccess createAccess(BoundScan scan) {
        TableDefinition table = scan.template().table();
        int scanId = scan.template().scanId();
        addTable(table, scan.template()::canRead);
        BitSet shards = (BitSet) scan.shards().clone();
        if (table.distribution() instanceof Distribution.Unkeyed) {
            // Shard 0 receives a table's first rows. Scanning it always keeps plans valid while the table is small.
            int[] emptyShards = shards.stream()
                    .filter(shard -> shard > 0 && layout.getShardRowCount(table.id(), shard) == 0)
                    .toArray();
            Arrays.stream(emptyShards).forEach(shards::clear);
            skippedShards.add(new ScanAssignment(scanId, table.id(), emptyShards));
        }
        return new ShardAccess(scanId, table, shards);
    }

    private void addWrittenTable(TableDefinition table) {
        addTable(table, current -> table.followDiscards(current).equals(current));
    }

    private void addTable(TableDefinition table, Predicate<TableDefinition> isCompatible) {
        TableDefinition current = layout.findTable(table.id());
        if (current == null || !isCompatible.test(current)) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "table \"%s\" was altered or dropped while the statement was waiting".formatted(table.name()));
        }
        tablesById.put(table.id(), current);
    }

    private @Nullable Schedule scheduleDrafts() {
        if (!workerAssigner.assignWorkers(drafts)) {
            return null;
        }
        List<StageDraft> fusedDrafts = StageFuser.fuseStages(drafts, exchangeRouter);
        double work = fusedDrafts.stream().mapToDouble(draft -> draft.work).sum();
        double workFactor = workFactorByEstimate.applyAsDouble(work);
        ThreadAllocator.Allocation allocation =
                new ThreadAllocator(fusedDrafts, layout, threadLimit).allocateThreads(workFactor);
        List<Stage> stages = new ArrayList<>();
        List<Double> rowCounts = new ArrayList<>();
        for (StageDraft draft : fusedDrafts) {

            stages.add(new Stage(
                    draft.id,
                    draft.phase,
                    draft.root,
                    draft.streamGroups,
                    draft.consumerId,
                    draft.workers,
                    draft.template.rowCount() * draft.template.rowBytes(),
                    draft.isSleeping));
            rowCounts.add(draft.template.rowCount());
        }
        return new Schedule(
                new DistributedPlan(
                        stages,
                        allocation.tasks(),
                        allocation.vector(),
                        List.copyOf(tablesById.values()),
                        skippedShards,
                        fusedDrafts.getLast().writtenShardsByWorker,
                        (long) (workFactor * work)),
                rowCounts);
    }
}
