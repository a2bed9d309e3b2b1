package gangway.planner.scheduling;

import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.plan.Partitioning;
import gangway.plan.catalog.DataLayout;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode.TableWrite;
import gangway.planner.cost.Costs;
import gangway.planner.template.BoundPlan;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the workers of each stage. A stage without sharded tables prefers workers that the query uses anyway. */
final class WorkerAssigner {
    /** Below this work, starting further tasks costs more than their parallelism saves. */
    private static final double SMALL_STAGE_WORK = 3_000_000;

    private static final int MAX_UNCOMBINED_WRITER_COUNT = 8;

    /** What a hash table or a sort adds to the memory of a received row. */
    private static final int ROW_OVERHEAD_BYTES = 16;

    /** Most keys then have a task of their own, and further tasks would only get empty streams. */
    private static final int MAX_TASKS_PER_KEY = 2;

    private static final int[] NO_CANDIDATES = {};

    private final DataLayout layout;
    private final WorkerGrid grid;
    private final Set<Integer> avoidedWorkers;
    private final WorkerLoads loads;
    private final WorkLeveler leveler;
    private final boolean allowsRemoteWriters;
    private final RandomGenerator random;
    private final BitSet usedWorkers = new BitSet();

    WorkerAssigner(
            DataLayout layout,
            WorkerGrid grid,
            Set<Integer> avoidedWorkers,
            IntToDoubleFunction delayNanosByWorker,
            WorkLeveler leveler,
            boolean allowsRemoteWriters,
            RandomGenerator random) {
        this.layout = layout;
        this.grid = grid;
        this.avoidedWorkers = avoidedWorkers;
        this.allowsRemoteWriters = allowsRemoteWriters;
        this.random = random;
        this.leveler = leveler;
        loads = new WorkerLoads(layout.getLiveWorkers(), delayNanosByWorker, random);
    }

    PlanConsolidator.@Nullable Consolidation tryConsolidate(BoundPlan plan) {
        return PlanConsolidator.tryConsolidate(plan, layout, loads, avoidedWorkers);
    }

    /** Assigns the stages that have no workers yet. Returns false if shards that one task must read have no common replica. Throws 58030 if one has no replica. */
    boolean assignWorkers(List<StageDraft> stages) {
        List<StageDraft> orderedStages = new ArrayList<>(stages);
        orderedStages.removeIf(stage -> stage.workers.length > 0);
        stages.forEach(stage -> usedWorkers.or(toBitSet(stage.workers)));
        // The sort is stable, so each stage without sharded tables still follows its producers.
        orderedStages.sort(Comparator.comparingDouble(stage -> isBoundToShards(stage) ? -stage.work : 1));
        for (StageDraft stage : orderedStages) {
            BitSet eligibleWorkers = findEligibleWorkers(stage);
            if (eligibleWorkers.isEmpty()) {
                return false;
            }
            if (stage.materializedSource != null) {
                assignReader(stage, stage.materializedSource);
            } else if (!isBoundToShards(stage)) {
                int[] workers = chooseUnboundWorkers(stage, eligibleWorkers);
                stage.assignWorkers(workers, toBitSet(workers));
            } else if (!assignShards(stage, eligibleWorkers, findAlignedWorkers(stage, stages))) {
                return false;
            }
            usedWorkers.or(toBitSet(stage.workers));
        }
        return true;
    }

    /** A partition that {@code source} has pruned still needs a task, for the rows that {@code reader} gets from exchanges. */
    private static void assignReader(StageDraft reader, StageDraft source) {
        reader.assignWorkers(completeWorkerMap(source.workerByPartition, source.workers), toBitSet(source.workers));
    }

    /** Returns {@code workerMap} with one of {@code workers}, which ascend, wherever it has none of them. */
    private static int[] completeWorkerMap(int[] workerMap, int[] workers) {
        int[] completedMap = workerMap.clone();
        for (int partition = 0; partition < completedMap.length; partition++) {
            if (Arrays.binarySearch(workers, completedMap[partition]) < 0) {
                completedMap[partition] = workers[partition % workers.length];
            }
        }
        return completedMap;
    }

    /**
     * Returns the worker of each partition of a stage without sharded tables. If it receives rows whose keys stay in their
     * shards, except for hot ones, it can have the partitions and the workers of their producer.
     */
    private int[] chooseUnboundWorkers(StageDraft stage, BitSet eligibleWorkers) {
        List<StageDraft> shuffled = stage.producers.stream()
                .filter(producer -> !producer.template.output().keyColumns().isEmpty())
                .sorted(Comparator.comparingDouble(producer -> -producer.template.rowCount()))
                .toList();
        int shardCount = stage.getRequiredPartitionCount();
        if (shardCount == 0) {
            int[] workers = chooseFreeWorkers(stage, eligibleWorkers);
            if (!isAlignmentCheaper(shuffled, workers.length)) {
                return workers;
            }
            shardCount = shuffled.getFirst().workerByPartition.length;
        }
        int[] workerMap = new int[shardCount];
        Arrays.fill(workerMap, Partitioning.NO_WORKER);
        for (StageDraft producer : shuffled.reversed()) {
            workerMap = producer.workerByPartition.length == shardCount ? producer.workerByPartition : workerMap;
        }
        int[] workers =
                toBitSet(workerMap).stream().filter(eligibleWorkers::get).toArray();
        return completeWorkerMap(workerMap, workers.length == 0 ? findUsedWorkers(eligibleWorkers) : workers);
    }

    private static boolean isAlignmentCheaper(List<StageDraft> producers, int consumerCount) {
        if (producers.isEmpty()) {
            return false;
        }
        StageDraft largest = producers.getFirst();
        return producers.stream()
                        .allMatch(producer -> producer.template.origin() != null
                                && producer.workerByPartition.length == largest.workerByPartition.length)
                && Costs.isAlignmentCheaper(
                        Costs.estimateTransfer(largest.template.rowCount(), largest.template.rowBytes()),
                        largest.workers.length,
                        consumerCount);
    }

    /** Returns the workers that a stage on the other side of an aligned exchange of {@code stage} has for its partitions, or none. */
    private static int[] findAlignedWorkers(StageDraft stage, List<StageDraft> stages) {
        for (StageDraft other : stages) {
            boolean isAligned = (stage.template.origin() != null && other.producers.contains(stage))
                    || (other.template.origin() != null && stage.producers.contains(other));
            if (isAligned && other.workerByPartition.length == stage.getShardCount()) {
                return other.workerByPartition;
            }
        }
        return NO_CANDIDATES;
    }

    private static boolean isBoundToShards(StageDraft stage) {
        for (ShardAccess access : stage.accesses) {
            if (!access.table().isReplicated()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the workers that hold all tables that each task of {@code stage} or of its readers reads in full. */
    private BitSet findEligibleWorkers(StageDraft stage) {
        BitSet workers = toBitSet(layout.getLiveWorkers());
        if (workers.isEmpty()) {
            throw new SqlException(SqlState.IO_ERROR, "the cluster has no live worker");
        }
        for (ShardAccess access : stage.accesses) {
            if (access.table().getShardCount() == 1 && !access.shards().isEmpty()) {
                workers.and(toBitSet(requireReplicas(access.table(), 0)));
            }
        }
        stage.readers.stream().distinct().forEach(reader -> workers.and(findEligibleWorkers(reader)));
        return workers;
    }

    private boolean assignShards(StageDraft stage, BitSet eligibleWorkers, int[] alignedWorkers) {
        BitSet partitions = ActivePartitions.findPartitions(stage);
        int[][] candidatesByPartition = new int[stage.getShardCount()][];
        Arrays.fill(candidatesByPartition, NO_CANDIDATES);
        BitSet unconstrainedPartitions = new BitSet();
        for (int partition = partitions.nextSetBit(0);
                partition >= 0;
                partition = partitions.nextSetBit(partition + 1)) {
            int[] replicas = findCommonReplicas(stage, partition);
            if (replicas == null) {
                unconstrainedPartitions.set(partition);
                continue;
            }
            if (allowsRemoteWriters
                    && stage.root instanceof TableWrite write
                    && write.operation() == TableWrite.Operation.INSERT
                    && !write.readsTable()
                    && avoidedWorkers.containsAll(Ints.asList(replicas))) {
                replicas = eligibleWorkers.stream().toArray();
            }
            candidatesByPartition[partition] = removeAvoidedWorkers(filterWorkers(replicas, eligibleWorkers::get));
            if (candidatesByPartition[partition].length == 0) {
                return false;
            }
            if (alignedWorkers.length > 0
                    && Ints.contains(candidatesByPartition[partition], alignedWorkers[partition])) {
                candidatesByPartition[partition] = new int[] {alignedWorkers[partition]};
            }
        }
        ReplicaChooser chooser = new ReplicaChooser(candidatesByPartition, loads, random);
        boolean isSmall =
                (stage.work < SMALL_STAGE_WORK && !stage.isSleeping) || partitions.equals(unconstrainedPartitions);
        int[] workerByPartition;
        if (isSmall) {
            workerByPartition = chooser.chooseFewestWorkers(usedWorkers);
        } else if (stage.isSleeping) {
            workerByPartition = chooser.chooseEvenly();
        } else {
            workerByPartition = chooser.chooseByLoad(
                    stage.divideWork(partitions, layout), stage.isShuffled(), stage.root instanceof TableWrite);
        }
        if (!stage.isSleeping && leveler.isActive()) {
            leveler.movePartitions(
                    workerByPartition, candidatesByPartition, stage.divideWork(partitions, layout), usedWorkers, loads);
        }
        if (isSmall
                && stage.root instanceof TableWrite write
                && !write.readsTable()
                && stage.producers.getFirst().isSerial) {
            combineWriters(write.table(), workerByPartition);
        }
        BitSet workers = toBitSet(workerByPartition);
        if (workers.isEmpty()) {
            workers = toBitSet(chooseWorkers(findUsedWorkers(eligibleWorkers), 1));
        }
        if (!unconstrainedPartitions.isEmpty()) {
            int[] taskWorkers = workers.stream().toArray();
            unconstrainedPartitions.stream()
                    .forEach(partition -> workerByPartition[partition] = taskWorkers[partition % taskWorkers.length]);
        }
        stage.assignWorkers(workerByPartition, workers);
        return true;
    }

    /**
     * Gives each range of consecutive shards one writer, if that saves many writers for a client's few rows. A writer need not
     * hold its shards, so the write must look up no keys. It is always the same worker, which therefore has its connections already.
     */
    private void combineWriters(TableDefinition table, int[] workerByShard) {
        int rangeSize = IntMath.sqrt(workerByShard.length, RoundingMode.CEILING);
        if (toBitSet(workerByShard).cardinality() <= Math.max(MAX_UNCOMBINED_WRITER_COUNT, rangeSize * 3 / 2)) {
            return;
        }
        for (int shard = 0; shard < workerByShard.length; shard++) {
            if (workerByShard[shard] != Partitioning.NO_WORKER) {
                int[] candidates = Ints.concat(
                        layout.getReadableReplicas(table.id(), shard - shard % rangeSize),
                        new int[] {workerByShard[shard]});
                workerByShard[shard] = removeAvoidedWorkers(candidates)[0];
            }
        }
    }

    /** Returns the workers that hold every accessed shard of {@code partition}, or null if it has no such shard. */
    private int @Nullable [] findCommonReplicas(StageDraft stage, int partition) {
        int[] commonReplicas = null;
        for (ShardAccess access : stage.accesses) {
            if (!access.table().isReplicated() && access.shards().get(partition)) {
                int[] replicas = requireReplicas(access.table(), partition);
                commonReplicas = commonReplicas == null
                        ? replicas
                        : filterWorkers(commonReplicas, worker -> Ints.contains(replicas, worker));
            }
        }
        return commonReplicas;
    }

    private int[] requireReplicas(TableDefinition table, int shard) {
        int[] replicas = layout.getReadableReplicas(table.id(), shard);
        if (replicas.length == 0) {
            throw new SqlException(
                    SqlState.IO_ERROR,
                    "shard %s of table \"%s\" has no readable replica".formatted(shard, table.name()),
                    "See gangway.shards and gangway.nodes for the workers that hold it.");
        }
        return replicas;
    }

    /** A single task runs beside a single producer, so that the two stages can be fused. */
    private int[] chooseFreeWorkers(StageDraft stage, BitSet eligibleWorkers) {
        int[] candidates = findUsedWorkers(eligibleWorkers);
        boolean isBusy = stage.work >= SMALL_STAGE_WORK && !stage.isSleeping && loads.getBacklogNanos() > 0;
        int taskCount = Math.min(chooseTaskCount(stage, isBusy, layout.getCoreCount(candidates[0])), candidates.length);
        if (taskCount == 1 && stage.producers.size() == 1) {
            int[] producers = stage.producers.getFirst().workers;
            if (producers.length == 1 && eligibleWorkers.get(producers[0])) {
                return producers;
            }
        }
        if (isBusy) {
            // The workers of large shards are always among the used ones, and they are the busiest. Without a
            // full mesh, other workers would need new connections.
            int[] pool = 2 * taskCount > candidates.length || grid.getWorkerCount() <= Costs.MAX_FULL_MESH_WORKER_COUNT
                    ? removeAvoidedWorkers(eligibleWorkers.stream().toArray())
                    : candidates;
            candidates = loads.selectLeastLoaded(pool, Math.max(taskCount, pool.length / 2));
        }
        return chooseWorkers(candidates, taskCount);
    }

    private int chooseTaskCount(StageDraft stage, boolean isBusy, int coreCount) {
        if (!stage.template.hasFreeWidth()) {
            return 1;
        }
        int producerCount = 1;
        int streamsPerTask = 0;
        double shuffledBytes = 0;
        double keyCount = 1;
        for (StageDraft producer : stage.producers) {
            producerCount = Math.max(producerCount, producer.workers.length);
            if (!producer.template.output().keyColumns().isEmpty()) {
                streamsPerTask += producer.workers.length;
                shuffledBytes += producer.template.rowCount() * (producer.template.rowBytes() + ROW_OVERHEAD_BYTES);
                keyCount = Math.max(keyCount, producer.template.keyCount());
            }
        }
        int taskCount = isBusy
                ? Costs.chooseBusyTaskCount(stage.work, producerCount, grid.getWorkerCount(), loads.getBacklogNanos())
                : Costs.chooseTaskCount(stage.work, producerCount, grid.getWorkerCount());
        if (streamsPerTask == 0) {
            return taskCount;
        }
        // In a larger cluster, short streams are forwarded.
        if (grid.getWorkerCount() <= Costs.MAX_FULL_MESH_WORKER_COUNT) {
            taskCount = Math.min(taskCount, Costs.chooseMaxTaskCount(shuffledBytes, stage.work, streamsPerTask));
        }
        return (int) Math.min(
                Math.max(taskCount, Costs.chooseMinTaskCount(shuffledBytes, streamsPerTask, coreCount)),
                MAX_TASKS_PER_KEY * keyCount);
    }

    /** Returns those of {@code eligibleWorkers} that the query uses already, or all of them if it uses none. */
    private int[] findUsedWorkers(BitSet eligibleWorkers) {
        BitSet preferredWorkers = (BitSet) eligibleWorkers.clone();
        if (preferredWorkers.intersects(usedWorkers)) {
            preferredWorkers.and(usedWorkers);
        }
        return removeAvoidedWorkers(preferredWorkers.stream().toArray());
    }

    /** Returns at most {@code count} of {@code candidates} in few columns of the grid, since each column needs forwarders. */
    private int[] chooseWorkers(int[] candidates, int count) {
        int firstWorker = chooseLessLoaded(
                candidates[random.nextInt(candidates.length)], candidates[random.nextInt(candidates.length)]);
        return count == 1
                ? new int[] {firstWorker}
                : Arrays.copyOf(grid.sortByColumn(candidates, firstWorker), Math.min(count, candidates.length));
    }

    private int chooseLessLoaded(int worker, int otherWorker) {
        return loads.getDelayNanos(otherWorker) < loads.getDelayNanos(worker) ? otherWorker : worker;
    }

    private int[] removeAvoidedWorkers(int[] workers) {
        int[] remainingWorkers =
                avoidedWorkers.isEmpty() ? workers : filterWorkers(workers, worker -> !avoidedWorkers.contains(worker));
        if (remainingWorkers.length == 0) {
            remainingWorkers = filterWorkers(workers, worker -> !Double.isInfinite(loads.getDelayNanos(worker)));
        }
        return remainingWorkers.length == 0 ? workers : remainingWorkers;
    }

    private static int[] filterWorkers(int[] workers, IntPredicate predicate) {
        int[] acceptedWorkers = new int[workers.length];
        int acceptedCount = 0;
        for (int worker : workers) {
            if (predicate.test(worker)) {
                acceptedWorkers[acceptedCount++] = worker;
            }
        }
        return acceptedCount == workers.length ? workers : Arrays.copyOf(acceptedWorkers, acceptedCount);
    }

    static BitSet toBitSet(int[] workers) {
        BitSet workerSet = new BitSet();
        for (int worker : workers) {
            if (worker != Partitioning.NO_WORKER) {
                workerSet.set(worker);
            }
        }
        return workerSet;
    }
}
