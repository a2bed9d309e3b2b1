package gangway.control.catalog;

import static gangway.control.catalog.InitialPlacement.REPLICA_COUNT;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A cyclic order of workers that alternates between racks, and between the hosts of each rack. Each position has one
 * <i>window</i>: the nearest workers from there on that share no rack. Shards are placed on windows, so N workers have about
 * N replica sets, and three simultaneous losses rarely take all replicas of a shard. See journal/racks.md.
 */
final class ReplicaRing {
    /**
     * For the sake of a further rack, a worker holds at most this many times the mean number of shards. The first worker of
     * a new rack would otherwise get a copy of all data.
     */
    static final int MAX_LOAD_FACTOR = 3;

    private final List<Worker> workers;
    private final int hostCount;

    ReplicaRing(List<Worker> members) {
        List<Worker> rackOrder = new ArrayList<>();
        members.stream()
                .collect(Collectors.groupingBy(FailureDomains::getRack))
                .values()
                .forEach(rackWorkers -> rackOrder.addAll(interleaveDomains(rackWorkers, FailureDomains::getHost)));
        workers = interleaveDomains(rackOrder, FailureDomains::getRack);
        hostCount = FailureDomains.countHosts(members, REPLICA_COUNT);
    }

    int getSize() {
        return workers.size();
    }

    List<List<Integer>> listWindows() {
        return IntStream.range(0, workers.size()).mapToObj(this::getWindow).toList();
    }

    /** Returns the indexes of the workers of the window at {@code position}, which may exceed the size. */
    List<Integer> getWindow(int position) {
        List<Worker> selected = new ArrayList<>();
        while (selected.size() < Math.min(REPLICA_COUNT, workers.size())) {
            selected.add(findNextReplica(selected, position));
        }
        return List.copyOf(Lists.transform(selected, Worker::index));
    }

    /** Returns the nearest of the workers that add the most domains to {@code selected}. */
    private Worker findNextReplica(List<Worker> selected, int position) {
        boolean hasFurtherHost = FailureDomains.countHosts(selected, REPLICA_COUNT) < hostCount;
        Worker bestWorker = null;
        int bestGain = -1;
        for (int distance = 0; distance < workers.size(); distance++) {
            // A worker at a greater distance would be in too many windows.
            boolean countsRack = distance < MAX_LOAD_FACTOR * REPLICA_COUNT;
            if (bestGain >= (countsRack ? 1 : 0) + (hasFurtherHost ? 1 : 0)) {
                break;
            }
            Worker worker = workers.get((position + distance) % workers.size());
            int gain = FailureDomains.countNewDomains(selected, worker, countsRack);
            if (gain > bestGain && !selected.contains(worker)) {
                bestGain = gain;
                bestWorker = worker;
            }
        }
        return requireNonNull(bestWorker);
    }

    /** Spaces the workers of each domain evenly, and keeps their order. */
    private static List<Worker> interleaveDomains(List<Worker> workers, Function<Worker, String> getDomain) {
        Map<Integer, Double> positions = new HashMap<>();
        for (List<Worker> domainWorkers :
                workers.stream().collect(Collectors.groupingBy(getDomain)).values()) {
            for (int rank = 0; rank < domainWorkers.size(); rank++) {
                positions.put(domainWorkers.get(rank).index(), (rank + 0.5) / domainWorkers.size());
            }
        }
        return workers.stream()
                .sorted(Comparator.<Worker>comparingDouble(worker -> requireNonNull(positions.get(worker.index())))
                        .thenComparing(getDomain))
                .toList();
    }
}
