package gangway.control.health;

import static gangway.control.health.SlowStart.DURATION_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowStartTest {
    private static final int WORKER_COUNT = 16;
    private static final int PLAN_COUNT = 1000;

    private final SlowStart slowStart = new SlowStart();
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
                .filter(_ -> !slowStart
                        .drawAvoidedWorkers(WORKER_COUNT, random, nowMillis)
                        .contains(0))
                .count();
    }
}
