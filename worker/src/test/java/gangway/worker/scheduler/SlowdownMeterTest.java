package gangway.worker.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class SlowdownMeterTest {
    private static final long SLICE_CPU_NANOS = 2_000_000;

    private long nowNanos = -7_000_000_000L;
    private final SlowdownMeter meter = new SlowdownMeter(/* coreCount= */ 1, nowNanos);

    @Test
    void ignoresTheLengthOfTheQueueAndIdleTime() {
        meter.addThread(nowNanos);
        meter.removeThread(new Slice(0, 0, nowNanos));
        nowNanos += 60_000_000_000L;
        for (int index = 0; index < 50; index++) {
            meter.addThread(nowNanos);
        }

        runSlices(/* elapsedNanos= */ SLICE_CPU_NANOS);

        assertThat(meter.getSlowdown()).isEqualTo(1);
    }

    @Test
    void followsStopsBetweenSlicesAndTheirEnd() {
        runSlices(/* elapsedNanos= */ 5 * SLICE_CPU_NANOS);
        assertThat(meter.getSlowdown()).isCloseTo(5, within(0.5));

        runSlices(/* elapsedNanos= */ SLICE_CPU_NANOS);
        assertThat(meter.getSlowdown()).isCloseTo(1, within(0.05));
    }

    @Test
    void keepsItsValueThroughAShortIdleTimeOnly() {
        runSlices(/* elapsedNanos= */ 5 * SLICE_CPU_NANOS);

        nowNanos += 1_000_000_000;
        runSlice(SLICE_CPU_NANOS);
        assertThat(meter.getSlowdown()).isGreaterThan(4);

        nowNanos += 20_000_000_000L;
        runSlice(SLICE_CPU_NANOS);
        assertThat(meter.getSlowdown()).isLessThan(1.1);
    }

    private void runSlice(long elapsedNanos) {
        meter.addThread(nowNanos);
        nowNanos += elapsedNanos;
        meter.removeThread(new Slice(SLICE_CPU_NANOS, SLICE_CPU_NANOS, nowNanos));
    }

    private void runSlices(long elapsedNanos) {
        for (int index = 0; index < 1000; index++) {
            runSlice(elapsedNanos);
        }
    }
}
