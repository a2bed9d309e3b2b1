package gangway.control.health;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.protocol.ManagerMessage.SlowLinkReport;
import gangway.control.protocol.ManagerMessage.SpeedReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the monitor against eight hosts with three workers each, which answer a request within one step. */
final class SpeedMonitorTest {
    private static final int WORKER_COUNT = 24;
    private static final long STEP_MILLIS = 200;

    private final List<Worker> workers = new ArrayList<>(IntStream.range(0, WORKER_COUNT)
            .mapToObj(index -> createWorker(index, /* isAlive= */ true))
            .toList());

    private final SpeedMonitor monitor = new SpeedMonitor();
    private final double[] observedSlowdowns = new double[WORKER_COUNT];
    private final double[] testedSlowdowns = new double[WORKER_COUNT];
    private final long[] sentCounts = new long[WORKER_COUNT];
    private final long[] retransmittedCounts = new long[WORKER_COUNT];
    private final List<Integer> testedWorkers = new ArrayList<>();
    private Set<Integer> pendingTests = Set.of();
    private long nowMillis;

    SpeedMonitorTest() {
        setSlowdown(0, WORKER_COUNT, 1);
        Arrays.fill(sentCounts, 5_000);
    }

    @Test
    void avoidsHostWithSlowLinkForLongerEachTime() {
        for (long factor : new long[] {1, 2, 4}) {
            monitor.addReport(new SlowLinkReport(4), workers, nowMillis);
            monitor.addReport(new SlowLinkReport(5), workers, nowMillis);
            assertThat(runMonitor(factor * SlowLinks.FIRST_AVOIDANCE_MILLIS - 1_000))
                    .containsExactlyInAnyOrder(3, 4, 5);
            assertThat(runMonitor(2_000)).isEmpty();
        }
        runMonitor(SlowLinks.HISTORY_MILLIS);
        monitor.addReport(new SlowLinkReport(4), workers, nowMillis);
        assertThat(runMonitor(SlowLinks.FIRST_AVOIDANCE_MILLIS + 1_000)).isEmpty();
    }

    @Test
    void avoidsAtMostAnEighthOfTheWorkersForSlowLinks() {
        for (int workerIndex : new int[] {WORKER_COUNT, 4, 9, 12}) {
            monitor.addReport(new SlowLinkReport(workerIndex), workers, nowMillis);
        }
        assertThat(runMonitor(1_000)).containsExactlyInAnyOrder(3, 4, 5);
    }

    @Test
    void findsASlowHostWithinASecondAndTakesItBackAfterItsRecovery() {
        setSlowdown(3, 6, 5);
        assertThat(runMonitor(1_000)).containsExactlyInAnyOrder(3, 4, 5);

        // Plans avoid the host, so only its tests show that it is still slow.
        Arrays.fill(observedSlowdowns, 1);
        testedWorkers.clear();
        assertThat(runMonitor(20_000)).containsExactlyInAnyOrder(3, 4, 5);
        assertThat(testedWorkers).containsOnly(3, 4, 5);

        setSlowdown(3, 6, 1);
        assertThat(runMonitor(1_000)).isNotEmpty();
        assertThat(runMonitor(1_400)).isEmpty();
    }

    @Test
    void rarelyTestsAndNeverAvoidsAWorkerThatIsOnlyBusy() {
        observedSlowdowns[7] = 10;

        assertThat(runMonitor(2 * OutlierDetector.RETEST_DELAY_MILLIS)).isEmpty();
        assertThat(testedWorkers).containsExactly(7, 7);
    }

    @Test
    void ignoresASingleFailedTest() {
        setSlowdown(7, 8, 5);
        runMonitor(2 * STEP_MILLIS);
        testedSlowdowns[7] = 1;

        assertThat(runMonitor(1_000)).isEmpty();
    }

    @Test
    void avoidsNoWorkerIfTheIdleOnesAreAsSlow() {
        Arrays.fill(testedSlowdowns, 5);
        observedSlowdowns[7] = 5;

        assertThat(runMonitor(3_000)).isEmpty();
    }

    @Test
    void testsNoWorkerIfManyAreSlow() {
        setSlowdown(0, WORKER_COUNT / 3, 5);

        assertThat(runMonitor(3_000)).isEmpty();
        assertThat(testedWorkers).isEmpty();
    }

    @Test
    void forgetsADeadWorker() {
        setSlowdown(7, 8, 5);
        assertThat(runMonitor(1_000)).containsExactly(7);

        workers.set(7, createWorker(7, /* isAlive= */ false));

        assertThat(runMonitor(STEP_MILLIS)).isEmpty();
    }

    @Test
    void findsAHostThatLosesPackets() {
        Arrays.fill(retransmittedCounts, 40);
        Arrays.fill(retransmittedCounts, 3, 6, 250);

        assertThat(runMonitor(1_000)).containsExactlyInAnyOrder(3, 4, 5);
        assertThat(monitor.describeCause(3)).contains("packets");
    }

    @Test
    void attributesLossToTheLoadOfAHostThatSendsFarMore() {
        Arrays.fill(sentCounts, 3, 6, 20_000);
        Arrays.fill(retransmittedCounts, 3, 6, 1_000);

        assertThat(runMonitor(3_000)).isEmpty();
    }

    @Test
    void attributesLossToCongestionIfAnotherHostHasJustHadItToo() {
        Arrays.fill(retransmittedCounts, 0, 6, 250);
        assertThat(runMonitor(2_000)).isEmpty();

        Arrays.fill(retransmittedCounts, 0, 3, 0);
        assertThat(runMonitor(5_000)).isEmpty();
        assertThat(runMonitor(6_000)).containsExactlyInAnyOrder(3, 4, 5);
    }

    private void setSlowdown(int startIndex, int endIndex, double slowdown) {
        Arrays.fill(observedSlowdowns, startIndex, endIndex, slowdown);
        Arrays.fill(testedSlowdowns, startIndex, endIndex, slowdown);
    }

    private Set<Integer> runMonitor(long durationMillis) {
        for (long step = 0; step < durationMillis / STEP_MILLIS; step++) {
            nowMillis += STEP_MILLIS;
            for (int index = 0; index < WORKER_COUNT; index++) {
                SpeedReport observation = createReport(index, /* isTest= */ false, observedSlowdowns[index]);
                if (SpeedMonitor.isUnusual(observation)) {
                    monitor.addReport(observation, nowMillis);
                }
                if (pendingTests.contains(index)) {
                    monitor.addReport(createReport(index, /* isTest= */ true, testedSlowdowns[index]), nowMillis);
                }
            }
            pendingTests = monitor.updateVerdict(workers, nowMillis);
            testedWorkers.addAll(pendingTests);
        }
        return monitor.getDegradedWorkers();
    }

    private SpeedReport createReport(int index, boolean isTest, double slowdown) {
        return new SpeedReport(index, isTest, slowdown, sentCounts[index], retransmittedCounts[index]);
    }

    private static Worker createWorker(int index, boolean isAlive) {
        return new Worker(
                index,
                new WorkerIdentity("worker-" + index, 1, "address-" + index, "host-" + index / 3, 256, 1),
                1,
                isAlive,
                Worker.Membership.ACTIVE);
    }
}
