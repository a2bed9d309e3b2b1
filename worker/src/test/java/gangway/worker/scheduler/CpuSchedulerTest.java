package gangway.worker.scheduler;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class CpuSchedulerTest {
    @Test
    void neverRunsMoreThreadsThanCores() throws Exception {
        CpuScheduler.CpuAccount account = new CpuScheduler(2).openAccount("finance", 1, 0, 0);
        AtomicInteger runningCount = new AtomicInteger();
        AtomicInteger peakCount = new AtomicInteger();
        CountDownLatch exits = new CountDownLatch(20);
        for (int index = 0; index < 20; index++) {
            startThread(account, self -> {
                for (int round = 0; round < 5; round++) {
                    peakCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
                    runningCount.decrementAndGet();
                    self.releaseCore();
                    self.acquireCore();
                }
                exits.countDown();
            });
        }
        exits.await();

        assertThat(peakCount.get()).isLessThanOrEqualTo(2);
    }

    @Test
    void givesCoreOfSuspendedAndBusyThreadsToOthers() throws Exception {
        CpuScheduler.CpuAccount account = new CpuScheduler(1).openAccount("finance", 1, 0, 0);
        BlockingQueue<String> exits = new LinkedBlockingQueue<>();
        AtomicBoolean isResumed = new AtomicBoolean();
        CpuScheduler.ScheduledThread suspended = startThread(account, self -> {
            self.suspend();
            exits.add("suspended");
            isResumed.set(true);
        });
        startThread(account, self -> {
            while (!isResumed.get()) {
                self.passCheckpoint();
            }
            exits.add("busy");
        });
        startThread(account, _ -> {
            suspended.resume();
            exits.add("resumer");
        });

        assertThat(List.of(exits.take(), exits.take(), exits.take())).containsExactly("resumer", "suspended", "busy");
    }

    private static CpuScheduler.ScheduledThread startThread(
            CpuScheduler.CpuAccount account, Consumer<CpuScheduler.ScheduledThread> body) {
        AtomicReference<CpuScheduler.ScheduledThread> thread = new AtomicReference<>();
        thread.set(account.createThread(() -> body.accept(thread.get())));
        thread.get().start();
        return thread.get();
    }

    @Test
    void excludesTimeWithoutComputationFromCpuTime() {
        CompletableFuture<Long> cpuNanos = new CompletableFuture<>();
        AtomicReference<CpuScheduler.ScheduledThread> thread = new AtomicReference<>();
        thread.set(new CpuScheduler(1).openAccount("finance", 1, 0, 0).createThread(() -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(400));
            cpuNanos.complete(requireNonNull(thread.get()).getCpuNanos());
        }));
        requireNonNull(thread.get()).start();

        assertThat(cpuNanos.join()).isBetween(1L, Duration.ofMillis(200).toNanos());
    }
}
