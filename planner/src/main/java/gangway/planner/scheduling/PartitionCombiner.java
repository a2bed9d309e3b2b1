package gangway.planner.scheduling;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import gangway.plan.Partitioning;
import gangway.planner.cost.Costs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Gives several partitions to each of few workers, which saves the overhead of the other tasks. Work has a price on each
 * worker, which is its load. A greedy search minimizes the total price of the partitions and their tasks.
 */
final class PartitionCombiner {
    private final int[][] candidatesByPartition;
    private final double[] workByPartition;
    private final double taskOverhead;
    private final ListMultimap<Integer, Integer> partitionsByWorker = ArrayListMultimap.create();
    private final double[] priceByWorker;
    private final double[] workByWorker;
    private final int[] workerByPartition;

    /** What each partition is expected to cost if it is left for a later task. */
    private final double[] deferredCosts;

    /** {@code excessCost} is the cost of the first partition and of a new task, minus the savings on the other partitions. */
    private record Offer(int worker, List<Integer> partitions, double excessCost) {}

    PartitionCombiner(int[][] candidatesByPartition, double[] workByPartition, double taskOverhead, WorkerLoads loads) {
        this.candidatesByPartition = candidatesByPartition;
        this.workByPartition = workByPartition;
        this.taskOverhead = taskOverhead;
        int workerBound = 0;
        for (int partition = 0; partition < candidatesByPartition.length; partition++) {
            for (int worker : candidatesByPartition[partition]) {
                partitionsByWorker.put(worker, partition);
                workerBound = Math.max(workerBound, worker + 1);
            }
        }
        priceByWorker = new double[workerBound];
        workByWorker = new double[workerBound];
        partitionsByWorker.keySet().forEach(worker -> priceByWorker[worker] = loads.drawLoad(worker));
        deferredCosts = new double[candidatesByPartition.length];
        Arrays.setAll(deferredCosts, this::estimateDeferredCost);
        workerByPartition = new int[candidatesByPartition.length];
        Arrays.fill(workerByPartition, Partitioning.NO_WORKER);
    }

    /** Returns the worker of each partition. Consecutive partitions share replicas, so the search visits them in order. */
    int[] assignPartitions(int firstPartition) {
        for (int index = 0; index < workerByPartition.length; index++) {
            int partition = (firstPartition + index) % workerByPartition.length;
            if (workerByPartition[partition] == Partitioning.NO_WORKER && candidatesByPartition[partition].length > 0) {
                Offer offer = findBestOffer(partition);
                for (int accepted : offer.partitions()) {
                    workerByPartition[accepted] = offer.worker();
                    workByWorker[offer.worker()] += workByPartition[accepted];
                }
            }
        }
        return workerByPartition;
    }

    private double estimateDeferredCost(int partition) {
        double minCost = Double.POSITIVE_INFINITY;
        for (int worker : candidatesByPartition[partition]) {
            minCost = Math.min(minCost, priceByWorker[worker] * (workByPartition[partition] + taskOverhead / 2));
        }
        return minCost;
    }

    private Offer findBestOffer(int partition) {
        Offer best = createOffer(candidatesByPartition[partition][0], partition);
        for (int index = 1; index < candidatesByPartition[partition].length; index++) {
            Offer offer = createOffer(candidatesByPartition[partition][index], partition);
            if (offer.excessCost() < best.excessCost()) {
                best = offer;
            }
        }
        return best;
    }

    /** Returns {@code partition}, and each other unassigned one that is cheaper on {@code worker} than if it were deferred. */
    private Offer createOffer(int worker, int partition) {
        List<Integer> partitions = new ArrayList<>(List.of(partition));
        double price = priceByWorker[worker];
        double work = workByWorker[worker] + workByPartition[partition];
        double excessCost = price * (workByPartition[partition] + estimateAddedOverhead(worker, work));
        for (int other : partitionsByWorker.get(worker)) {
            double saving = deferredCosts[other] - price * workByPartition[other];
            if (other != partition
                    && workerByPartition[other] == Partitioning.NO_WORKER
                    && saving > 0
                    && work + workByPartition[other] <= Costs.MAX_COMBINED_WORK) {
                partitions.add(other);
                work += workByPartition[other];
                excessCost -= saving;
            }
        }
        return new Offer(worker, partitions, excessCost);
    }

    /** A task that grows beyond {@link Costs#MAX_COMBINED_WORK} delays the whole query, so its {@code totalWork} counts again. */
    private double estimateAddedOverhead(int worker, double totalWork) {
        if (workByWorker[worker] == 0) {
            return taskOverhead;
        }
        return totalWork > Costs.MAX_COMBINED_WORK ? totalWork : 0;
    }
}
