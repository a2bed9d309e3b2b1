package gangway.control.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.protocol.ManagerMessage.HealthReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class HealthAggregatorTest {
    /** Eight hosts with four workers each. */
    private List<Worker> workers = createWorkers(32, 4);

    private final HealthAggregator aggregator = new HealthAggregator();
    private Set<Integer> acknowledgingWorkers = Set.of();

    @Test
    void blamesTheWorkerThatAllBrokenLinksShareUntilTheReportsEnd() {
        reportLastingLinks(5, 10, 20);

        assertThat(findUnreachableWorkers(0)).containsExactly(5);
        assertThat(findUnreachableWorkers(HealthAggregator.RETENTION_MILLIS + 1))
                .isEmpty();
    }

    @Test
    void avoidsTheWholeHostOfSeveralUnreachableWorkers() {
        reportLastingLinks(10, 4, 5);
        reportLastingLinks(20, 4, 5);

        assertThat(findUnreachableWorkers(0)).containsExactlyInAnyOrder(4, 5, 6, 7);
    }

    @Test
    void avoidsTheWholeHostOfOneUnreachableWorkerIfTheOthersAreSilentToo() {
        reportFromPeers(0, 4);
        IntStream.range(16, 20).forEach(reporter -> reportLinks(0, reporter, 4, 5, 6, 7));

        assertThat(findUnreachableWorkers(0)).containsExactlyInAnyOrder(4, 5, 6, 7);
    }

    @Test
    void ignoresASingleBrokenLinkUntilItPersists() {
        reportLinks(0, 1, 9);
        assertThat(findUnreachableWorkers(0)).isEmpty();

        reportLinks(LinkGraph.PERSISTENCE_MILLIS, 1, 9);
        assertThat(findUnreachableWorkers(LinkGraph.PERSISTENCE_MILLIS)).containsExactly(9);
    }

    @Test
    void blamesNoWorkerForTheLinksOfOneCoordinator() {
        reportLastingLinks(HealthReport.COORDINATOR, 3, 12, 30);

        assertThat(findUnreachableWorkers(0)).isEmpty();
    }

    @Test
    void blamesNoWorkerDuringGeneralCongestion() {
        IntStream.range(0, 30).forEach(index -> reportLastingLinks(index, index + 1, index + 2));

        assertThat(findUnreachableWorkers(0)).isEmpty();
    }

    @Test
    void keepsTheVerdictOnAHostWhenOneMoreWorkerSeemsUnreachable() {
        reportLastingLinks(10, 4, 5, 6, 7);
        reportLastingLinks(20, 4, 5, 6, 7);
        reportLastingLinks(21, 4, 5, 6, 7);
        reportLastingLinks(22, 4, 5, 6, 7);
        reportLastingLinks(23, 4, 5, 6, 7);
        assertThat(findUnreachableWorkers(0)).containsExactlyInAnyOrder(4, 5, 6, 7);

        reportLastingLinks(30, 12, 16);

        assertThat(findUnreachableWorkers(0)).containsExactlyInAnyOrder(4, 5, 6, 7);
    }

    @Test
    void blamesAWorkerAtOnceOnlyForManyBrokenLinks() {
        IntStream.range(10, 21).forEach(reporter -> reportLinks(0, reporter, 5));
        assertThat(findUnreachableWorkers(0)).isEmpty();

        reportLinks(0, 21, 5);
        assertThat(findUnreachableWorkers(0)).containsExactly(5);

        reportLinks(0, 21);
        assertThat(findUnreachableWorkers(0)).isEmpty();
    }

    @Test
    void requiresBrokenLinksToAnEighthOfALargeCluster() {
        workers = createWorkers(400, 8);
        IntStream.range(100, 149).forEach(reporter -> reportLinks(0, reporter, 5));
        reportLinks(0, 9, IntStream.range(200, 248).boxed().toArray(Integer[]::new));
        assertThat(findUnreachableWorkers(0)).isEmpty();

        reportLinks(0, 149, 5);
        assertThat(findUnreachableWorkers(0)).containsExactly(5);
    }

    @Test
    void blamesAWorkerThatAcknowledgesOnlyWithoutItsHeartbeats() {
        acknowledgingWorkers = Set.of(5);
        List.of(0, 5).forEach(index -> aggregator.recordHeartbeat(workers.get(index), 0));
        reportFromPeers(0, 0, 5);

        assertThat(findUnreachableWorkers(HealthAggregator.HEARTBEAT_RETENTION_MILLIS - 1))
                .containsExactly(0);
        assertThat(findUnreachableWorkers(HealthAggregator.HEARTBEAT_RETENTION_MILLIS))
                .containsExactlyInAnyOrder(0, 5);
    }

    @Test
    void avoidsAPausedHostOnceItsFirstHeartbeatIsOverdue() {
        acknowledgingWorkers = Set.of(4, 5, 6, 7);
        List.of(5, 6, 7).forEach(index -> aggregator.recordHeartbeat(workers.get(index), 0));
        reportFromPeers(0, 4, 5, 6, 7);

        assertThat(findUnreachableWorkers(0)).containsExactlyInAnyOrder(4, 5, 6, 7);
    }

    @Test
    void blamesAWorkerBehindAProxyOnceItsLinksHavePersisted() {
        acknowledgingWorkers = Set.of(5);
        for (long nowMillis = 0; nowMillis <= LinkGraph.PERSISTENCE_MILLIS; nowMillis += 1_000) {
            aggregator.recordHeartbeat(workers.get(5), nowMillis);
            reportFromPeers(nowMillis, 5);

            assertThat(findUnreachableWorkers(nowMillis).contains(5))
                    .isEqualTo(nowMillis == LinkGraph.PERSISTENCE_MILLIS);
        }
    }

    @Test
    void delaysTheVerdictOnAHostOfALargeClusterWhileAnyOfItsHeartbeatsArrive() {
        workers = createWorkers(1000, 8);
        for (long nowMillis = 0; nowMillis <= 1_400; nowMillis += 200) {
            aggregator.recordHeartbeat(workers.get(7), nowMillis);
            for (int reporter = 100; reporter < 300; reporter++) {
                reportLinks(nowMillis, reporter, 0, 8);
            }

            assertThat(findUnreachableWorkers(nowMillis)).isEqualTo(nowMillis < 1_400 ? Set.of(8) : Set.of(0, 8));
        }
    }

    @Test
    void delaysNoVerdictAfterAFalseAlarm() {
        reportFromPeers(0, 0);
        assertThat(findUnreachableWorkers(0)).containsExactly(0);
        reportFromPeers(500);
        assertThat(findUnreachableWorkers(500)).isEmpty();

        reportFromPeers(600, 5);
        assertThat(findUnreachableWorkers(600)).containsExactly(5);
    }

    @Test
    void blamesMoreThanAnEighthOfTheWorkersOnlyIfTheyShareARack() {
        Integer[] silentWorkers = IntStream.range(0, 8).boxed().toArray(Integer[]::new);
        reportFromPeers(0, silentWorkers);

        assertThat(aggregator
                        .computeHealth(assignRacks(index -> index / 4 % 4), Set.of(), 0)
                        .unreachableWorkers())
                .isEmpty();
        assertThat(aggregator
                        .computeHealth(assignRacks(index -> index / 8), Set.of(), 0)
                        .unreachableWorkers())
                .containsExactlyInAnyOrder(silentWorkers);
    }

    @Test
    void blamesTwoStarvedHostsInsteadOfAHostThatBothReport() {
        workers = createWorkers(400, 8);
        Random random = new Random(1);
        for (int reporter = 0; reporter < 16; reporter++) {
            IntStream peers = IntStream.concat(IntStream.range(80, 88), random.ints(100, 16, 400));
            reportLinks(1000, reporter, peers.distinct().boxed().toArray(Integer[]::new));
        }

        assertThat(findUnreachableWorkers(1000))
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, 16).boxed().toList());
    }

    @Test
    void delaysNoVerdictAfterTheWorkersOfAHostHaveDiedOneByOne() {
        workers = new ArrayList<>(workers);
        for (int index = 0; index < 4; index++) {
            reportFromPeers(200L * index, 0, 1, 2, 3);
            assertThat(findUnreachableWorkers(200L * index)).contains(3);
            workers.set(index, new Worker(index, workers.get(index).identity(), 1, false, Worker.Membership.ACTIVE));
        }

        reportFromPeers(800, 4, 5, 6, 7);
        assertThat(findUnreachableWorkers(800)).containsExactlyInAnyOrder(4, 5, 6, 7);
    }

    @Test
    void avoidsAWorkerForLongerAfterEachFurtherOutage() {
        List<Long> avoidedMillis = new ArrayList<>();
        long nowMillis = 0;
        for (int outage = 0; outage < 4; outage++) {
            long returnMillis = runOutage(nowMillis, 5);
            nowMillis = returnMillis;
            while (findDegradedWorkers(nowMillis).contains(5)) {
                nowMillis += 1_000;
            }
            avoidedMillis.add(nowMillis - returnMillis);
            nowMillis += 4_000;
        }
        assertThat(avoidedMillis).containsExactly(0L, 10_000L, 20_000L, 40_000L);

        nowMillis += RepeatedOutages.HISTORY_MILLIS;
        assertThat(findDegradedWorkers(runOutage(nowMillis, 5))).isEmpty();
    }

    @Test
    void avoidsAnEighthOfTheWorkersAtMostForTheirOutages() {
        Integer[] lostWorkers = {0, 1, 2, 3, 4, 5, 6, 7};
        long nowMillis = runOutage(runOutage(0, lostWorkers) + 4_000, lostWorkers);

        assertThat(findDegradedWorkers(nowMillis)).containsExactlyInAnyOrder(0, 1, 2, 3);
    }

    @Test
    void forgetsTheOutagesOfAWorkerThatHasRestarted() {
        long nowMillis = runOutage(runOutage(0, 5) + 4_000, 5);
        workers = new ArrayList<>(workers);
        workers.set(5, new Worker(5, workers.get(5).identity(), 2, true, Worker.Membership.ACTIVE));

        assertThat(findDegradedWorkers(nowMillis)).isEmpty();
    }

    /** Marks {@code lostWorkers} dead for 6 s, and returns the time of their return. */
    private long runOutage(long startMillis, Integer... lostWorkers) {
        List<Worker> duringOutage = new ArrayList<>(workers);
        for (int index : lostWorkers) {
            duringOutage.set(
                    index, new Worker(index, workers.get(index).identity(), 1, false, Worker.Membership.ACTIVE));
        }
        for (long nowMillis = startMillis; nowMillis <= startMillis + 6_000; nowMillis += 200) {
            var _ = aggregator.computeHealth(duringOutage, Set.of(), nowMillis);
        }
        return startMillis + 6_000;
    }

    private Set<Integer> findDegradedWorkers(long nowMillis) {
        return aggregator.computeHealth(workers, Set.of(), nowMillis).degradedWorkers();
    }

    private static List<Worker> createWorkers(int workerCount, int workersPerHost) {
        return IntStream.range(0, workerCount)
                .mapToObj(index -> new Worker(
                        index,
                        new WorkerIdentity(
                                "worker-" + index, 1, "address-" + index, "host-" + index / workersPerHost, 256, 1),
                        1,
                        true,
                        Worker.Membership.ACTIVE))
                .toList();
    }

    private List<Worker> assignRacks(IntUnaryOperator rackByWorker) {
        return workers.stream()
                .map(worker -> new Worker(
                        worker.index(),
                        worker.identity().withRack("rack-" + rackByWorker.applyAsInt(worker.index())),
                        1,
                        true,
                        Worker.Membership.ACTIVE))
                .toList();
    }

    private void reportFromPeers(long nowMillis, Integer... silentWorkers) {
        IntStream.range(16, 32).forEach(reporter -> reportLinks(nowMillis, reporter, silentWorkers));
    }

    private void reportLastingLinks(int reporter, Integer... peers) {
        reportLinks(-LinkGraph.PERSISTENCE_MILLIS / 2, reporter, peers);
        reportLinks(0, reporter, peers);
    }

    private void reportLinks(long nowMillis, int reporter, Integer... peers) {
        Map<Integer, String> addresses = Maps.toMap(List.of(peers), peer -> "address-" + peer);
        aggregator.addReport(
                "sender",
                new HealthReport(reporter, addresses, Set.of(), false, false, false, acknowledgingWorkers),
                workers,
                nowMillis);
    }

    private Set<Integer> findUnreachableWorkers(long nowMillis) {
        return aggregator.computeHealth(workers, Set.of(), nowMillis).unreachableWorkers();
    }
}
