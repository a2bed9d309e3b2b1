package gangway.control.health;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import gangway.control.catalog.Worker;
import gangway.control.protocol.ClusterHealth;
import gangway.control.protocol.ManagerMessage.HealthReport;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Derives the {@link ClusterHealth} from the nodes' reports. A broken link has two ends, so it looks for few nodes that
 * explain all broken links: a greedy vertex cover. Not thread-safe.
 */
public final class HealthAggregator {
    /** For how long evidence counts after its latest report. */
    static final long RETENTION_MILLIS = 3_000;

    /** A single broken link may be congestion, so it counts only when it has lasted this long. */
    static final long PERSISTENCE_MILLIS = 4_000;

    private static final int MIN_EVIDENCE_WEIGHT = 2;

    /** If more than one worker in this many seems affected, the cause is general, and many shards have no other replica. */
    private static final int WORKERS_PER_AVOIDED_WORKER = 8;

    private enum Symptom {
        UNREACHABLE,
        SLOW,
        STOPPING
    }

    /** {@code reporter} is a worker index, or a negative number that stands for one coordinator. */
    private record Evidence(Symptom symptom, int reporter, int workerIndex) {}

    private record Period(long firstMillis, long lastMillis) {}

    private final Map<Evidence, Period> periodsByEvidence = new HashMap<>();
    private final Map<String, Integer> reportersByAddress = new HashMap<>();

    /** Reports about a worker that has just returned are based on probes from before. */
    private final Map<Integer, Long> deadAtMillisByWorker = new HashMap<>();

    public void addReport(String sender, HealthReport report, List<Worker> workers, long nowMillis) {
        int reporter = report.workerIndex() != HealthReport.COORDINATOR
                ? report.workerIndex()
                : reportersByAddress.computeIfAbsent(sender, _ -> -1 - reportersByAddress.size());
        report.selectUnreachableWorkers(workers)
                .forEach(workerIndex ->
                        addEvidence(new Evidence(Symptom.UNREACHABLE, reporter, workerIndex), nowMillis));
        report.slowWorkers()
                .forEach(workerIndex -> addEvidence(new Evidence(Symptom.SLOW, reporter, workerIndex), nowMillis));
        if (report.isStopping()) {
            addEvidence(new Evidence(Symptom.STOPPING, reporter, reporter), nowMillis);
        }
    }

    public ClusterHealth computeHealth(List<Worker> workers, long nowMillis) {
        workers.stream()
                .filter(worker -> !worker.isAlive())
                .forEach(worker -> deadAtMillisByWorker.put(worker.index(), nowMillis));
        deadAtMillisByWorker.values().removeIf(deadAtMillis -> nowMillis - deadAtMillis > RETENTION_MILLIS);
        IntPredicate isDead = index -> index >= workers.size() || deadAtMillisByWorker.containsKey(index);
        periodsByEvidence.values().removeIf(period -> nowMillis - period.lastMillis() > RETENTION_MILLIS);
        periodsByEvidence
                .keySet()
                .removeIf(evidence -> evidence.symptom() == Symptom.STOPPING
                        ? evidence.workerIndex() >= workers.size()
                                || !workers.get(evidence.workerIndex()).isAlive()
                        : isDead.test(evidence.reporter()) || isDead.test(evidence.workerIndex()));
        if (periodsByEvidence.isEmpty()) {
            return ClusterHealth.HEALTHY;
        }
        int maxCount = Math.max(1, workers.size() / WORKERS_PER_AVOIDED_WORKER);
        Set<Integer> unreachableWorkers = coverBrokenLinks(workers, maxCount);
        Set<Integer> wholeHosts = extendToHosts(unreachableWorkers, workers);
        Multiset<Integer> slowReports =
                HashMultiset.create(Lists.transform(listEvidence(Symptom.SLOW), Evidence::workerIndex));
        Set<Integer> slowWorkers = Set.copyOf(Sets.filter(
                slowReports.elementSet(), workerIndex -> slowReports.count(workerIndex) >= MIN_EVIDENCE_WEIGHT));
        return new ClusterHealth(
                wholeHosts.size() <= maxCount ? wholeHosts : unreachableWorkers,
                Set.copyOf(Lists.transform(listEvidence(Symptom.STOPPING), Evidence::workerIndex)),
                slowWorkers.size() <= maxCount ? slowWorkers : Set.of());
    }

    private void addEvidence(Evidence evidence, long nowMillis) {
        periodsByEvidence.merge(
                evidence,
                new Period(nowMillis, nowMillis),
                (earlier, _) -> new Period(earlier.firstMillis(), nowMillis));
    }

    /** Returns no worker if it would need more than {@code maxCount}. A coordinator in the cover is not returned. */
    private Set<Integer> coverBrokenLinks(List<Worker> workers, int maxCount) {
        Set<Evidence> links = new HashSet<>(listEvidence(Symptom.UNREACHABLE));
        ListMultimap<Integer, Evidence> linksByNode = ArrayListMultimap.create();
        Multiset<Integer> weights = HashMultiset.create();
        Multiset<Integer> targets = HashMultiset.create();
        for (Evidence link : links) {
            targets.add(link.workerIndex());
            for (int end : List.of(link.reporter(), link.workerIndex())) {
                linksByNode.put(end, link);
                weights.add(end, getWeight(link, end));
            }
        }
        // Ties go to the same host each time, so that a cut between two hosts blames only one.
        Comparator<Integer> order = Comparator.<Integer>comparingInt(weights::count)
                .thenComparingInt(targets::count)
                .thenComparing(
                        node -> node < 0 ? "" : workers.get(node).identity().host())
                .thenComparingInt(node -> node);
        Set<Integer> cover = new TreeSet<>();
        while (!weights.isEmpty() && cover.size() <= maxCount) {
            int node = Collections.max(weights.elementSet(), order);
            if (weights.count(node) < MIN_EVIDENCE_WEIGHT) {
                break;
            }
            for (Evidence link : linksByNode.get(node)) {
                if (links.remove(link)) {
                    List.of(link.reporter(), link.workerIndex())
                            .forEach(end -> weights.remove(end, getWeight(link, end)));
                }
            }
            if (node >= 0) {
                cover.add(node);
            }
        }
        return cover.size() <= maxCount ? cover : Set.of();
    }

    /** Only a coordinator suffers from its own link, and it avoids the worker by itself, so that link never suffices. */
    private int getWeight(Evidence link, int end) {
        Period period = requireNonNull(periodsByEvidence.get(link));
        boolean isPersistent = period.lastMillis() - period.firstMillis() >= PERSISTENCE_MILLIS;
        return isPersistent && (link.reporter() >= 0 || end < 0) ? MIN_EVIDENCE_WEIGHT : 1;
    }

    /** Adds all workers of each host that has several of {@code workerIndexes}, since they share its network. */
    private static Set<Integer> extendToHosts(Set<Integer> workerIndexes, List<Worker> workers) {
        Multiset<String> hosts = HashMultiset.create(Iterables.transform(
                workerIndexes, index -> workers.get(index).identity().host()));
        return workers.stream()
                .filter(worker -> workerIndexes.contains(worker.index())
                        || hosts.count(worker.identity().host()) > 1)
                .map(Worker::index)
                .collect(Collectors.toSet());
    }

    private List<Evidence> listEvidence(Symptom symptom) {
        return periodsByEvidence.keySet().stream()
                .filter(evidence -> evidence.symptom() == symptom)
                .toList();
    }
}
