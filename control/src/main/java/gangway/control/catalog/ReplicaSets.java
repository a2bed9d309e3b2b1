package gangway.control.catalog;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.Set;

/** An index of replica sets that finds the workers which complete a pair to one of them. */
final class ReplicaSets {
    private final SetMultimap<Set<Integer>, Integer> thirdWorkersByPair = LinkedHashMultimap.create();

    void addSet(List<Integer> workerIndexes) {
        int size = workerIndexes.size();
        for (int index = 0; index < size && size == InitialPlacement.REPLICA_COUNT; index++) {
            thirdWorkersByPair.put(
                    Set.of(workerIndexes.get((index + 1) % size), workerIndexes.get((index + 2) % size)),
                    workerIndexes.get(index));
        }
    }

    boolean containsSet(List<Integer> workerIndexes) {
        return findThirdWorkers(workerIndexes.subList(1, workerIndexes.size())).contains(workerIndexes.getFirst());
    }

    Set<Integer> findThirdWorkers(List<Integer> pair) {
        return thirdWorkersByPair.get(Set.copyOf(pair));
    }
}
