package gangway.planner.scheduling;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.Quantiles;
import com.google.common.primitives.Ints;
import gangway.plan.Partitioning;
import gangway.planner.cost.Costs;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Chooses one worker for each partition among the partition's candidates. Ties are broken at random, so that repeated
 * queries use all replicas.
 */
final class ReplicaChooser {
    private static final double MIN_SAVED_WORK = 1_000_000;

    private final int[][] candidatesByPartition;
    private final WorkerLoads loads;
    private final RandomGenerator random;
    private final int[] workerByPartition;
    private final int[] activePartitions;
    private final BitSet allCandidates = new BitSet();
    private final int rotation;

    /** Creates a chooser for one use. A partition without candidates gets {@link Partitioning#NO_WORKER}. */
    ReplicaChooser(int[][] candidatesByPartition, WorkerLoads loads, RandomGenerator random) {
        this.loads = loads;
        this.candidatesByPartition = candidatesByPartition;
        this.random = random;
        workerByPartition = new int[candidatesByPartition.length];
        Arrays.fill(workerByPartition, Partitioning.NO_WORKER);
        BitSet partitions = new BitSet();
        for (int partition = 0; partition < candidatesByPartition.length; partition++) {
            for (int worker : candidatesByPartition[partition]) {
                partitions.set(partition);
                allCandidates.set(worker);
            }
        }
        activePartitions = partitions.stream().toArray();
        rotation = random.nextInt(1 << 20);
    }

    /** Uses few workers besides {@code usedWorkers}, by a greedy set cover. */
    int[] chooseFewestWorkers(BitSet usedWorkers) {
        int[] coverCounts = new int[allCandidates.length()];
        for (int worker = findBestCover(usedWorkers, coverCounts);
                worker != Partitioning.NO_WORKER;
                worker = findBestCover(usedWorkers, coverCounts)) {
            for (int partition : activePartitions) {
                if (workerByPartition[partition] == Partitioning.NO_WORKER
                        && Ints.contains(candidatesByPartition[partition], worker)) {
                    workerByPartition[partition] = worker;
                }
            }
        }
        return workerByPartition;
    }

    /**
     * Spreads the partitions evenly, except where fewer tasks or the workers' load make another choice faster.
     *
     * @param isShuffled whether each task has a stream for each task of another stage
     * @param isWrite whether the tasks also wait for disks and replicas, which their work omits
     */
    int[] chooseByLoad(double[] workByPartition, boolean isShuffled, boolean isWrite) {
        int candidateCount = allCandidates.cardinality();
        double taskWork = Quantiles.median()
                        .computeInPlace(Arrays.stream(activePartitions)
                                .mapToDouble(partition -> workByPartition[partition])
                                .toArray())
                * Math.ceilDiv(activePartitions.length, candidateCount);
        int taskCount = Math.min(candidateCount, activePartitions.length);
        int streamCount = isShuffled ? taskCount : 1;
        if (Costs.shouldCombineTasks(taskWork, isWrite ? 1 : taskCount, streamCount, loads.getBacklogNanos())) {
            double taskOverhead = Costs.estimateTaskOverhead(taskWork, streamCount);
            return new PartitionCombiner(candidatesByPartition, workByPartition, taskOverhead, loads)
                    .assignPartitions(rotation);
        }
        assignEvenly();
        balanceWork(workByPartition);
        for (int partition : activePartitions) {
            moveToLessLoadedWorker(partition, taskWork);
        }
        return workerByPartition;
    }

    /** Gives each worker as few partitions as possible, whatever its load. */
    int[] chooseEvenly() {
        assignEvenly();
        return workerByPartition;
    }

    /** Minimizes the greatest number of partitions on one worker, by augmenting paths. */
    private void assignEvenly() {
        ListMultimap<Integer, Integer> partitionsByWorker = ArrayListMultimap.create();
        int maxLoad = Math.ceilDiv(activePartitions.length, allCandidates.cardinality());
        for (int partition : activePartitions) {
            while (!assignPartition(partition, maxLoad, partitionsByWorker, new BitSet())) {
                maxLoad++;
            }
        }
    }

    /** Moves partitions from workers with large ones, wherever that shortens the longer of the two tasks. */
    private void balanceWork(double[] workByPartition) {
        double[] workByWorker = new double[allCandidates.length()];
        for (int partition : activePartitions) {
            workByWorker[workerByPartition[partition]] += workByPartition[partition];
        }
        for (int partition : activePartitions) {
            double work = workByPartition[partition];
            workByWorker[workerByPartition[partition]] -= work;
            for (int worker : candidatesByPartition[partition]) {
                if (workByWorker[worker] + MIN_SAVED_WORK < workByWorker[workerByPartition[partition]]) {
                    workerByPartition[partition] = worker;
                }
            }
            workByWorker[workerByPartition[partition]] += work;
        }
    }

    /**
     * Moves the partition with a probability that grows with the time saved, which must exceed {@code taskWork}. All coordinators
     * see similar and outdated delays, so moving every such partition would only overload the other worker.
     */
    private void moveToLessLoadedWorker(int partition, double taskWork) {
        int bestWorker = workerByPartition[partition];
        double currentNanos = loads.getDelayNanos(bestWorker);
        double bestNanos = currentNanos;
        for (int worker : candidatesByPartition[partition]) {
            double delayNanos = loads.getDelayNanos(worker);
            if (delayNanos < bestNanos) {
                bestNanos = delayNanos;
                bestWorker = worker;
            }
        }
        double savedNanos = currentNanos - bestNanos - taskWork - WorkerLoads.IDLE_DELAY_NANOS;
        if (savedNanos > random.nextDouble() * (currentNanos + bestNanos)) {
            workerByPartition[partition] = bestWorker;
        }
    }

    /** Returns the worker that can take the most unassigned partitions; any used worker ranks above an unused one. */
    private int findBestCover(BitSet usedWorkers, int[] coverCounts) {
        Arrays.fill(coverCounts, 0);
        int bestWorker = Partitioning.NO_WORKER;
        int bestScore = 0;
        for (int partition : activePartitions) {
            if (workerByPartition[partition] != Partitioning.NO_WORKER) {
                continue;
            }
            for (int worker : candidatesByPartition[partition]) {
                int score = ++coverCounts[worker] + (usedWorkers.get(worker) ? activePartitions.length : 0);
                if (score > bestScore || (score == bestScore && drawDelay(worker) < drawDelay(bestWorker))) {
                    bestScore = score;
                    bestWorker = worker;
                }
            }
        }
        return bestWorker;
    }

    /** Returns the worker's delay times a random factor, which is fixed for this chooser and hides small differences. */
    private double drawDelay(int worker) {
        double delayNanos = loads.getDelayNanos(worker);
        return (1 + loads.drawFraction(worker))
                * (WorkerLoads.IDLE_DELAY_NANOS + (Double.isNaN(delayNanos) ? 0 : delayNanos));
    }

    /** Assigns {@code partition} to a worker below {@code maxLoad}, moving other partitions if that makes room. */
    private boolean assignPartition(
            int partition, int maxLoad, ListMultimap<Integer, Integer> partitionsByWorker, BitSet visitedWorkers) {
        int[] candidates = candidatesByPartition[partition];
        int bestWorker = Partitioning.NO_WORKER;
        int bestLoad = maxLoad;
        for (int index = 0; index < candidates.length; index++) {
            int worker = candidates[(index + rotation) % candidates.length];
            int load = partitionsByWorker.get(worker).size();
            if (load < bestLoad) {
                bestLoad = load;
                bestWorker = worker;
            }
        }
        if (bestWorker != Partitioning.NO_WORKER) {
            partitionsByWorker.put(bestWorker, partition);
            workerByPartition[partition] = bestWorker;
            return true;
        }
        for (int worker : candidates) {
            if (visitedWorkers.get(worker)) {
                continue;
            }
            visitedWorkers.set(worker);
            List<Integer> assignedPartitions = partitionsByWorker.get(worker);
            for (int index = 0; index < assignedPartitions.size(); index++) {
                if (assignPartition(assignedPartitions.get(index), maxLoad, partitionsByWorker, visitedWorkers)) {
                    assignedPartitions.set(index, partition);
                    workerByPartition[partition] = worker;
                    return true;
                }
            }
        }
        return false;
    }
}
