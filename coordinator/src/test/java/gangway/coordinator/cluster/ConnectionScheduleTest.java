package gangway.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ConnectionScheduleTest {
    private final ConnectionSchedule schedule = new ConnectionSchedule();
    private final List<Worker> workers = new ArrayList<>();
    private long registrationIndex;

    @ParameterizedTest
    @ValueSource(ints = {2, 41, 513, 1_024})
    void connectsEachPairOnce(int workerCount) {
        addWorkers(workerCount);
        List<ConnectionSchedule.Turn> turns = runTicks();
        assertThat(turns).hasSize(workerCount);
        for (int index = 0; index < workerCount; index++) {
            assertThat(turns.get(index).worker()).isEqualTo(workers.get(index));
            assertThat(turns.get(index).peers())
                    .isEqualTo(workers.subList(0, index).reversed());
        }
        assertThat(runTicks()).isEmpty();
    }

    @Test
    void connectsARestartedWorkerToAllOthers() {
        addWorkers(1_000);
        runTicks();
        workers.set(3, registerWorker(3));
        assertThat(runTicks()).singleElement().satisfies(turn -> {
            assertThat(turn.worker().index()).isEqualTo(3);
            assertThat(turn.peers()).hasSize(999);
        });
    }

    @Test
    void connectsTheRowsAndColumnsOfTheCurrentGridInALargerCluster() {
        addWorkers(1_500);
        runTicks();
        addWorkers(524);
        // The grid now has 45 columns, and worker 47 is the third in the second row.
        assertThat(runTicks())
                .filteredOn(turn -> turn.worker().index() == 45 * 20 + 2)
                .singleElement()
                .satisfies(
                        turn -> assertThat(turn.peers()).hasSize(22).contains(workers.get(47), workers.get(45 * 20)));
    }

    private void addWorkers(int count) {
        IntStream.range(0, count).forEach(_ -> workers.add(registerWorker(workers.size())));
    }

    private Worker registerWorker(int index) {
        WorkerIdentity identity = new WorkerIdentity("worker-" + index, 1, "host:" + (index + 1), "host", 8, 1);
        return new Worker(index, identity, ++registrationIndex, true, Worker.Membership.ACTIVE);
    }

    private List<ConnectionSchedule.Turn> runTicks() {
        List<ConnectionSchedule.Turn> turns = new ArrayList<>();
        for (int tick = 0; tick < ConnectionSchedule.MAX_TICK_COUNT; tick++) {
            turns.addAll(schedule.advanceTick(workers));
        }
        return turns;
    }
}
