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
    private static final int CREDIT_SLICE_COUNT = 10;

    private final RunQueue<String> queue = new RunQueue<>(CREDIT_SLICE_COUNT * SLICE_NANOS);
    private final Map<String, RunQueue.Team<String>> teams = new HashMap<>();

    @Test
    void sharesByWeightWhateverTheThreadCount() {
        addThreads("flood", 1, 48);
        addThreads("finance", 3, 1);

        assertThat(Collections.frequency(runSlices(400), "finance")).isBetween(299, 301);
    }

    @Test
    void boundsCreditOfIdleTeam() {
        addThreads("busy", 1, 1);
        runSlices(1_000);
        addThreads("idle", 1, 1);

        assertThat(queue.computeLagNanos(teams.get("busy"))).isLessThan(-SLICE_NANOS);
        assertThat(runSlices(CREDIT_SLICE_COUNT)).containsOnly("idle");
        assertThat(Collections.frequency(runSlices(100), "idle")).isBetween(49, 51);
    }

    @Test
    void ordersThreadsOfTeamByUpdatedDeadline() {
        RunQueue.Team<String> team = queue.configureTeam("finance", 1);
        queue.addThread("failed", team, 3);
        queue.addThread("long", team, 2);
        queue.addThread("short", team, 1);

        queue.updateDeadlines(team, "failed"::equals, 0);

        assertThat(Stream.generate(queue::pollThread).limit(4)).containsExactly("failed", "short", "long", null);
    }

    private void addThreads(String team, double weight, int threadCount) {
        teams.put(team, queue.configureTeam(team, weight));
        for (int index = 0; index < threadCount; index++) {
            queue.addThread(team, teams.get(team), 0);
        }
    }

    /** Simulates one core, and returns the team of each slice. */
    private List<String> runSlices(int sliceCount) {
        List<String> order = new ArrayList<>();
        for (int index = 0; index < sliceCount; index++) {
            String team = queue.pollThread();
            order.add(team);
            queue.chargeTeam(teams.get(team), SLICE_NANOS);
            queue.addThread(team, teams.get(team), 0);
        }
        return order;
    }
}
