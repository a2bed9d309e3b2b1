package gangway.worker.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CpuObserverTest {
    /** Each case is one second of a worker with one core. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "saturated, 0, 1000, 1000, 1000, 1",
        "stopped by a quota between its slices, 800, 10, 10, 20, 5",
        "sharing its core with other processes, 0, 1000, 200, 200, 5",
        "sharing its core with its own compiler, 0, 1000, 100, 1000, 1",
        "nearly idle with one long slice, 0, 50, 1, 5, 1"
    })
    void computesSlowdown(
            String label, long lateMillis, long sliceMillis, long sliceCpuMillis, long processMillis, double expected) {
        CpuObserver.Totals end = new CpuObserver.Totals(
                MILLISECONDS.toNanos(1000),
                MILLISECONDS.toNanos(lateMillis),
                MILLISECONDS.toNanos(sliceMillis),
                MILLISECONDS.toNanos(sliceCpuMillis),
                MILLISECONDS.toNanos(processMillis));

        assertThat(CpuObserver.computeSlowdown(new CpuObserver.Totals(0, 0, 0, 0, 0), end, 1))
                .as(label)
                .isEqualTo(expected);
    }
}
