package gangway.planner.scheduling;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.Quantiles;
import com.google.common.primitives.Ints;
import gangway.columnar.KeyHash;
import gangway.plan.Partitioning;
import gangway.planner.cost.Costs;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * Chooses one worker for each partition among the partition's candidates. Ties are broken at random, so that repeated
 * queries use all replicas.
 */
final class ReplicaChooser {
    /** Smaller differences between the delays of workers also occur on an idle cluster. */
    private static final double MIN_DELAY_DIFFERENCE_NANOS = 10_000_000;

    /** The median delay from which tasks mostly wait for cores, and not for the network. */
    private static final double BUSY_DELAY_NANOS = 10_000_000;

    /** Below this work, the start, the operator state and the messages of a task are a large part of its cost. */
    private static final double SHORT_TASK_WORK = 8_000_000;

    private static final double SHORT_TASK_WORK_PER_STREAM_WORK = 10;

    /** On fewer workers, combining tasks has no measurable gain. */
    private static final int MIN_COMBINED_WORKER_COUNT = 8;

    private final int[][] candidatesByPartition;
    private final IntToDoubleFunction delayNanosByWorker;
    private final RandomGenerator random;
    private final int[] workerByPartition;
    private final int[] activePartitions;
    private final BitSet allCandidates = new BitSet();
    private final int rotation;

    /**
     * Creates a chooser for one use. A partition without candidates gets {@link Partitioning#NO_WORKER}.
     *
     * @param delayNanosByWorker how long a task currently waits on a worker, or NaN if that is unknown
     */
    ReplicaChooser(int[][] candidatesByPartition, IntToDoubleFunction delayNanosByWorker, RandomGenerator random) {
        this.delayNanosByWorker = delayNanosByWorker;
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
     * Spreads the partitions evenly, except where the workers' load makes another choice faster.
     *
     * @param isShuffled whether each task has a stream for each task of another stage
     */
    int[] chooseByLoad(double partitionWork, boolean isShuffled) {
        double taskWork = partitionWork * Math.ceilDiv(activePartitions.length, allCandidates.cardinality());
        double[] knownDelays = allCandidates.stream()
                .mapToDouble(delayNanosByWorker)
                .filter(Double::isFinite)
                .toArray();
        double medianNanos = knownDelays.length == 0 ? 0 : Quantiles.median().computeInPlace(knownDelays);
        double streamWork = isShuffled ? Costs.estimateStreams(allCandidates.cardinality()) : 0;
        double maxCombinedWork = medianNanos > BUSY_DELAY_NANOS
                ? SHORT_TASK_WORK + SHORT_TASK_WORK_PER_STREAM_WORK * streamWork
                : 2 * streamWork;
        if (taskWork < maxCombinedWork && allCandidates.cardinality() >= MIN_COMBINED_WORKER_COUNT) {
            combineShortTasks(medianNanos);
        } else {
            assignEvenly();
            for (int partition : activePartitions) {
                moveToLessLoadedWorker(partition, taskWork);
            }
        }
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

    /**
     * Gives each chosen worker all unassigned partitions that it holds, because fewer tasks save more on a busy cluster than parallel ones.
     * A worker is drawn with a weight that grows steeply with its number of those partitions over its delay.
     */
    private void combineShortTasks(double medianNanos) {
        int[] coverCounts = new int[allCandidates.length()];
        for (int partition : activePartitions) {
            for (int worker : candidatesByPartition[partition]) {
                coverCounts[worker]++;
            }
        }
        BitSet chosenWorkers = new BitSet();
        for (int index = 0; index < activePartitions.length; index++) {
            int partition = activePartitions[(index + rotation) % activePartitions.length];
            double totalWeight = 0;
            for (int worker : candidatesByPartition[partition]) {
                if (chosenWorkers.get(worker)) {
                    workerByPartition[partition] = worker;
                    break;
                }
                double delayNanos = delayNanosByWorker.applyAsDouble(worker);
                double ratio = coverCounts[worker]
                        / (MIN_DELAY_DIFFERENCE_NANOS + (Double.isNaN(delayNanos) ? medianNanos : delayNanos));
                double weight = ratio * ratio * ratio;
                totalWeight += weight;
                if (random.nextDouble(totalWeight) < weight) {
                    workerByPartition[partition] = worker;
                }
            }
            chosenWorkers.set(workerByPartition[partition]);
            for (int worker : candidatesByPartition[partition]) {
                coverCounts[worker]--;
            }
        }
    }

    /**
     * Moves the partition with a probability that grows with the time saved, which must exceed {@code taskWork}. All coordinators
     * see similar and outdated delays, so moving every such partition would only overload the other worker.
     */
    private void moveToLessLoadedWorker(int partition, double taskWork) {
        int bestWorker = workerByPartition[partition];
        double currentNanos = delayNanosByWorker.applyAsDouble(bestWorker);
        double bestNanos = currentNanos;
        for (int worker : candidatesByPartition[partition]) {
            double delayNanos = delayNanosByWorker.applyAsDouble(worker);
            if (delayNanos < bestNanos) {
                bestNanos = delayNanos;
                bestWorker = worker;
            }
        }
        double savedNanos = currentNanos - bestNanos - taskWork - MIN_DELAY_DIFFERENCE_NANOS;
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
        double delayNanos = delayNanosByWorker.applyAsDouble(worker);
        double fraction = Math.scalb(
                (double) (KeyHash.hashLong(((long) rotation << Integer.SIZE) | worker) >>> 1), 1 - Long.SIZE);
        return (1 + fraction) * (MIN_DELAY_DIFFERENCE_NANOS + (Double.isNaN(delayNanos) ? 0 : delayNanos));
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
