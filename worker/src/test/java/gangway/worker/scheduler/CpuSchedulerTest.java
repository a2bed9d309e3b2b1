package gangway.worker.scheduler;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import gangway.control.ticket.WorkerGrant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class CpuSchedulerTest {
    private static final int MAX_NICE_VALUE = 19;

    /** The index of the nice value among the fields of a stat file that follow the thread's name. */
    private static final int NICE_FIELD_INDEX = 16;

    /** The running time after which a team that has a core to itself is no longer light. */
    private static final long HEAVY_NANOS = Duration.ofMillis(400).toNanos();

    private interface ThreadBody<T> {
        T run(ScheduledThread self) throws Exception;
    }

    private final CpuScheduler scheduler = CpuScheduler.start(1);
    private final AtomicBoolean isFinished = new AtomicBoolean();

    @Test
    void runsAtMostOneThreadMoreThanThereAreCores() throws Exception {
        AtomicInteger runningCount = new AtomicInteger();
        List<Future<Integer>> peakCounts = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            peakCounts.add(startThread("team" + index % 4, self -> {
                int peakCount = 0;
                for (int round = 0; round < 5; round++) {
                    peakCount = Math.max(peakCount, runningCount.incrementAndGet());
                    for (long endNanos = self.getRunningNanos() + 200_000; self.getRunningNanos() < endNanos; ) {
                        Thread.onSpinWait();
                    }
                    runningCount.decrementAndGet();
                    self.runBlocking(() -> Thread.sleep(1));
                }
                return peakCount;
            }));
        }

        assertThat(peakCounts)
                .allSatisfy(peakCount -> assertThat(peakCount.get()).isBetween(1, 2));
    }

    @ParameterizedTest
    @CsvSource({"20, false, true", "40, false, false", "160, true, true", "200, true, false"})
    void countsLargerWritesThanQueriesAsShort(long estimatedMillis, boolean isWrite, boolean isShort) {
        long estimatedNanos = Duration.ofMillis(estimatedMillis).toNanos();

        CpuAccount account = scheduler.openAccount(createGrant("feed"), estimatedNanos, 1, estimatedNanos, isWrite);

        assertThat(account.deadline.isShort()).isEqualTo(isShort);
    }

    @Test
    void runningTimeNeverDecreasesUnderLockContention() throws Exception {
        ReentrantLock lock = new ReentrantLock(/* fair= */ true);
        List<Future<Long>> smallestSteps = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            smallestSteps.add(startThread("team" + index, self -> {
                long smallestStepNanos = Long.MAX_VALUE;
                for (int round = 0; round < 20_000; round++) {
                    self.passCheckpoint();
                    long previousNanos = self.getRunningNanos();
                    lock.lock();
                    try {
                        smallestStepNanos = Math.min(smallestStepNanos, self.getRunningNanos() - previousNanos);
                    } finally {
                        lock.unlock();
                    }
                }
                return smallestStepNanos;
            }));
        }

        assertThat(smallestSteps).allSatisfy(step -> assertThat(step.get()).isNotNegative());
    }

    @Test
    void givesCoreOfSuspendedAndBusyThreadsToOthers() throws Exception {
        Future<Boolean> busy = startThread("finance", self -> {
            while (!isFinished.get()) {
                self.passCheckpoint();
            }
            return true;
        });
        Future<Boolean> wasResumed = startThread("finance", self -> {
            AtomicBoolean isResumed = new AtomicBoolean();
            var _ = startThread("finance", _ -> {
                isResumed.set(true);
                self.resume();
                return true;
            });
            self.suspend();
            isFinished.set(true);
            return isResumed.get();
        });

        assertThat(List.of(wasResumed.get(), busy.get())).containsOnly(true);
    }

    @Test
    void runsOtherTeamBesideStepWithoutCheckpoint() throws Exception {
        occupyCore();

        assertThat(startThread("finance", _ -> isFinished.getAndSet(true)).get())
                .isFalse();
    }

    @Test
    void runsLightTeamBesideTwoTeamsWithoutCheckpoints() throws Exception {
        occupyCore();
        CountDownLatch secondStart = new CountDownLatch(1);
        var _ = startThread("second_flood", _ -> {
            secondStart.countDown();
            return spinUntilFinished();
        });
        secondStart.await();

        Future<Boolean> light = startThread("finance", _ -> true);
        for (int tickIndex = 0; tickIndex < 100 && !light.isDone(); tickIndex++) {
            scheduler.onTick(/* isMemoryScarce= */ false);
            Thread.sleep(10);
        }
        boolean hasRun = light.isDone();
        isFinished.set(true);

        assertThat(hasRun).isTrue();
    }

    @Test
    void givesEachStalledTeamAtMostOneSpareCarrier() throws Exception {
        AtomicInteger startedCount = new AtomicInteger();
        for (int index = 0; index < 9; index++) {
            var _ = startThread("flood" + index % 3, _ -> {
                startedCount.incrementAndGet();
                return spinUntilFinished();
            });
        }
        try {
            for (int tickIndex = 0; tickIndex < 100 || (tickIndex < 1000 && startedCount.get() < 3); tickIndex++) {
                scheduler.onTick(/* isMemoryScarce= */ false);
                Thread.sleep(10);
            }

            assertThat(startedCount).hasValue(3);
        } finally {
            isFinished.set(true);
        }
    }

    @Test
    void continuesSuccessorOfLockWithoutFreeCore() throws Exception {
        ReentrantLock lock = new ReentrantLock();
        Future<Boolean> wasFinished;
        lock.lock();
        try {
            wasFinished = startThread("flood", _ -> {
                lock.lock();
                try {
                    return isFinished.getAndSet(true);
                } finally {
                    lock.unlock();
                }
            });
            while (!lock.hasQueuedThreads()) {
                Thread.sleep(1);
            }
            occupyCore();
        } finally {
            lock.unlock();
        }

        assertThat(wasFinished.get()).isFalse();
    }

    @Test
    void runsChildThreadWithoutCore() throws Exception {
        Future<Boolean> parent = startThread("finance", _ -> {
            Thread.startVirtualThread(() -> isFinished.set(true));
            return spinUntilFinished();
        });

        assertThat(parent.get()).isTrue();
    }

    @Test
    void lowersKernelPriorityOfHeavyTeamOnly() throws Exception {
        int initialValue = readNiceValue();
        Future<Integer> heavyValue = startThread("flood", self -> {
            while (self.getRunningNanos() < HEAVY_NANOS) {
                self.passCheckpoint();
            }
            self.passCheckpoint();
            return readNiceValue();
        });

        assertThat(heavyValue.get())
                .isEqualTo(Math.min(initialValue + Carrier.BACKGROUND_NICE_INCREMENT, MAX_NICE_VALUE));
        assertThat(startThread("finance", _ -> readNiceValue()).get()).isEqualTo(initialValue);
    }

    @Test
    void lockSuccessorKeepsNormalPriorityIfBackgroundThreadWakesIt() throws Exception {
        FutureTask<Integer> successorValue = new FutureTask<>(CpuSchedulerTest::readNiceValue);
        Thread.ofPlatform().start(() -> {
            KernelThreads.increaseNiceValue(Carrier.BACKGROUND_NICE_INCREMENT);
            scheduler.lockSuccessorPool.execute(successorValue);
        });

        assertThat(successorValue.get()).isEqualTo(readNiceValue());
    }

    @Test
    void countsOnlyComputationAsCpuTime() throws Exception {
        Process sleeper = new ProcessBuilder("sleep", "0.6").start();
        Future<Long> cpuNanos = startThread("finance", self -> {
            // A read from a pipe blocks the carrier too.
            sleeper.getInputStream().readAllBytes();
            return self.getCpuNanos();
        });

        assertThat(cpuNanos.get()).isBetween(1L, Duration.ofMillis(300).toNanos());
    }

    @Test
    void reportsTheLimitedEstimatesOfWaitingQueriesAsItsBacklog() throws Exception {
        occupyCore();
        List<Future<Boolean>> results = LongStream.of(0, 40_000_000, Long.MAX_VALUE)
                .mapToObj(localCpuNanos -> startThread("flood", localCpuNanos, _ -> true))
                .toList();

        long backlogNanos = scheduler.estimateBacklogNanos();
        isFinished.set(true);
        for (Future<Boolean> result : results) {
            result.get();
        }

        assertThat(Duration.ofNanos(backlogNanos)).hasMillis(3 + 40 + 250);
        assertThat(scheduler.estimateBacklogNanos()).isZero();
    }

    /** Returns once a thread of the team "flood" holds the core, which it keeps until {@link #isFinished} is set. */
    private void occupyCore() throws InterruptedException {
        CountDownLatch start = new CountDownLatch(1);
        var _ = startThread("flood", _ -> {
            start.countDown();
            return spinUntilFinished();
        });
        start.await();
    }

    private boolean spinUntilFinished() {
        while (!isFinished.get()) {
            Thread.onSpinWait();
        }
        return true;
    }

    private <T> Future<T> startThread(String team, ThreadBody<T> body) {
        return startThread(team, /* localCpuNanos= */ 0, body);
    }

    private <T> Future<T> startThread(String team, long localCpuNanos, ThreadBody<T> body) {
        AtomicReference<ScheduledThread> thread = new AtomicReference<>();
        FutureTask<T> result = new FutureTask<>(() -> body.run(requireNonNull(thread.get())));
        thread.set(scheduler
                .openAccount(createGrant(team), 0, 1, localCpuNanos, /* isWrite= */ false)
                .createThread(result));
        requireNonNull(thread.get()).start();
        return result;
    }

    private static WorkerGrant createGrant(String team) {
        return new WorkerGrant(1, 1, 1, team, 48, 1, 0, 1, 0, false, 0, 0, 0);
    }

    private static int readNiceValue() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(Splitter.on(' ')
                .splitToList(status.substring(status.lastIndexOf(')') + 2))
                .get(NICE_FIELD_INDEX));
    }
}
