package gangway.control.catalog;

import static gangway.control.catalog.InitialPlacement.REPLICA_COUNT;

import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The workers that may get shards of one group in one round of the {@link RepairPlanner}, and their loads. */
final class ReplicaDestinations {
    /** The throttle: a worker gets no further shard while it has this many replicas to copy. */
    private static final int MAX_RECOVERING_REPLICAS_PER_WORKER = 8;

    /** Why a replica needs a destination. */
    enum Purpose {
        /** The move waits if the best worker is throttled. */
        BALANCE,
        /** A worker with more shards may replace a throttled one. */
        REPAIR,
        /** Like a repair, but even a worker above {@link #getMaxShardCount} is chosen for its rack. */
        UNBLOCK_WRITES
    }

    private final Catalog catalog;
    private final int[] recoveringCounts;
    private final ReplicaSets usedSets;
    private final int[] shardCounts;
    /** Those with the fewest shards first. */
    private final NavigableSet<Integer> workerIndexes;

    private final int rackCount;
    private final int hostCount;
    private final int maxShardCount;

    /** {@code recoveringCounts} and {@code usedSets} are shared by the groups of a round. */
    ReplicaDestinations(
            Catalog catalog, List<Worker> workers, int[] recoveringCounts, ReplicaSets usedSets, PlacementGroup group) {
        this.catalog = catalog;
        this.recoveringCounts = recoveringCounts;
        this.usedSets = usedSets;
        int[] counts = new int[catalog.workers().size()];
        group.shards().forEach(shard -> shard.getTargetWorkers().forEach(workerIndex -> counts[workerIndex]++));
        shardCounts = counts;
        long rotation = group.id();
        workerIndexes = new TreeSet<>(Comparator.<Integer>comparingInt(index -> counts[index])
                .thenComparingLong(index -> Math.floorMod(index + rotation, counts.length)));
        workerIndexes.addAll(Lists.transform(workers, Worker::index));
        rackCount = FailureDomains.countRacks(workers, Integer.MAX_VALUE);
        hostCount = FailureDomains.countHosts(workers, Integer.MAX_VALUE);
        maxShardCount = Math.ceilDiv(
                ReplicaRing.MAX_LOAD_FACTOR * REPLICA_COUNT * group.shards().size(), Math.max(1, workers.size()));
    }

    boolean containsWorker(int workerIndex) {
        return workerIndexes.contains(workerIndex);
    }

    boolean isThrottled(int workerIndex) {
        return recoveringCounts[workerIndex] >= MAX_RECOVERING_REPLICAS_PER_WORKER;
    }

    int getShardCount(int workerIndex) {
        return shardCounts[workerIndex];
    }

    /** Returns the shard count from which a worker is no longer preferred for its rack. */
    int getMaxShardCount() {
        return maxShardCount;
    }

    /**
     * Returns the least loaded of the workers that add the most racks and hosts to {@code peers}; null if there is none or it
     * is throttled. Among equals, it prefers one that forms a replica set which is already in use.
     */
    @Nullable
    Integer findDestination(List<Integer> peers, List<Integer> excluded, Purpose purpose) {
        List<Worker> peerWorkers = List.copyOf(Lists.transform(peers, catalog::getWorker));
        List<Worker> availablePeers = peerWorkers.stream()
                .filter(worker -> containsWorker(worker.index()))
                .toList();
        int maxGain = (FailureDomains.countRacks(availablePeers, rackCount) < rackCount ? 1 : 0)
                + (FailureDomains.countHosts(availablePeers, hostCount) < hostCount ? 1 : 0);
        Integer best = null;
        int bestGain = -1;
        for (int candidate : workerIndexes) {
            int gain = excluded.contains(candidate) ? -1 : computeGain(peerWorkers, candidate, purpose);
            if (gain > bestGain || (gain == bestGain && best != null && isSkipped(best, purpose))) {
                best = candidate;
                bestGain = gain;
            }
            if (best != null && bestGain >= maxGain && !isSkipped(best, purpose)) {
                break;
            }
        }
        if (best == null || isThrottled(best)) {
            return null;
        }
        for (int candidate : usedSets.findThirdWorkers(peers)) {
            if (containsWorker(candidate)
                    && !excluded.contains(candidate)
                    && !isThrottled(candidate)
                    && shardCounts[candidate] == shardCounts[best]
                    && computeGain(peerWorkers, candidate, purpose) == bestGain) {
                return candidate;
            }
        }
        return best;
    }

    /** Adds {@code workerIndex} to {@code assigned}, and counts the new replica. */
    void addWorker(List<Integer> assigned, Integer workerIndex) {
        assigned.add(workerIndex);
        usedSets.addSet(assigned);
        recoveringCounts[workerIndex]++;
        changeShardCount(workerIndex, 1);
    }

    void removeWorker(List<Integer> assigned, Integer workerIndex) {
        assigned.remove(/* element */ workerIndex);
        changeShardCount(workerIndex, -1);
    }

    private boolean isSkipped(int workerIndex, Purpose purpose) {
        return purpose != Purpose.BALANCE && isThrottled(workerIndex);
    }

    private int computeGain(List<Worker> peers, int candidate, Purpose purpose) {
        return FailureDomains.countNewDomains(
                peers,
                catalog.getWorker(candidate),
                /* countsRack= */ purpose == Purpose.UNBLOCK_WRITES || shardCounts[candidate] < maxShardCount);
    }

    private void changeShardCount(int workerIndex, int difference) {
        boolean isDestination = workerIndexes.remove(workerIndex);
        shardCounts[workerIndex] += difference;
        if (isDestination) {
            workerIndexes.add(workerIndex);
        }
    }
}
