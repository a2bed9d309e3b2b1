package gangway.control.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import gangway.control.protocol.WorkerLoad;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerDelaysTest {
    private final WorkerDelays delays = new WorkerDelays();

    @Test
    void keepsTheLatestDelayOfEachWorker() {
        recordBacklog(1, 400, 0);
        recordBacklog(1, 300, 100);

        assertThat(delays.getDelayNanos(1, 200)).isEqualTo(300);
        assertThat(delays.getDelayNanos(2, 200)).isNaN();
    }

    @Test
    void addsQueuedWorkUntilItIsRemovedOrHasDecayed() {
        recordBacklog(1, 1000, 0);
        delays.addQueuedWork(1, 300, 0);
        assertThat(delays.getDelayNanos(1, 0)).isEqualTo(1600);

        delays.addQueuedWork(1, 500, 1000);
        delays.addQueuedWork(1, -300, 0);
        assertThat(delays.getDelayNanos(1, 1000)).isCloseTo(2000, within(0.01));

        recordBacklog(1, 1000, 100_000);
        assertThat(delays.getDelayNanos(1, 100_000)).isCloseTo(1000, within(1.0));
    }

    @Test
    void limitsQueuedWorkOfIdleWorker() {
        recordBacklog(1, 100, 0);
        delays.addQueuedWork(1, 1e12, 0);

        assertThat(delays.getDelayNanos(1, 0)).isEqualTo(1100);
    }

    @Test
    void discardsDelayOfWorkerThatPlansNoLongerUse() {
        recordBacklog(1, 400, 0);
        assertThat(delays.getDelayNanos(1, 10_000)).isNaN();

        recordBacklog(1, 8, 10_000);
        assertThat(delays.getDelayNanos(1, 10_000)).isEqualTo(8);
    }

    @Test
    void addsStartedWorkUntilALaterReport() {
        recordBacklog(1, 1000, 0);
        delays.addStartedWork(1, 300, 100);
        delays.addStartedWork(1, 300, 199);
        assertThat(delays.getDelayNanos(1, 200)).isEqualTo(2200);

        delays.addSharedLoads(List.of(new WorkerLoad(1, /* ageMillis= */ 51, 1000, 1)), 200);
        assertThat(delays.getDelayNanos(1, 200)).isEqualTo(2600);

        recordBacklog(1, 1000, 200);
        assertThat(delays.getDelayNanos(1, 200)).isEqualTo(2000);
    }

    @Test
    void avoidsAWorkerThatNeedsMoreCpuTimeAlsoAtTheNextBurst() {
        for (int stage = 1; stage <= 10; stage++) {
            long nanos = 10_000_000L * stage;
            delays.recordStage(
                    IntStream.range(0, 10)
                            .mapToObj(worker -> new CpuCosts.Sample(worker, 5_000_000, worker == 3 ? 3 * nanos : nanos))
                            .toList(),
                    0);
        }

        var _ = delays.pollOwnLoads(60_000);
        assertThat(delays.getDelayNanos(3, 60_000)).isGreaterThan(100_000_000);
        assertThat(delays.getDelayNanos(4, 60_000)).isZero();

        var _ = delays.pollOwnLoads(900_000);
        assertThat(delays.getDelayNanos(3, 900_000)).isNaN();
    }

    @Test
    void keepsALongBacklogUntilItCanHaveDrained() {
        recordBacklog(1, 5_000_000_000L, 0);

        assertThat(delays.getDelayNanos(1, 8_000)).isEqualTo(5e9);
        assertThat(delays.getDelayNanos(1, 8_001)).isNaN();
    }

    @Test
    void learnsTheLoadsThatOtherCoordinatorsHaveHeard() {
        WorkerDelays other = new WorkerDelays();
        LoadTable leader = new LoadTable();
        other.recordReport(new WorkerLoad(1, 0, 9_000, 1), /* transitNanos= */ 500, 7_000);
        other.recordReport(new WorkerLoad(2, 0, 9_000, 1), /* transitNanos= */ 500, 7_000);
        recordBacklog(2, 3_000, 1_050);

        other.pollOwnLoads(7_100).forEach(load -> leader.addLoad(load, 100));
        delays.addSharedLoads(leader.listLoads(100), 1_100);

        double meanBacklogNanos = 6_000;
        assertThat(delays.getDelayNanos(1, 1_100)).isEqualTo(9_000 + meanBacklogNanos);
        assertThat(delays.getDelayNanos(2, 1_100)).isEqualTo(3_000 + meanBacklogNanos);
        assertThat(delays.getDelayNanos(1, 1_001 + LoadTable.MAX_AGE_MILLIS)).isNaN();
        assertThat(other.pollOwnLoads(7_200)).isEmpty();
        assertThat(delays.pollOwnLoads(1_200))
                .extracting(WorkerLoad::workerIndex)
                .containsExactly(2);
    }

    @Test
    void pricesASlowWorkerWithoutBacklogOnlyWhileOthersAreBusy() {
        delays.addSharedLoads(List.of(new WorkerLoad(1, 0, 0, 5), new WorkerLoad(2, 0, 0, 1)), 0);
        assertThat(delays.getDelayNanos(1, 0)).isZero();
        assertThat(delays.isBusy()).isFalse();

        delays.addSharedLoads(List.of(new WorkerLoad(2, 0, 100_000_000, 1)), 1);

        assertThat(delays.getDelayNanos(1, 1)).isGreaterThan(delays.getDelayNanos(2, 1));
        assertThat(delays.isBusy()).isTrue();
    }

    private void recordBacklog(int workerIndex, long backlogNanos, long nowMillis) {
        delays.recordReport(new WorkerLoad(workerIndex, 0, backlogNanos, 1), 0, nowMillis);
    }
}
