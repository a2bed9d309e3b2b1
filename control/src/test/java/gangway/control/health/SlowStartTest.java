package gangway.control.health;

import static gangway.control.health.SlowStart.DURATION_MILLIS;
import static gangway.control.health.SlowStart.MAX_WARM_UP_MILLIS;
import static gangway.control.health.SlowStart.REPORT_DELAY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowStartTest {
    private static final int WORKER_COUNT = 16;
    private static final int PLAN_COUNT = 1000;

    private SlowStart slowStart = new SlowStart(/* expectsWarmUps= */ false);
    private final Random random = new Random(1);

    @Test
    void raisesTheShareOfARestartedWorkerGradually() {
        updateWorkers(0);
        assertThat(countPlansWithFirstWorker(0)).isEqualTo(PLAN_COUNT);

        updateWorkers(2);
        assertThat(countPlansWithFirstWorker(0)).isZero();
        assertThat(countPlansWithFirstWorker(DURATION_MILLIS / 2)).isBetween(200L, 300L);
        assertThat(countPlansWithFirstWorker(DURATION_MILLIS)).isEqualTo(PLAN_COUNT);
    }

    @Test
    void avoidsNoWorkerIfManyHaveRestarted() {
        updateWorkers(0);
        updateWorkers(3);
        assertThat(countPlansWithFirstWorker(0)).isEqualTo(PLAN_COUNT);
    }

    @Test
    void avoidsARestartedRackUntilItsWarmUpEnds() {
        updateWorkers(0);
        updateWorkers(5);
        slowStart.setWarmingWorkers(Set.of(0, 1, 2, 3, 4), 100);
        assertThat(countPlansWithFirstWorker(2 * DURATION_MILLIS)).isZero();
        assertThat(slowStart.isAwaitingWarmUp(0, 2 * DURATION_MILLIS)).isTrue();

        slowStart.setWarmingWorkers(Set.of(1, 2, 3, 4), 4 * DURATION_MILLIS);
        assertThat(slowStart.isAwaitingWarmUp(0, 4 * DURATION_MILLIS)).isFalse();
        assertThat(countPlansWithFirstWorker(9 * DURATION_MILLIS / 2)).isBetween(200L, 300L);
    }

    @Test
    void avoidsARestartedRackBeforeItsReportsArrive() {
        slowStart = new SlowStart(/* expectsWarmUps= */ true);
        updateWorkers(0);
        updateWorkers(5);
        assertThat(countPlansWithFirstWorker(REPORT_DELAY_MILLIS - 1)).isZero();
        assertThat(countPlansWithFirstWorker(REPORT_DELAY_MILLIS)).isEqualTo(PLAN_COUNT);
    }

    @Test
    void stopsWaitingForAWarmUpThatDoesNotEnd() {
        updateWorkers(0);
        updateWorkers(1);
        slowStart.setWarmingWorkers(Set.of(0), 100);
        assertThat(countPlansWithFirstWorker(MAX_WARM_UP_MILLIS - 1)).isZero();
        assertThat(slowStart.isAwaitingWarmUp(0, MAX_WARM_UP_MILLIS)).isFalse();
        assertThat(countPlansWithFirstWorker(MAX_WARM_UP_MILLIS + DURATION_MILLIS))
                .isEqualTo(PLAN_COUNT);
    }

    @Test
    void usesTheLastWorkersToWarmUpAfterAStartOfMostWorkers() {
        updateWorkers(0);
        updateWorkers(8);
        slowStart.setWarmingWorkers(Set.of(0, 1, 2, 3, 4, 5, 6, 7), 100);
        assertThat(countPlansWithFirstWorker(100)).isEqualTo(PLAN_COUNT);

        slowStart.setWarmingWorkers(Set.of(0), 200);
        assertThat(countPlansWithFirstWorker(200)).isEqualTo(PLAN_COUNT);
        assertThat(slowStart.isAwaitingWarmUp(0, 200)).isFalse();
    }

    private void updateWorkers(int restartedCount) {
        WorkerIdentity identity = new WorkerIdentity("worker", 1, "localhost:1", "localhost", 256, 1);
        slowStart.updateWorkers(
                IntStream.range(0, WORKER_COUNT)
                        .mapToObj(index -> new Worker(
                                index,
                                identity,
                                index + (index < restartedCount ? 100 : 1),
                                true,
                                Worker.Membership.ACTIVE))
                        .toList(),
                0);
    }

    private long countPlansWithFirstWorker(long nowMillis) {
        return IntStream.range(0, PLAN_COUNT)
                .filter(_ -> !slowStart.drawAvoidedWorkers(random, nowMillis).contains(0))
                .count();
    }
}
