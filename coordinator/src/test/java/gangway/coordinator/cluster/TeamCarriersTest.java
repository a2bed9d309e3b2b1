package gangway.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TeamCarriersTest {
    private final Semaphore entries = new Semaphore(0);
    private final CountDownLatch exit = new CountDownLatch(1);

    @Test
    void runsAnotherTeamWhileOneHoldsAllItsPermits() throws Exception {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index <= TeamCarriers.PERMITS_PER_TEAM; index++) {
                var _ = executor.submit(() -> TeamCarriers.callForTeam(() -> "busy", this::awaitExit));
            }
            entries.acquire(TeamCarriers.PERMITS_PER_TEAM);

            boolean exceedsLimit =
                    TeamCarriers.callForTeam(() -> "other", () -> entries.tryAcquire(50, TimeUnit.MILLISECONDS));

            exit.countDown();
            assertThat(exceedsLimit).isFalse();
        }
        assertThat(entries.availablePermits()).isEqualTo(1);
    }

    @Test
    void holdsNoPermitDuringAWait() throws Exception {
        int threadCount = 3 * TeamCarriers.PERMITS_PER_TEAM;
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < threadCount; index++) {
                var _ = executor.submit(
                        () -> TeamCarriers.callForTeam(() -> "idle", () -> TeamCarriers.callBlocking(this::awaitExit)));
            }

            boolean areAllWaiting = entries.tryAcquire(threadCount, 1, TimeUnit.MINUTES);

            exit.countDown();
            assertThat(areAllWaiting).isTrue();
        }
    }

    private boolean awaitExit() throws InterruptedException {
        entries.release();
        return exit.await(2, TimeUnit.MINUTES);
    }
}
