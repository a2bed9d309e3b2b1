package gangway.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailingHostsTest {
    private static final int[] WORKERS = IntStream.range(0, 30).toArray();

    private final FailingHosts hosts = new FailingHosts();

    @Test
    void avoidsAllWorkersOfHostAfterItsSecondFailure() {
        IntFunction<String> hostByWorker = worker -> "host-" + worker / 3;
        hosts.recordFailure(List.of(0, 1, 9), hostByWorker);
        assertThat(hosts.findAvoidedWorkers(WORKERS, hostByWorker)).isEmpty();

        hosts.recordFailure(List.of(2, 20), hostByWorker);
        assertThat(hosts.findAvoidedWorkers(WORKERS, hostByWorker)).containsExactlyInAnyOrder(0, 1, 2);
    }

    @Test
    void keepsOnlyHostOfCluster() {
        hosts.recordFailure(List.of(0), _ -> "localhost");
        hosts.recordFailure(List.of(1), _ -> "localhost");

        assertThat(hosts.findAvoidedWorkers(WORKERS, _ -> "localhost")).isEmpty();
    }
}
