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

    /** A host counts as silent if its workers have broken links to one host in this many, or to the following number of hosts. */
    private static final int HOSTS_PER_REQUIRED_HOST = 8;

    private static final int MAX_REQUIRED_HOST_COUNT = 6;
    private static final int MIN_SLOW_REPORT_COUNT = 2;

    /** If more than one worker in this many seems affected, the cause is general, and many shards have no other replica. */
    private static final int WORKERS_PER_AVOIDED_WORKER = 8;

    /** A node's latest report, and since when its reports have named each unreachable worker. */
    private record Evidence(HealthReport report, Map<Integer, Long> brokenSinceMillis, long receivedAtMillis) {}

    private final FalseAlarms falseAlarms = new FalseAlarms();

    /** Some single worker is often silent for a moment, which must not delay the verdict on a whole host. */
    private final FalseAlarms hostFalseAlarms = new FalseAlarms();

    /** A reporter is a node of the {@link LinkGraph}. */
    private final Map<Integer, Evidence> evidenceByReporter = new HashMap<>();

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

    public ClusterHealth computeHealth(List<Worker> workers, Set<Integer> degradedWorkers, long nowMillis) {
        IntPredicate isAlive =
                index -> index < workers.size() && workers.get(index).isAlive();
        evidenceByReporter.keySet().removeIf(reporter -> reporter >= 0 && !isAlive.test(reporter));
        evidenceByReporter.values().removeIf(evidence -> nowMillis - evidence.receivedAtMillis() > RETENTION_MILLIS);
        if (evidenceByReporter.isEmpty() || workers.isEmpty()) {
            unreachableWorkers = Set.of();
            falseAlarms.updateVerdict(Set.of(), isAlive, nowMillis);
            hostFalseAlarms.updateVerdict(Set.of(), isAlive, nowMillis);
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
        Set<Integer> silentHostWorkers = findSilentHostWorkers(links, workers, 1);
        Set<Integer> cover = links.findCover(
                Math.max(maxCount, maxRackCount),
                index -> unreachableWorkers.contains(index)
                        ? 0
                        : (silentHostWorkers.contains(index) ? hostFalseAlarms : falseAlarms)
                                .getDelayMillis(nowMillis));
        boolean isRackFailure = cover.size() <= maxRackCount
                && FailureDomains.countRacks(Iterables.transform(cover, workers::get), 2) == 1;
        // One more congested link must not return a host whose links are down to the plans.
        unreachableWorkers = cover.size() <= maxCount || isRackFailure
                ? cover
                : Set.copyOf(Sets.intersection(cover, unreachableWorkers));
        falseAlarms.updateVerdict(unreachableWorkers, isAlive, nowMillis);
        // The last worker of a dying host is no whole host any more, but its verdict has not proved wrong.
        hostFalseAlarms.updateVerdict(
                Sets.union(
                        selectWholeHosts(unreachableWorkers::contains, workers),
                        Sets.intersection(hostFalseAlarms.getWorkers(), unreachableWorkers)),
                isAlive,
                nowMillis);
        Multiset<Integer> slowReports = HashMultiset.create();
        evidenceByReporter
                .values()
                .forEach(evidence -> slowReports.addAll(evidence.report().slowWorkers()));
        Set<Integer> slowWorkers = Set.copyOf(Sets.filter(
                slowReports.elementSet(),
                index -> isAlive.test(index) && slowReports.count(index) >= MIN_SLOW_REPORT_COUNT));
        Set<Integer> wholeHosts = extendToHosts(unreachableWorkers, findSilentHostWorkers(links, workers, 3), workers);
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

    /**
     * Returns the workers of hosts whose links to many other hosts are broken. Few do not suffice, because a starved host reports
     * all of its peers. {@code divisor} lowers the required evidence.
     */
    private static Set<Integer> findSilentHostWorkers(LinkGraph links, List<Worker> workers, int divisor) {
        int minHostCount = Math.ceilDiv(
                Math.clamp(links.getHostCount() / HOSTS_PER_REQUIRED_HOST, 2, MAX_REQUIRED_HOST_COUNT), divisor);
        int minLinkCount = Math.ceilDiv(links.getRequiredWeight(), divisor);
        return selectWholeHosts(
                index -> links.countLinks(index) >= minLinkCount && links.countPeerHosts(index) >= minHostCount,
                workers);
    }

    /** Returns the live workers of each host that has several, all of which satisfy {@code predicate}. */
    private static Set<Integer> selectWholeHosts(IntPredicate predicate, List<Worker> workers) {
        return workers.stream()
                .filter(Worker::isAlive)
                .collect(Collectors.groupingBy(worker -> worker.identity().host()))
                .values()
                .stream()
                .filter(hostWorkers -> hostWorkers.size() > 1
                        && hostWorkers.stream().allMatch(worker -> predicate.test(worker.index())))
                .flatMap(List::stream)
                .map(Worker::index)
                .collect(Collectors.toSet());
    }

    private LinkGraph createLinkGraph(List<Worker> workers, IntPredicate isAlive, long nowMillis) {
        int maxLinkCount = evidenceByReporter.values().stream()
                .mapToInt(evidence -> evidence.brokenSinceMillis().size())
                .sum();
        LinkGraph links = new LinkGraph(workers, reportersByAddress.size(), maxLinkCount);
        evidenceByReporter.forEach((reporter, evidence) -> evidence.brokenSinceMillis()
                .forEach((workerIndex, sinceMillis) -> {
                    if (isAlive.test(workerIndex)) {
                        links.addLink(reporter, workerIndex, nowMillis - sinceMillis);
                    }
                }));
        return links;
    }

    /** Adds all workers of each host that has several of {@code workerIndexes}, since they share its network. One suffices on a host of {@code suspectedWorkers}, so that no retry moves to a worker whose verdict comes a moment later. */
    private static Set<Integer> extendToHosts(
            Set<Integer> workerIndexes, Set<Integer> suspectedWorkers, List<Worker> workers) {
        Multiset<String> hosts = HashMultiset.create(Iterables.transform(
                workerIndexes, index -> workers.get(index).identity().host()));
        return workers.stream()
                .filter(worker -> workerIndexes.contains(worker.index())
                        || hosts.count(worker.identity().host()) > (suspectedWorkers.contains(worker.index()) ? 0 : 1))
                .map(Worker::index)
                .collect(Collectors.toSet());
    }
}
