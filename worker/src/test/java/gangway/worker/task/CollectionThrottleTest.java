package gangway.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.node.quota.ResourceOwner;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CollectionThrottleTest {
    private final MemoryPool pool = new MemoryPool(64 << 20, 64);
    private final CollectionThrottle throttle = pool.getThrottle();

    @Test
    void delaysOnlyTheDominantTeamAndOnlyBesideAnother() {
        long laterNanos = System.nanoTime() + TimeUnit.HOURS.toNanos(1);
        pool.openQuery(new ResourceOwner("large", _ -> {}), 1).reserve(32 << 20);
        try (var _ = pool.openQuery(new ResourceOwner("small", _ -> {}), 1)) {
            throttle.recordPause(TimeUnit.MILLISECONDS.toNanos(40), laterNanos);
            assertThat(throttle.mustWait("large")).isFalse();

            throttle.recordPause(TimeUnit.MILLISECONDS.toNanos(200), laterNanos);
            assertThat(throttle.mustWait("large")).isTrue();
            assertThat(throttle.mustWait("small")).isFalse();
        }
        assertThat(throttle.mustWait("large")).isFalse();
    }
}
