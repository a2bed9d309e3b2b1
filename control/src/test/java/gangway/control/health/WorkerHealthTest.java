package gangway.control.health;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.protocol.ClusterHealth;
import gangway.control.protocol.WorkerLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

    @Test
    void prefersSlowWorkersToAWarmingOneWhileAnotherStops() {
        int warmingWorker = 0;
        int stoppingWorker = 1;
        WorkerIdentity identity = new WorkerIdentity("worker", 1, "localhost:1", "localhost", 256, 1);
        List<Worker> workers = IntStream.range(0, WORKER_COUNT)
                .mapToObj(index -> new Worker(index, identity, 1, true, Worker.Membership.ACTIVE))
                .collect(Collectors.toCollection(ArrayList::new));
        health.updateWorkers(workers, 0);
        workers.set(warmingWorker, new Worker(warmingWorker, identity, 2, true, Worker.Membership.ACTIVE));
        health.updateWorkers(workers, 0);

        health.setClusterHealth(
                new ClusterHealth(Set.of(), Set.of(), Set.of(SLOW_WORKER), Set.of(), Set.of(), Set.of(warmingWorker)),
                0);
        assertThat(health.drawAvoidedWorkers(new Random(1), 0)).containsExactly(warmingWorker);

        health.setClusterHealth(
                new ClusterHealth(
                        Set.of(), Set.of(stoppingWorker), Set.of(), Set.of(), Set.of(), Set.of(warmingWorker)),
                0);
        assertThat(health.drawAvoidedWorkers(new Random(1), 0))
                .containsExactlyInAnyOrder(warmingWorker, stoppingWorker);
    }

    private void recordBacklog(int workerIndex, long backlogNanos, long nowMillis) {
        health.recordReport(new WorkerLoad(workerIndex, 0, backlogNanos, 1), 0, nowMillis);
    }
}
