package gangway.worker.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunQueueTest {
    private static final long SLICE_NANOS = 1_000_000;

    private final RunQueue<String> queue = new RunQueue<>();
    private final Map<String, RunQueue.Team<String>> teams = new HashMap<>();

    @Test
    void sharesByWeightWhateverTheThreadCount() {
        addThreads("flood", 1, 48);
        addThreads("finance", 3, 1);

        assertThat(Collections.frequency(runSlices(400), "finance")).isBetween(299, 301);
    }

    @Test
    void givesIdleTeamNoCredit() {
        addThreads("busy", 1, 1);
        runSlices(1_000);
        addThreads("idle", 1, 1);

        assertThat(Collections.frequency(runSlices(100), "idle")).isBetween(49, 51);
    }

    @Test
    void prefersLeastServiceUntilMaximumDelay() {
        RunQueue.Team<String> team = queue.configureTeam("finance", 1);
        queue.addThread("long", team, 3_600_000 * SLICE_NANOS, 0);
        queue.addThread("short", team, 0, RunQueue.MAX_DELAY_NANOS - 1);
        queue.addThread("late", team, 0, RunQueue.MAX_DELAY_NANOS + 1);

        assertThat(Stream.generate(queue::pollThread).limit(4)).containsExactly("short", "long", "late", null);
    }

    private void addThreads(String team, double weight, int threadCount) {
        teams.put(team, queue.configureTeam(team, weight));
        for (int index = 0; index < threadCount; index++) {
            queue.addThread(team, teams.get(team), 0, 0);
        }
    }

    /** Simulates one core, and returns the team of each slice. */
    private List<String> runSlices(int sliceCount) {
        List<String> order = new ArrayList<>();
        for (int index = 0; index < sliceCount; index++) {
            String team = queue.pollThread();
            order.add(team);
            queue.chargeTeam(teams.get(team), SLICE_NANOS);
            queue.addThread(team, teams.get(team), 0, 0);
        }
        return order;
    }
}
