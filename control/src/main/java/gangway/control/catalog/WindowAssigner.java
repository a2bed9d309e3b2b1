package gangway.control.catalog;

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
    private record Window(List<Integer> workerIndexes, Set<Integer> workerSet, int diversity) {}

    private final Catalog catalog;
    private final List<Window> windows;
    private final int[] windowCounts;
    private final int ringSize;
    private final int maxDiversity;

    /** Uses those of {@code ringWindows} whose workers all satisfy {@code isDestination}. */
    WindowAssigner(Catalog catalog, List<List<Integer>> ringWindows, IntPredicate isDestination) {
        this.catalog = catalog;
        ringSize = ringWindows.size();
        windowCounts = new int[catalog.workers().size()];
        ringWindows.forEach(window -> window.forEach(workerIndex -> windowCounts[workerIndex]++));
        windows = ringWindows.stream()
                .filter(window -> window.stream().allMatch(isDestination::test))
                .map(window -> new Window(window, Set.copyOf(window), computeDiversity(window)))
                .toList();
        maxDiversity = windows.stream().mapToInt(Window::diversity).max().orElse(0);
    }

    /**
     * Returns a window for each shard that gains from one, while there is a window whose workers have less than their share.
     *
     * @param maxShardCount the most shards that a worker may get, including those that have yet to leave it
     */
    Map<Integer, List<Integer>> assignWindows(List<List<Integer>> workersByShard, int maxShardCount) {
        int[] diversities =
                workersByShard.stream().mapToInt(this::computeDiversity).toArray();
        int[] totalCounts = new int[windowCounts.length];
        // The shards that stay, and those that have got a window.
        int[] finalCounts = new int[windowCounts.length];
        Multiset<Set<Integer>> finalSets = HashMultiset.create();
        for (int shard = 0; shard < diversities.length; shard++) {
            List<Integer> current = workersByShard.get(shard);
            current.forEach(workerIndex -> totalCounts[workerIndex]++);
            if (diversities[shard] >= maxDiversity) {
                current.forEach(workerIndex -> finalCounts[workerIndex]++);
                finalSets.add(Set.copyOf(current));
            }
        }
        IntPredicate hasRoom = workerIndex -> totalCounts[workerIndex] < maxShardCount
                && (long) finalCounts[workerIndex] * ringSize < (long) diversities.length * windowCounts[workerIndex];
        Map<Integer, List<Integer>> windowsByShard = new TreeMap<>();
        for (int shard = 0; shard < diversities.length; shard++) {
            List<Integer> current = workersByShard.get(shard);
            int diversity = diversities[shard];
            Window best = diversity >= maxDiversity
                    ? null
                    : windows.stream()
                            .filter(window -> window.diversity() > diversity
                                    && window.workerIndexes().stream().allMatch(hasRoom::test))
                            .min(Comparator.<Window>comparingInt(window -> -window.diversity())
                                    .thenComparingInt(window -> finalSets.count(window.workerSet()))
                                    .thenComparingLong(window -> -current.stream()
                                            .filter(window.workerSet()::contains)
                                            .count()))
                            .orElse(null);
            if (best != null) {
                windowsByShard.put(shard, best.workerIndexes());
                finalSets.add(best.workerSet());
                current.forEach(workerIndex -> totalCounts[workerIndex]--);
                for (int workerIndex : best.workerIndexes()) {
                    totalCounts[workerIndex]++;
                    finalCounts[workerIndex]++;
                }
            }
        }
        return windowsByShard;
    }

    private int computeDiversity(List<Integer> workerIndexes) {
        return FailureDomains.computeDiversity(Lists.transform(workerIndexes, catalog::getWorker));
    }
}
