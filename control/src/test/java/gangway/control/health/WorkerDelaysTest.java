package gangway.control.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WorkerDelaysTest {
    private final WorkerDelays delays = new WorkerDelays();

    @Test
    void keepsTheLatestDelayOfEachWorker() {
        delays.recordDelay(1, 400, 0);
        delays.recordDelay(1, 300, 100);

        assertThat(delays.getDelayNanos(1, 200)).isEqualTo(300);
        assertThat(delays.getDelayNanos(2, 200)).isNaN();
    }

    @Test
    void discardsDelayOfWorkerThatPlansNoLongerUse() {
        delays.recordDelay(1, 400, 0);
        assertThat(delays.getDelayNanos(1, 10_000)).isNaN();

        delays.recordDelay(1, 8, 10_000);
        assertThat(delays.getDelayNanos(1, 10_000)).isEqualTo(8);
    }
}
