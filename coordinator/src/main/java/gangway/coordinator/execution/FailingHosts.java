package gangway.coordinator.execution;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Arrays;
import java.util.Collection;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * The hosts that took part in several failures of one query. A host that has lost only some of its links still answers
 * probes, and each of its workers could otherwise fail one attempt. Not thread-safe.
 */
final class FailingHosts {
    private static final int MIN_FAILURE_COUNT = 2;

    /** If plans avoided a larger part of the cluster, many shards would have no replica outside it. */
    private static final double MAX_AVOIDED_FRACTION = 0.25;

    private final Multiset<String> failureCounts = HashMultiset.create();

    void recordFailure(Collection<Integer> workerIndexes, IntFunction<String> hostByWorker) {
        workerIndexes.stream().map(hostByWorker::apply).distinct().forEach(failureCounts::add);
    }

    Set<Integer> findAvoidedWorkers(int[] liveWorkers, IntFunction<String> hostByWorker) {
        if (failureCounts.isEmpty()) {
            return Set.of();
        }
        Set<Integer> workers = Arrays.stream(liveWorkers)
                .filter(worker -> failureCounts.count(hostByWorker.apply(worker)) >= MIN_FAILURE_COUNT)
                .boxed()
                .collect(Collectors.toSet());
        return workers.size() <= MAX_AVOIDED_FRACTION * liveWorkers.length ? workers : Set.of();
    }
}
