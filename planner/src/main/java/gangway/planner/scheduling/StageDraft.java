package gangway.planner.scheduling;

import com.google.common.primitives.Ints;
import gangway.plan.Partitioning;
import gangway.plan.ScanAssignment;
import gangway.plan.Stage;
import gangway.plan.StreamGroup;
import gangway.plan.catalog.DataLayout;
import gangway.plan.node.PlanNode;
import gangway.planner.template.StageTemplate;
import gangway.planner.verification.PhysicalPlanVerifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stage while it is being scheduled.
 *
 * <p>A stage is divided into partitions. If it accesses tables with several shards, those have the same shard count, and
 * partition i consists of shard i of each. A table with one shard is read in full by every task.
 */
final class StageDraft {
    final StageTemplate template;
    final List<StageDraft> producers = new ArrayList<>();
    final List<ShardAccess> accesses = new ArrayList<>();

    /** For a materialized stage, the stages that scan its rows. */
    final List<StageDraft> readers = new ArrayList<>();

    /** The materialized stage whose rows this one scans, and whose workers and partitions it therefore has. */
    @Nullable
    StageDraft materializedSource;

    int[] workerByPartition = {};

    PlanNode root;
    double work;

    /** Whether a task must have exactly one thread. */
    boolean isSerial;

    /** Whether the stage calls {@code pg_sleep}, so that its duration does not follow from its work. */
    boolean isSleeping;

    /** The worker of each partition of the stage that reads this one. */
    int[] consumerWorkerMap = {};

    int[] workers = {};

    /** The scans of each task, in the order of {@link #workers}. */
    final List<List<ScanAssignment>> scansByTask = new ArrayList<>();

    final Map<Integer, int[]> writtenShardsByWorker = new HashMap<>();
    final List<StreamGroup> streamGroups = new ArrayList<>();

    int id;
    int consumerId = Stage.COORDINATOR;
    int phase;

    StageDraft(StageTemplate template) {
        this.template = template;
        root = template.root();
        work = template.work();
    }

    /** Returns the shard count of the stage's tables, or 1 if it has none. */
    int getShardCount() {
        int shardCount = 1;
        for (ShardAccess access : accesses) {
            shardCount = Math.max(shardCount, access.table().getShardCount());
        }
        return shardCount;
    }

    /** Returns the number of partitions if the stage's own rows or those of a producer are divided by shard, and otherwise 0. */
    int getRequiredPartitionCount() {
        int partitionCount = template.shardCount();
        for (StageDraft producer : producers) {
            partitionCount = Math.max(partitionCount, producer.template.consumerShardCount());
        }
        return partitionCount;
    }

    /** Returns whether the stage sends or receives hash partitions, with a stream for each pair of tasks. */
    boolean isShuffled() {
        return Stream.concat(Stream.of(this), producers.stream())
                .map(stage -> stage.template)
                .anyMatch(stage -> stage.output() instanceof Partitioning.ByShard byShard
                        ? byShard.allowsPrunedShards()
                        : !stage.output().keyColumns().isEmpty() && stage.origin() == null);
    }

    /** Creates one task, which has all partitions. */
    void assignWorker(int worker) {
        int sourcePartitionCount = materializedSource == null ? 0 : materializedSource.workerByPartition.length;
        int[] workerMap = new int[Ints.max(getShardCount(), getRequiredPartitionCount(), sourcePartitionCount)];
        Arrays.fill(workerMap, worker);
        assignWorkers(workerMap, WorkerAssigner.toBitSet(workerMap));
    }

    /** Creates one task on each of {@code taskWorkers}, and gives it the shards of its partitions. */
    void assignWorkers(int[] workerByPartition, BitSet taskWorkers) {
        for (StageDraft producer : producers) {
            PhysicalPlanVerifier.verifyConsumer(producer.template, workerByPartition.length);
            producer.consumerWorkerMap = workerByPartition;
        }
        this.workerByPartition = workerByPartition;
        workers = taskWorkers.stream().toArray();
        for (int taskIndex = 0; taskIndex < workers.length; taskIndex++) {
            scansByTask.add(new ArrayList<>(accesses.size()));
        }
        for (ShardAccess access : accesses) {
            int[][] shardsByTask = divideShards(access, workerByPartition);
            for (int taskIndex = 0; taskIndex < workers.length; taskIndex++) {
                if (access.scanId() == ShardAccess.WRITE) {
                    writtenShardsByWorker.put(workers[taskIndex], shardsByTask[taskIndex]);
                } else {
                    scansByTask
                            .get(taskIndex)
                            .add(new ScanAssignment(
                                    access.scanId(), access.table().id(), shardsByTask[taskIndex]));
                }
            }
        }
    }

    /** Returns each partition's part of {@link #work}: by the rows of its shards, or evenly if the stage also receives rows. */
    double[] divideWork(BitSet partitions, DataLayout layout) {
        double[] rowCounts = new double[getShardCount()];
        partitions.stream().forEach(partition -> rowCounts[partition] = 1);
        for (ShardAccess access : receivesPartitions() ? List.<ShardAccess>of() : accesses) {
            if (access.table().getShardCount() > 1 && access.scanId() != ShardAccess.WRITE) {
                access.shards().stream()
                        .filter(partitions::get)
                        .forEach(shard -> rowCounts[shard] +=
                                (double) layout.getShardRowCount(access.table().id(), shard));
            }
        }
        return scaleToWork(rowCounts);
    }

    /** Returns each task's part of {@link #work}: by the rows of its shards, or evenly if the stage also receives rows. */
    double[] divideWork(DataLayout layout) {
        double[] rowCounts = new double[workers.length];
        boolean receivesPartitions = receivesPartitions();
        Arrays.setAll(
                rowCounts, taskIndex -> 1 + (receivesPartitions ? 0 : countRows(scansByTask.get(taskIndex), layout)));
        return scaleToWork(rowCounts);
    }

    private boolean receivesPartitions() {
        return producers.stream().anyMatch(producer -> !(producer.template.output() instanceof Partitioning.Broadcast));
    }

    private double[] scaleToWork(double[] rowCounts) {
        double workPerRow = work / Arrays.stream(rowCounts).sum();
        return Arrays.stream(rowCounts).map(rowCount -> rowCount * workPerRow).toArray();
    }

    private static double countRows(List<ScanAssignment> scans, DataLayout layout) {
        double rowCount = 0;
        for (ScanAssignment scan : scans) {
            for (int shard : scan.shards()) {
                rowCount += (double) layout.getShardRowCount(scan.tableId(), shard);
            }
        }
        return rowCount;
    }

    private int[][] divideShards(ShardAccess access, int[] workerByPartition) {
        int[][] shardsByTask = new int[workers.length][];
        BitSet shards = access.shards();
        if (access.table().getShardCount() == 1) {
            Arrays.fill(shardsByTask, shards.stream().toArray());
            return shardsByTask;
        }
        Arrays.fill(shardsByTask, new int[0]);
        for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
            if (workerByPartition[shard] != Partitioning.NO_WORKER) {
                int taskIndex = Arrays.binarySearch(workers, workerByPartition[shard]);
                shardsByTask[taskIndex] = Ints.concat(shardsByTask[taskIndex], new int[] {shard});
            }
        }
        return shardsByTask;
    }
}
