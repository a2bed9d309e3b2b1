package gangway.node.idle;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class IdleThrottleTest {
    @Test
    void keepsWaitingAfterBurstOfQueriesHasEnded() throws IOException {
        AtomicInteger pollCount = new AtomicInteger();
        IdleThrottle throttle = new IdleThrottle(
                () -> {
                    if (pollCount.incrementAndGet() == 5) {
                        Thread.currentThread().interrupt();
                    }
                    return Duration.ofMinutes(1).toNanos();
                },
                /* countsNiceAsIdle= */ false);

        assertThatThrownBy(throttle::awaitIdleCpu).isInstanceOf(InterruptedException.class);
    }
}
