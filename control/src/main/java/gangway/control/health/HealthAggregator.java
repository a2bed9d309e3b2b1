package gangway.control.health;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import gangway.columnar.ClusterVersion;
import gangway.control.catalog.FailureDomains;
import gangway.control.catalog.Worker;
import gangway.control.protocol.ClusterHealth;
import gangway.control.protocol.ManagerMessage.HealthReport;
import gangway.control.protocol.Timeouts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Derives the {@link ClusterHealth} from the nodes' reports. A broken link has two ends, so it looks for few nodes that
 * explain all broken links: a greedy vertex cover. Not thread-safe.
 */
public final class HealthAggregator {
    /** For how long evidence counts after its latest report. */
    static final long RETENTION_MILLIS = 3_000;

    /** A worker is suspected with this fraction of the links that a verdict needs. */
    private static final int SUSPICION_DIVISOR = 3;

    /** A worker's process counts as running for this long after a heartbeat. */
    static final long HEARTBEAT_RETENTION_MILLIS = Timeouts.HEARTBEAT_INTERVAL_MILLIS + 300;

    /** A host counts as heard for this long after a heartbeat. Its links break no sooner, so this delays no verdict on a lost host. */
    static final long HOST_RETENTION_MILLIS = 800;

    private static final int MIN_SLOW_REPORT_COUNT = 2;

    /** If more than one worker in this many seems affected, the cause is general, and many shards have no other replica. */
    private static final int WORKERS_PER_AVOIDED_WORKER = 8;

    /** A node's latest report, and since when its reports have named each unreachable worker. */
    private record Evidence(HealthReport report, Map<Integer, Long> brokenSinceMillis, long receivedAtMillis) {}

    /** A reporter is a node of the {@link LinkGraph}. */
    private final Map<Integer, Evidence> evidenceByReporter = new HashMap<>();

    private final Map<Integer, Long> heartbeatMillisByWorker = new HashMap<>();
    private final Map<String, Long> heartbeatMillisByHost = new HashMap<>();
    private final Map<String, Integer> reportersByAddress = new HashMap<>();
    private final RepeatedOutages outages = new RepeatedOutages();
    private Set<Integer> unreachableWorkers = Set.of();

    static int getMaxAvoidedCount(int workerCount) {
        return Math.max(1, workerCount / WORKERS_PER_AVOIDED_WORKER);
    }

    /** Replaces the sender's previous report. */
    public void addReport(String sender, HealthReport report, List<Worker> workers, long nowMillis) {
        int reporter = report.workerIndex() != HealthReport.COORDINATOR
                ? report.workerIndex()
                : reportersByAddress.computeIfAbsent(sender, _ -> -1 - reportersByAddress.size());
        Evidence previous = evidenceByReporter.get(reporter);
        Map<Integer, Long> brokenSinceMillis = Maps.toMap(
                report.selectUnreachableWorkers(workers),
                index -> previous == null
                        ? nowMillis
                        : previous.brokenSinceMillis().getOrDefault(index, nowMillis));
        evidenceByReporter.put(reporter, new Evidence(report, brokenSinceMillis, nowMillis));
    }

    public void recordHeartbeat(Worker worker, long nowMillis) {
        heartbeatMillisByWorker.put(worker.index(), nowMillis);
        heartbeatMillisByHost.put(worker.identity().host(), nowMillis);
    }

    public ClusterHealth computeHealth(List<Worker> workers, Set<Integer> degradedWorkers, long nowMillis) {
        IntPredicate isAlive =
                index -> index < workers.size() && workers.get(index).isAlive();
        evidenceByReporter.keySet().removeIf(reporter -> reporter >= 0 && !isAlive.test(reporter));
        evidenceByReporter.values().removeIf(evidence -> nowMillis - evidence.receivedAtMillis() > RETENTION_MILLIS);
        if (evidenceByReporter.isEmpty() || workers.isEmpty()) {
            unreachableWorkers = Set.of();
            return new ClusterHealth(
                    Set.of(),
                    Set.of(),
                    Set.of(),
                    Set.of(),
                    addUnstableWorkers(degradedWorkers, workers, Set.of(), nowMillis),
                    Set.of());
        }
        int maxCount = getMaxAvoidedCount(workers.size());
        int maxRackCount = FailureDomains.getExpectedRackCount(workers) > 2 ? workers.size() / 2 : 0;
        LinkGraph links = createLinkGraph(workers, isAlive, nowMillis);
        Set<Integer> cover = links.findCover(Math.max(maxCount, maxRackCount));
        boolean isRackFailure = cover.size() <= maxRackCount
                && FailureDomains.countRacks(Iterables.transform(cover, workers::get), 2) == 1;
        // One more congested link must not return a host whose links are down to the plans.
        unreachableWorkers = cover.size() <= maxCount || isRackFailure
                ? cover
                : Set.copyOf(Sets.intersection(cover, unreachableWorkers));
        Multiset<Integer> slowReports = HashMultiset.create();
        evidenceByReporter
                .values()
                .forEach(evidence -> slowReports.addAll(evidence.report().slowWorkers()));
        Set<Integer> slowWorkers = Set.copyOf(Sets.filter(
                slowReports.elementSet(),
                index -> isAlive.test(index) && slowReports.count(index) >= MIN_SLOW_REPORT_COUNT));
        Set<Integer> wholeHosts = extendToHosts(unreachableWorkers, links, workers);
        Set<Integer> avoidedWorkers = wholeHosts.size() <= maxCount ? wholeHosts : unreachableWorkers;
        return new ClusterHealth(
                avoidedWorkers,
                findReporters(HealthReport::isStopping),
                slowWorkers.size() <= maxCount ? slowWorkers : Set.of(),
                findReporters(HealthReport::isDiskStalled),
                addUnstableWorkers(degradedWorkers, workers, avoidedWorkers, nowMillis),
                ClusterVersion.isActive(2) ? findReporters(HealthReport::isWarmingUp) : Set.of());
    }

    private Set<Integer> addUnstableWorkers(
            Set<Integer> degradedWorkers, List<Worker> workers, Set<Integer> avoidedWorkers, long nowMillis) {
        return Set.copyOf(Sets.union(degradedWorkers, outages.updateVerdict(workers, avoidedWorkers, nowMillis)));
    }

    private Set<Integer> findReporters(Predicate<HealthReport> predicate) {
        return Set.copyOf(Maps.filterValues(evidenceByReporter, evidence -> predicate.test(evidence.report()))
                .keySet());
    }

    private LinkGraph createLinkGraph(List<Worker> workers, IntPredicate isAlive, long nowMillis) {
        int maxLinkCount = evidenceByReporter.values().stream()
                .mapToInt(evidence -> evidence.brokenSinceMillis().size())
                .sum();
        LinkGraph links = new LinkGraph(workers, reportersByAddress.size(), maxLinkCount);
        evidenceByReporter.forEach((reporter, evidence) -> evidence.brokenSinceMillis()
                .forEach((workerIndex, sinceMillis) -> {
                    if (!isAlive.test(workerIndex)) {
                        return;
                    }
                    if (nowMillis - sinceMillis < getDelayMillis(workers, workerIndex, evidence.report(), nowMillis)) {
                        links.addSuspicion(workerIndex);
                    } else {
                        links.addLink(reporter, workerIndex, nowMillis - sinceMillis);
                    }
                }));
        return links;
    }

    /**
     * Returns for how long a broken link does not count, because its worker may be only busy. Heartbeats and acknowledgements
     * together show that it is behind with its reads, unless a proxy sends the latter. Heartbeats alone fit a starved network as
     * well as a partial partition.
     */
    private long getDelayMillis(List<Worker> workers, int workerIndex, HealthReport report, long nowMillis) {
        if (report.acknowledgingWorkers().contains(workerIndex)
                && heartbeatMillisByWorker.getOrDefault(workerIndex, Long.MIN_VALUE)
                        > nowMillis - HEARTBEAT_RETENTION_MILLIS) {
            return LinkGraph.PERSISTENCE_MILLIS;
        }
        String host = workers.get(workerIndex).identity().host();
        return heartbeatMillisByHost.getOrDefault(host, Long.MIN_VALUE) > nowMillis - HOST_RETENTION_MILLIS
                ? StallTolerance.getHeardHostDelayMillis(workers.size())
                : 0;
    }

    /**
     * Adds all workers of each host that has several of {@code workerIndexes}, since they share its network. One suffices if all
     * of its neighbors are suspected, so that no retry moves to a worker whose verdict comes a moment later.
     */
    private static Set<Integer> extendToHosts(Set<Integer> workerIndexes, LinkGraph links, List<Worker> workers) {
        Multiset<String> hosts = HashMultiset.create(Iterables.transform(
                workerIndexes, index -> workers.get(index).identity().host()));
        int minLinkCount = Math.ceilDiv(links.getRequiredWeight(), SUSPICION_DIVISOR);
        Set<String> reachableHosts = workers.stream()
                .filter(worker -> worker.isAlive() && links.countLinks(worker.index()) < minLinkCount)
                .map(worker -> worker.identity().host())
                .collect(Collectors.toSet());
        return workers.stream()
                .filter(worker -> workerIndexes.contains(worker.index())
                        || hosts.count(worker.identity().host())
                                > (reachableHosts.contains(worker.identity().host()) ? 1 : 0))
                .map(Worker::index)
                .collect(Collectors.toSet());
    }
}
