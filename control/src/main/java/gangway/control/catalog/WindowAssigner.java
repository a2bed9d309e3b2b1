package gangway.control.catalog;

import static gangway.control.catalog.InitialPlacement.REPLICA_COUNT;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Chooses a window of the {@link ReplicaRing} for each shard of one group that lacks diversity. Moving single replicas to the
 * least loaded workers would give each shard its own replica set, and queries could combine fewer scans. See journal/racks.md.
 */
final class WindowAssigner {
    private static final double MAX_SHARE_OUTSIDE_RING = 0.1;

    private record Window(List<Integer> workerIndexes, Set<Integer> workerSet, int diversity) {
        int countKeptReplicas(List<Integer> current) {
            return (int) current.stream().filter(workerSet::contains).count();
        }
    }

    private final Catalog catalog;
    private final List<Window> windows;
    private final ReplicaSets windowSets = new ReplicaSets();
    private final int[] windowCounts;
    private final int ringSize;
    private final int maxDiversity;

    /** Uses those of {@code ringWindows} whose workers all satisfy {@code isDestination}. */
    WindowAssigner(Catalog catalog, List<List<Integer>> ringWindows, IntPredicate isDestination) {
        this.catalog = catalog;
        ringSize = ringWindows.size();
        windowCounts = new int[catalog.workers().size()];
        ringWindows.forEach(window -> window.forEach(workerIndex -> windowCounts[workerIndex]++));
        ringWindows.forEach(windowSets::addSet);
        windows = ringWindows.stream()
                .filter(window -> window.stream().allMatch(isDestination::test))
                .map(window -> new Window(window, Set.copyOf(window), computeDiversity(window)))
                .toList();
        maxDiversity = windows.stream().mapToInt(Window::diversity).max().orElse(0);
    }

    ReplicaSets getWindowSets() {
        return windowSets;
    }

    /**
     * Returns a window for each shard that gains from one, while there is a window whose workers have less than their share.
     *
     * @param maxShardCount the most shards that a worker may get, including those that have yet to leave it
     */
    Map<Integer, List<Integer>> assignWindows(List<List<Integer>> workersByShard, int maxShardCount) {
        if (windows.isEmpty()) {
            return Map.of();
        }
        Matching matching = new Matching(workersByShard, maxShardCount);
        for (int shard = 0; shard < workersByShard.size(); shard++) {
            matching.assignWindow(shard, /* minKeptCount= */ REPLICA_COUNT - 1);
        }
        // A shard in a single rack needs several copies anyway. For others, they pay off only if the result is nearly
        // the ring.
        long outsideCount = workersByShard.stream()
                .filter(current -> computeDiversity(current) >= maxDiversity && !windowSets.containsSet(current))
                .count();
        boolean reachesRing = outsideCount <= MAX_SHARE_OUTSIDE_RING * workersByShard.size();
        for (int shard = 0; shard < workersByShard.size(); shard++) {
            if (reachesRing || FailureDomains.countRacks(listWorkers(workersByShard.get(shard)), REPLICA_COUNT) == 1) {
                matching.assignWindow(shard, /* minKeptCount= */ 0);
            }
        }
        return matching.windowsByShard;
    }

    private int computeDiversity(List<Integer> workerIndexes) {
        return FailureDomains.computeDiversity(listWorkers(workerIndexes));
    }

    private List<Worker> listWorkers(List<Integer> workerIndexes) {
        return Lists.transform(workerIndexes, catalog::getWorker);
    }

    /** A greedy matching of one group's shards with windows. */
    private final class Matching {
        final Map<Integer, List<Integer>> windowsByShard = new TreeMap<>();
        private final List<List<Integer>> workersByShard;
        private final int maxShardCount;
        private final int[] totalCounts = new int[windowCounts.length];

        // These count the shards that stay, and those that have got a window.
        private final int[] finalCounts = new int[windowCounts.length];
        private final Multiset<Set<Integer>> finalSets = HashMultiset.create();

        Matching(List<List<Integer>> workersByShard, int maxShardCount) {
            this.workersByShard = workersByShard;
            this.maxShardCount = maxShardCount;
            for (List<Integer> current : workersByShard) {
                current.forEach(workerIndex -> totalCounts[workerIndex]++);
                if (computeDiversity(current) >= maxDiversity) {
                    addFinalSet(current);
                }
            }
        }

        void assignWindow(int shard, int minKeptCount) {
            List<Integer> current = workersByShard.get(shard);
            int diversity = computeDiversity(current);
            if (diversity >= maxDiversity || windowsByShard.containsKey(shard)) {
                return;
            }
            windows.stream()
                    .filter(window -> window.diversity() > diversity
                            && window.countKeptReplicas(current) >= minKeptCount
                            && hasRoom(window))
                    .min(Comparator.<Window>comparingInt(window -> -window.diversity())
                            .thenComparingInt(window -> finalSets.count(window.workerSet()))
                            .thenComparingInt(window -> -window.countKeptReplicas(current)))
                    .ifPresent(window -> {
                        windowsByShard.put(shard, window.workerIndexes());
                        current.forEach(workerIndex -> totalCounts[workerIndex]--);
                        window.workerIndexes().forEach(workerIndex -> totalCounts[workerIndex]++);
                        addFinalSet(window.workerIndexes());
                    });
        }

        private boolean hasRoom(Window window) {
            long shardCount = workersByShard.size();
            return finalSets.count(window.workerSet()) < Math.ceilDiv(shardCount, ringSize)
                    && window.workerIndexes().stream()
                            .allMatch(index -> totalCounts[index] < maxShardCount
                                    && finalCounts[index] < Math.ceilDiv(shardCount * windowCounts[index], ringSize));
        }

        private void addFinalSet(List<Integer> workerIndexes) {
            workerIndexes.forEach(workerIndex -> finalCounts[workerIndex]++);
            finalSets.add(Set.copyOf(workerIndexes));
        }
    }
}
