package gangway.planner.scheduling;

import gangway.plan.Partitioning;
import gangway.plan.catalog.DataLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToDoubleFunction;

/**
 * Evens out the work of consecutive plans after the loss of a worker, whose shards would otherwise stay with its neighbors. It
 * moves a wide stage's partitions to the replicas that earlier plans have used least. See journal/machine-loss.md.
 */
final class WorkLeveler {
    /** A move that adds a task must correct a difference of this fraction of the earlier work. */
    private static final double MIN_DIFFERENCE_FOR_NEW_TASK = 0.08;

    /** A stage is wide if it has a partition for one in this many workers. */
    private static final int WORKERS_PER_PARTITION = 12;

    private static final int MIN_PARTITION_COUNT = 4;

    /** Plans use a slow worker least, so a partition never moves to a worker whose delay exceeds its own by this factor. */
    private static final double MAX_DELAY_RATIO = 1.5;

    private final DataLayout layout;
    private final IntToDoubleFunction plannedNanosByWorker;

    /** {@code plannedNanosByWorker} is the CPU time per core of the earlier plans, or NaN for all workers if none is missing. */
    WorkLeveler(DataLayout layout, IntToDoubleFunction plannedNanosByWorker) {
        this.layout = layout;
        this.plannedNanosByWorker = plannedNanosByWorker;
    }

    boolean isActive() {
        return !Double.isNaN(plannedNanosByWorker.applyAsDouble(0));
    }

    /** Changes {@code workerByPartition}. No task becomes longer than the stage's longest, so that the query does not either. */
    void movePartitions(
            int[] workerByPartition,
            int[][] candidatesByPartition,
            double[] workByPartition,
            BitSet usedWorkers,
            WorkerLoads loads) {
        int[] liveWorkers = layout.getLiveWorkers();
        double[] workByWorker = new double[liveWorkers[liveWorkers.length - 1] + 1];
        int partitionCount = 0;
        for (int partition = 0; partition < workerByPartition.length; partition++) {
            if (workerByPartition[partition] != Partitioning.NO_WORKER) {
                workByWorker[workerByPartition[partition]] += workByPartition[partition];
                partitionCount++;
            }
        }
        if (partitionCount < Math.max(MIN_PARTITION_COUNT, liveWorkers.length / WORKERS_PER_PARTITION)) {
            return;
        }
        double maxTaskWork = Arrays.stream(workByWorker).max().orElseThrow();
        for (int partition = 0; partition < workerByPartition.length; partition++) {
            int source = workerByPartition[partition];
            if (source == Partitioning.NO_WORKER) {
                continue;
            }
            double work = workByPartition[partition];
            workByWorker[source] -= work;
            double bestNanos = sumNanos(source, workByWorker[source] + work);
            for (int worker : candidatesByPartition[partition]) {
                double nanos = sumNanos(worker, workByWorker[worker] + work);
                if (workByWorker[worker] == 0 && !usedWorkers.get(worker)) {
                    nanos += MIN_DIFFERENCE_FOR_NEW_TASK * nanos + work / Math.max(1, layout.getCoreCount(worker));
                }
                if (nanos < bestNanos
                        && workByWorker[worker] + work <= maxTaskWork
                        && loads.getLoad(worker) <= MAX_DELAY_RATIO * loads.getLoad(source)) {
                    bestNanos = nanos;
                    workerByPartition[partition] = worker;
                }
            }
            workByWorker[workerByPartition[partition]] += work;
        }
    }

    private double sumNanos(int worker, double stageWork) {
        return plannedNanosByWorker.applyAsDouble(worker) + stageWork / Math.max(1, layout.getCoreCount(worker));
    }
}
