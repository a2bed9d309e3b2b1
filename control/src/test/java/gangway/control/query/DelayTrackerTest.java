package gangway.control.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DelayTrackerTest {
    private final DelayTracker tracker = new DelayTracker(4);

    @ParameterizedTest
    @CsvSource({"0, 0, 3", "8, 0, 10", "8, 25, 25"})
    void waitsForAsLongAsTheLostWorkWouldTake(long serviceSeconds, long toleranceTicks, int expectedTickCount) {
        long serviceNanos = Duration.ofSeconds(serviceSeconds).toNanos();
        int tickCount = 1;
        while (!tracker.advanceTick(OptionalLong.of(serviceNanos), toleranceTicks)) {
            tickCount++;
        }

        assertThat(tickCount).isEqualTo(expectedTickCount);
    }

    @Test
    void keepsAQueryThatAlsoWaitsForOtherCauses() {
        for (int tick = 0; tick < 100; tick++) {
            boolean needsCore = tick % DelayTracker.MIN_TICK_COUNT != 0;

            assertThat(tracker.advanceTick(needsCore ? OptionalLong.of(0) : OptionalLong.empty(), 0))
                    .isFalse();
        }
    }
}
