package gangway.control.health;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.protocol.ClusterHealth;
import gangway.control.protocol.WorkerLoad;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WorkerHealthTest {
    private static final int WORKER_COUNT = 8;
    private static final int SLOW_WORKER = 3;

    private final WorkerHealth health = new WorkerHealth();

    @Test
    void avoidsADegradedWorkerEvenIfAnotherIsOverloaded() {
        health.setClusterHealth(
                new ClusterHealth(Set.of(), Set.of(), Set.of(), Set.of(), Set.of(SLOW_WORKER), Set.of()), 0);
        for (int worker = 0; worker < WORKER_COUNT; worker++) {
            recordBacklog(worker, worker == 0 ? 9_000_000_000L : 1_000_000_000, 0);
        }

        assertThat(health.drawAvoidedWorkers(new Random(1), 0)).containsExactly(SLOW_WORKER);
    }

    @Test
    void countsPlannedWorkInsteadOfEarlierDelaysAfterAVerdict() {
        for (int worker = 0; worker <= 4; worker++) {
            recordBacklog(worker, 1_000L * worker, 0);
        }
        assertThat(health.getPlannedNanos(1, 0)).isNaN();

        health.setClusterHealth(new ClusterHealth(Set.of(7), Set.of(), Set.of(), Set.of(), Set.of(), Set.of()), 0);
        health.addQueuedWork(1, 500, 0);
        health.addQueuedWork(1, -500, 0);

        assertThat(health.getDelayNanos(4, 0)).isEqualTo(2_000);
        assertThat(health.getPlannedNanos(1, 0)).isEqualTo(500);
        assertThat(health.getPlannedNanos(1, WorkerDelays.REBALANCING_MILLIS)).isNaN();
    }

    @Test
    void avoidsASlowWorkerUnlessAnotherIsOverloaded() {
        health.setClusterHealth(
                new ClusterHealth(Set.of(), Set.of(), Set.of(SLOW_WORKER), Set.of(), Set.of(), Set.of()), 0);
        for (int worker = 0; worker < WORKER_COUNT; worker++) {
            recordBacklog(worker, worker == SLOW_WORKER ? 9_000_000_000L : 1_000_000_000, 0);
        }
        assertThat(health.drawAvoidedWorkers(new Random(1), 0)).containsExactly(SLOW_WORKER);

        recordBacklog(SLOW_WORKER + 1, 9_000_000_000L, 0);

        assertThat(health.drawAvoidedWorkers(new Random(1), 0)).isEmpty();
    }

    private void recordBacklog(int workerIndex, long backlogNanos, long nowMillis) {
        health.recordReport(new WorkerLoad(workerIndex, 0, backlogNanos, 1), 0, nowMillis);
    }
}
