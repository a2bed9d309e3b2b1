package gangway.control.health;

import com.google.common.collect.Sets;
import gangway.control.catalog.Worker;
import gangway.control.health.OutlierDetector.Measurement;
import gangway.control.protocol.ManagerMessage.SlowLinkReport;
import gangway.control.protocol.ManagerMessage.SpeedReport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the <em>degraded</em> workers, whose machines deliver far less CPU time or bandwidth, or lose far more packets than the
 * others, and decides which workers test themselves. Followers get the same reports, so the verdict outlasts an election. Not thread-safe.
 */
public final class SpeedMonitor {
    static final long TEST_INTERVAL_MILLIS = 1_000;

    /** The fraction of retransmitted segments that counts as healthy. */
    private static final double HEALTHY_LOSS_FRACTION = 0.007;

    /** It is added to each host's segment count, so that a few retransmissions or a nearly idle reference decide nothing. */
    private static final double BASE_SEGMENT_COUNT = 100;

    /** Fewer segments cannot congest a link, so hosts below this count have equal loads. */
    private static final double MIN_LOAD_SEGMENT_COUNT = 200;

    /** If more than one host in this many has recently lost many packets, the cause is congestion. */
    private static final int HOSTS_PER_LOSSY_HOST = 16;

    private static final long LOSS_HISTORY_MILLIS = 10_000;
    private static final double MIN_LOSSY_VALUE = 4;

    private static final double MIN_REPORTED_VALUE = 1.5;

    private final OutlierDetector cpuDetector = new OutlierDetector();
    private final OutlierDetector lossDetector = new OutlierDetector();
    private final Map<Integer, Long> requestMillisByWorker = new HashMap<>();
    private final Map<Integer, Long> lossMillisByWorker = new HashMap<>();
    private final SlowLinks slowLinks = new SlowLinks();
    private Set<Integer> slowLinkWorkers = Set.of();
    private long nextReferenceTestMillis = Long.MIN_VALUE;

    /** Returns whether a worker should send an observation. Those of healthy machines are implied. */
    public static boolean isUnusual(SpeedReport report) {
        return Math.max(report.cpuSlowdown(), computeLossValue(report)) >= MIN_REPORTED_VALUE;
    }

    public void addReport(SpeedReport report, long nowMillis) {
        Measurement cpu = new Measurement(Math.max(1, report.cpuSlowdown()), 1, nowMillis);
        Measurement loss = new Measurement(
                computeLossValue(report),
                Math.max(MIN_LOAD_SEGMENT_COUNT, (double) report.sentSegmentCount()),
                nowMillis);
        if (loss.value() >= MIN_LOSSY_VALUE) {
            lossMillisByWorker.put(report.workerIndex(), nowMillis);
        }
        if (report.isTest()) {
            cpuDetector.addTest(report.workerIndex(), cpu);
            lossDetector.addTest(report.workerIndex(), loss);
        } else {
            cpuDetector.addObservation(report.workerIndex(), cpu);
            lossDetector.addObservation(report.workerIndex(), loss);
        }
    }

    public void addReport(SlowLinkReport report, List<Worker> workers, long nowMillis) {
        // A follower may not know the worker yet.
        if (report.workerIndex() < workers.size()) {
            slowLinks.addReport(workers.get(report.workerIndex()), workers, nowMillis);
        }
    }

    /** Updates the verdict, and returns the workers that should now run a test. */
    public Set<Integer> updateVerdict(List<Worker> workers, long nowMillis) {
        Set<Integer> liveWorkers =
                workers.stream().filter(Worker::isAlive).map(Worker::index).collect(Collectors.toSet());
        slowLinkWorkers = slowLinks.findAvoidedWorkers(workers, nowMillis);
        Set<Integer> testedWorkers = new TreeSet<>();
        lossMillisByWorker.keySet().retainAll(liveWorkers);
        lossMillisByWorker.values().removeIf(lossMillis -> nowMillis - lossMillis > LOSS_HISTORY_MILLIS);
        if (lossMillisByWorker.size() > 1
                && listHosts(lossMillisByWorker.keySet(), workers).size()
                        > Math.max(1, listHosts(liveWorkers, workers).size() / HOSTS_PER_LOSSY_HOST)) {
            lossDetector.discardObservations();
        }
        for (OutlierDetector detector : List.of(cpuDetector, lossDetector)) {
            detector.updateVerdict(liveWorkers, nowMillis);
            testedWorkers.addAll(Sets.union(detector.getSuspects(), detector.getOutliers()));
        }
        if ((cpuDetector.needsReferences() || lossDetector.needsReferences()) && nowMillis >= nextReferenceTestMillis) {
            nextReferenceTestMillis = nowMillis + TEST_INTERVAL_MILLIS;
            // The suspects repeat their tests at the same time as the references.
            testedWorkers.addAll(chooseReferences(workers, testedWorkers));
        } else {
            testedWorkers.removeIf(index -> nowMillis < getRequestMillis(index) + TEST_INTERVAL_MILLIS);
        }
        testedWorkers.forEach(index -> requestMillisByWorker.put(index, nowMillis));
        return testedWorkers;
    }

    public Set<Integer> getDegradedWorkers() {
        return Set.copyOf(
                Sets.union(Sets.union(cpuDetector.getOutliers(), lossDetector.getOutliers()), slowLinkWorkers));
    }

    public String describeCause(int degradedWorker) {
        if (cpuDetector.getOutliers().contains(degradedWorker)) {
            return "its process gets little CPU time";
        }
        if (slowLinkWorkers.contains(degradedWorker)) {
            return "its host's link has a low rate";
        }
        return lossDetector.getOutliers().contains(degradedWorker) ? "its host loses packets" : "it stalls repeatedly";
    }

    /** Prefers other hosts than those of {@code outliers}, and then the workers whose tests are oldest. */
    private List<Integer> chooseReferences(List<Worker> workers, Set<Integer> outliers) {
        Set<String> outlierHosts = listHosts(outliers, workers);
        Map<Integer, Long> hostRanksByWorker = new HashMap<>();
        Map<String, Long> workerCountsByHost = new HashMap<>();
        List<Worker> candidates = workers.stream()
                .filter(worker -> worker.isAlive() && !outliers.contains(worker.index()))
                .sorted(Comparator.comparingLong(worker -> getRequestMillis(worker.index())))
                .toList();
        // Tests on one host would compete for its cores.
        candidates.forEach(worker -> hostRanksByWorker.put(
                worker.index(), workerCountsByHost.merge(worker.identity().host(), 1L, Long::sum)));
        return candidates.stream()
                .sorted(Comparator.<Worker, Boolean>comparing(worker ->
                                outlierHosts.contains(worker.identity().host()))
                        .thenComparing(worker -> hostRanksByWorker.getOrDefault(worker.index(), 0L)))
                .limit(OutlierDetector.REFERENCE_COUNT)
                .map(Worker::index)
                .toList();
    }

    private static Set<String> listHosts(Set<Integer> workerIndexes, List<Worker> workers) {
        return workerIndexes.stream()
                .map(index -> workers.get(index).identity().host())
                .collect(Collectors.toSet());
    }

    private long getRequestMillis(int workerIndex) {
        return requestMillisByWorker.getOrDefault(workerIndex, Long.MIN_VALUE);
    }

    private static double computeLossValue(SpeedReport report) {
        return Math.max(
                1,
                report.retransmittedSegmentCount()
                        / (report.sentSegmentCount() + BASE_SEGMENT_COUNT)
                        / HEALTHY_LOSS_FRACTION);
    }
}
