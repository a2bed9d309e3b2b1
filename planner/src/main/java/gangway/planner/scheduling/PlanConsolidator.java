package gangway.planner.scheduling;

import com.google.common.primitives.Ints;
import gangway.expression.AggregateFunction;
import gangway.expression.evaluation.ExpressionSize;
import gangway.plan.Partitioning;
import gangway.plan.catalog.DataLayout;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.ExchangeSource;
import gangway.plan.node.PlanNode.TableScan;
import gangway.plan.node.PlanNodes;
import gangway.planner.cost.Costs;
import gangway.planner.template.BoundPlan;
import gangway.planner.template.BoundScan;
import gangway.planner.template.StageTemplate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Moves the stages around a plan's large exchanges to one worker, where they are fused. That worker reads its own replicas, and the
 * rows of the other shards are sent to it directly from their scans. This saves CPU time and lengthens the query, so it is done only
 * on a busy cluster in which one worker holds most of the rows. See journal/consolidated-plans.md.
 */
final class PlanConsolidator {
    /** The exchanges that are removed take at least this part of the plan's work, and each of them a fifth of that. */
    private static final double MIN_EXCHANGE_FRACTION = 0.05;

    private static final double MIN_PLAN_WORK = 20_000_000;

    /** The remaining transfers cost at most this part of the removed ones, which covers the larger hash tables. */
    private static final double MAX_TRANSFER_FRACTION = 0.6;

    private static final double MAX_REMOTE_ROW_FRACTION = 0.5;

    private static final long MAX_EXPRESSION_BYTES = 4 << 20;

    /** The greatest work for each core of the chosen worker. A query may outlast the load that justified it. */
    private static final double MAX_WORK_PER_CORE = 2 * Costs.MAX_COMBINED_WORK;

    /** {@code stageIds} of {@code plan} must have one task, on {@code worker}. */
    record Consolidation(BoundPlan plan, BitSet stageIds, int worker) {}

    private final BoundPlan plan;
    private final DataLayout layout;
    private final BitSet movedStageIds = new BitSet();
    private final List<BoundScan> movedScans = new ArrayList<>();
    private double exchangeWork;
    private double exchangeBytes;

    private PlanConsolidator(BoundPlan plan, DataLayout layout) {
        this.plan = plan;
        this.layout = layout;
    }

    /** Returns null if {@code plan}, which writes nothing, is better left as it is. */
    static @Nullable Consolidation tryConsolidate(
            BoundPlan plan, DataLayout layout, WorkerLoads loads, Set<Integer> avoidedWorkers) {
        if (plan.getTotalWork() < MIN_PLAN_WORK
                || layout.getLiveWorkers().length == 1
                || loads.getBacklogNanos() == 0) {
            return null;
        }
        PlanConsolidator consolidator = new PlanConsolidator(plan, layout);
        if (!consolidator.findMovedStages()) {
            return null;
        }
        double maxWorkPerCore = Math.min(MAX_WORK_PER_CORE, loads.getBacklogNanos());
        double totalWork = plan.getTotalWork();
        int[] candidates = Arrays.stream(consolidator.findWorkersWithEnoughRows())
                .filter(worker -> !avoidedWorkers.contains(worker)
                        && !(loads.getDelayNanos(worker) > 2 * loads.getBacklogNanos())
                        && totalWork <= maxWorkPerCore * layout.getCoreCount(worker))
                .toArray();
        return candidates.length == 0 ? null : consolidator.moveStages(loads.selectLeastLoaded(candidates, 1)[0]);
    }

    /** Finds the stages at both ends of the large exchanges, and returns whether removing those could pay. */
    private boolean findMovedStages() {
        double minWork = MIN_EXCHANGE_FRACTION * plan.getTotalWork();
        for (int stageId = 0; stageId < plan.stages().size(); stageId++) {
            PlanNode root = plan.stages().get(stageId).root();
            // The readers of a materialized stage have its workers, so it moves with any of them.
            movedStageIds.set(stageId, root instanceof PlanNode.Materialize);
            for (ExchangeSource source : PlanNodes.findNodes(root, ExchangeSource.class)) {
                StageTemplate producer = plan.stages().get(source.sourceStageId());
                double work = 2 * Costs.estimateTransfer(producer.rowCount(), producer.rowBytes());
                if (work >= minWork / 5) {
                    movedStageIds.set(stageId);
                    movedStageIds.set(source.sourceStageId());
                    exchangeWork += work;
                    exchangeBytes += producer.rowCount() * producer.rowBytes();
                }
            }
        }
        for (int stageId = 0; stageId < plan.stages().size(); stageId++) {
            PlanNode root = plan.stages().get(stageId).root();
            if (!PlanNodes.findNodes(root, PlanNode.MaterializedScan.class).isEmpty()) {
                movedStageIds.set(stageId);
            }
            if (movedStageIds.get(stageId)) {
                if (concatenatesValues(root) || hasWideExpressions(root)) {
                    return false;
                }
                PlanNodes.findNodes(root, TableScan.class)
                        .forEach(scan -> movedScans.add(plan.scans().get(scan.scanId())));
            }
        }
        return exchangeWork >= minWork && exchangeBytes <= Costs.MAX_CONSOLIDATED_BYTES;
    }

    /** A concatenation cannot spill, so the results of several workers may not fit in the memory of one. */
    private static boolean concatenatesValues(PlanNode root) {
        return PlanNodes.findNodes(root, PlanNode.Aggregate.class).stream()
                .flatMap(aggregate -> aggregate.calls().stream())
                .anyMatch(call -> call.function() == AggregateFunction.STRING_AGG
                        || call.function() == AggregateFunction.ARRAY_AGG);
    }

    /** The vectors of expressions cannot spill, and fusing adds them to the memory of the other stages' operators. */
    private static boolean hasWideExpressions(PlanNode root) {
        return PlanNodes.findNodes(root, PlanNode.class).stream()
                        .map(node -> ExpressionSize.measureExpressions(PlanNodes.listExpressions(node)))
                        .mapToLong(size -> size.estimateBytes(size.computeRowLimit()))
                        .sum()
                > MAX_EXPRESSION_BYTES;
    }

    /** Visits each replica once, since a search for each worker's shards would take quadratic time on a large cluster. */
    private int[] findWorkersWithEnoughRows() {
        int[] liveWorkers = layout.getLiveWorkers();
        BitSet workers = WorkerAssigner.toBitSet(liveWorkers);
        int workerBound = workers.length();
        double rowCount = 0;
        double[] remoteRowCounts = new double[workerBound];
        double[] transferWorks = new double[workerBound];
        for (BoundScan scan : movedScans) {
            long tableId = scan.template().table().id();
            long storedRowCount = 0;
            long[] localRowCounts = new long[workerBound];
            for (int shard : scan.shards().stream().toArray()) {
                int[] replicas = layout.getReadableReplicas(tableId, shard);
                long shardRowCount = layout.getShardRowCount(tableId, shard);
                storedRowCount += shardRowCount;
                for (int replica : replicas) {
                    if (replica < workerBound) {
                        localRowCounts[replica] += shardRowCount;
                    }
                }
                if (scan.template().table().getShardCount() == 1) {
                    workers.and(WorkerAssigner.toBitSet(replicas));
                }
            }
            rowCount += scan.rowCount();
            double rowBytes = estimateRowBytes(scan);
            for (int worker : liveWorkers) {
                double sentRowCount = scan.rowCount()
                        * ((double) (storedRowCount - localRowCounts[worker]) / (double) Math.max(1, storedRowCount));
                remoteRowCounts[worker] += sentRowCount;
                transferWorks[worker] += 2 * Costs.estimateTransfer(sentRowCount, rowBytes);
            }
        }
        double maxRemoteRowCount = MAX_REMOTE_ROW_FRACTION * rowCount;
        return workers.stream()
                .filter(worker -> remoteRowCounts[worker] <= maxRemoteRowCount
                        && transferWorks[worker] <= MAX_TRANSFER_FRACTION * exchangeWork)
                .toArray();
    }

    private Consolidation moveStages(int worker) {
        StageWriter writer = new StageWriter(worker);
        BitSet newStageIds = new BitSet();
        for (int stageId = 0; stageId < plan.stages().size(); stageId++) {
            writer.addStage(stageId);
            newStageIds.set(writer.stages.size() - 1, movedStageIds.get(stageId));
        }
        return new Consolidation(new BoundPlan(writer.stages, writer.scans, null), newStageIds, worker);
    }

    private BitSet findRemoteShards(BoundScan scan, int worker) {
        BitSet shards = new BitSet();
        scan.shards().stream()
                .filter(shard -> !Ints.contains(
                        layout.getReadableReplicas(scan.template().table().id(), shard), worker))
                .forEach(shards::set);
        return shards;
    }

    /** Returns the part of the rows of {@code scan} that {@code shards} hold. */
    private double computeRowFraction(BoundScan scan, BitSet shards) {
        IntToLongFunction rowCounts =
                shard -> layout.getShardRowCount(scan.template().table().id(), shard);
        return (double) shards.stream().mapToLong(rowCounts).sum()
                / (double)
                        Math.max(1, scan.shards().stream().mapToLong(rowCounts).sum());
    }

    private double estimateRowBytes(BoundScan scan) {
        return scan.template().estimateRowBytes(layout);
    }

    /** Builds the new stages, each after its producers. */
    private final class StageWriter {
        final List<StageTemplate> stages = new ArrayList<>();
        final List<BoundScan> scans = new ArrayList<>(plan.scans());
        private final int[] newIdByStage = new int[plan.stages().size()];
        private final int worker;

        StageWriter(int worker) {
            this.worker = worker;
        }

        void addStage(int stageId) {
            StageTemplate stage = plan.stages().get(stageId);
            PlanNode root = rewriteNode(stage.root(), movedStageIds.get(stageId));
            newIdByStage[stageId] = stages.size();
            stages.add(stage.withRoot(root, stage.work()));
        }

        private PlanNode rewriteNode(PlanNode node, boolean isMoved) {
            if (node instanceof ExchangeSource source) {
                return new ExchangeSource(newIdByStage[source.sourceStageId()], source.types());
            }
            PlanNode leaf = node;
            while (leaf instanceof PlanNode.Filter || leaf instanceof PlanNode.Project) {
                leaf = ((PlanNode.Unary) leaf).input();
            }
            return isMoved && leaf instanceof TableScan scan
                    ? divideScan(node, scan)
                    : PlanNodes.mapInputs(node, input -> rewriteNode(input, isMoved));
        }

        /** Returns the union of {@code node}, which filters and projects {@code scanNode}, over the local and the remote shards. */
        private PlanNode divideScan(PlanNode node, TableScan scanNode) {
            BoundScan scan = scans.get(scanNode.scanId());
            BitSet remoteShards = findRemoteShards(scan, worker);
            if (remoteShards.isEmpty()) {
                return node;
            }
            BitSet localShards = (BitSet) scan.shards().clone();
            localShards.andNot(remoteShards);
            TableScan remoteScan =
                    new TableScan(scans.size(), scanNode.tableId(), scanNode.columns(), scanNode.domains());
            scans.set(scanNode.scanId(), scan.withShards(scanNode.scanId(), localShards));
            scans.add(scan.withShards(remoteScan.scanId(), remoteShards));
            double fraction = computeRowFraction(scan, remoteShards);
            double rowCount = fraction * scan.rowCount();
            double rowBytes = estimateRowBytes(scan);
            stages.add(new StageTemplate(
                    replaceScan(node, remoteScan),
                    new Partitioning.Broadcast(),
                    false,
                    fraction * scan.work() + Costs.estimateTransfer(rowCount, rowBytes),
                    rowCount,
                    rowBytes));
            return new PlanNode.UnionAll(List.of(node, new ExchangeSource(stages.size() - 1, node.getOutputTypes())));
        }
    }

    private static PlanNode replaceScan(PlanNode node, TableScan scan) {
        return node instanceof TableScan ? scan : PlanNodes.mapInputs(node, input -> replaceScan(input, scan));
    }
}
