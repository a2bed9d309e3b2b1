package gangway.worker.health;

import com.google.common.collect.EvictingQueue;
import com.google.common.util.concurrent.Uninterruptibles;
import gangway.control.health.SpeedMonitor;
import gangway.control.protocol.ManagerMessage.SpeedReport;
import gangway.control.protocol.Timeouts;
import gangway.node.NodeTimer;
import gangway.rpc.query.LinkMonitor;
import gangway.worker.scheduler.CpuScheduler;
import gangway.worker.scheduler.KernelThreads;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Observes this worker's machine while queries run, tests it on request, and reports both to the managers' {@link SpeedMonitor}.
 * Thread-safe. See journal/slow-machines.md.
 */
public final class SpeedMeter {
    /** The observation ends this long after the last query. */
    public static final Duration IDLE_DELAY = Duration.ofSeconds(2);

    private static final Duration TIMER_DELAY = Duration.ofMillis(10);
    private static final Duration OBSERVATION_INTERVAL = Duration.ofMillis(400);

    /** Longer than the 100 ms in which a CPU quota is renewed. */
    private static final Duration TEST_DURATION = Duration.ofMillis(150);

    /** A report has the segments of this many ticks. */
    private static final int SEGMENT_TICK_COUNT = 6;

    private static final double MIN_DEGRADED_SLOWDOWN = 3;

    /** The managers repeat their verdict with each request for a test. */
    private static final long VERDICT_RETENTION_MILLIS = 3_000;

    private final NodeTimer timer;
    private final CpuScheduler scheduler;
    private final LinkMonitor links;
    private final int coreCount;
    private final AtomicBoolean isTesting = new AtomicBoolean();
    private volatile long degradedUntilMillis = Long.MIN_VALUE;
    private volatile double testedSlowdown = 1;
    private volatile SegmentCounts recentSegments = new SegmentCounts(0, 0);

    // The remaining fields are confined to the timer.
    private final Queue<SegmentCounts> segmentTotals = EvictingQueue.create(SEGMENT_TICK_COUNT + 1);
    private CpuObserver.@Nullable Totals observationStart;
    private boolean isTimerRunning;
    private long lateNanos;

    public SpeedMeter(NodeTimer timer, CpuScheduler scheduler, LinkMonitor links) {
        this.timer = timer;
        this.scheduler = scheduler;
        this.links = links;
        coreCount = Math.min(scheduler.getCoreCount(), Runtime.getRuntime().availableProcessors());
    }

    /** Returns whether the managers have found this worker degraded, and its latest test shows that its CPU is the cause. */
    public boolean hasDegradedCpu() {
        return isDegraded() && testedSlowdown >= MIN_DEGRADED_SLOWDOWN;
    }

    private boolean isDegraded() {
        return NodeTimer.readClockMillis() < degradedUntilMillis;
    }

    /** The timer calls it periodically. A worker that shares its core by design measures nothing. */
    public void onTick(int workerIndex, boolean isBusy) {
        if (Timeouts.WORKER_TIMEOUT_FACTOR > 1 || !(isBusy || isDegraded())) {
            observationStart = null;
            segmentTotals.clear();
            recentSegments = new SegmentCounts(0, 0);
            return;
        }
        SegmentCounts segments = SegmentCounts.readFromKernel();
        segmentTotals.add(segments);
        recentSegments = segments.subtractCounts(segmentTotals.element());
        CpuObserver.Totals start = observationStart;
        CpuObserver.Totals totals = new CpuObserver.Totals(
                System.nanoTime(),
                lateNanos,
                scheduler.getSliceNanos(),
                scheduler.getSliceCpuNanos(),
                KernelThreads.readProcessCpuNanos());
        if (start == null) {
            observationStart = totals;
        } else if (totals.clockNanos() - start.clockNanos() >= OBSERVATION_INTERVAL.toNanos()) {
            observationStart = totals;
            SpeedReport report =
                    createReport(workerIndex, false, CpuObserver.computeSlowdown(start, totals, coreCount));
            if (SpeedMonitor.isUnusual(report)) {
                links.sendToManagers(report);
            }
        }
        if (!isTimerRunning) {
            measureLateness();
        }
    }

    /** Measures the CPU time that the process gets while all its cores are in demand. The probes show in the next report. */
    public void startTest(int workerIndex, boolean isDegraded) {
        if (isDegraded) {
            degradedUntilMillis = NodeTimer.readClockMillis() + VERDICT_RETENTION_MILLIS;
            links.sendTestTraffic();
        }
        if (!isTesting.compareAndSet(false, true)) {
            return;
        }
        Thread.ofPlatform().name("speed-test").daemon().start(() -> {
            try {
                testedSlowdown = measureSlowdown();
            } finally {
                isTesting.set(false);
            }
            links.sendToManagers(createReport(workerIndex, true, testedSlowdown));
        });
    }

    private double measureSlowdown() {
        long startCpuNanos = KernelThreads.readProcessCpuNanos();
        long startNanos = System.nanoTime();
        Runnable load = () -> {
            while (System.nanoTime() - startNanos < TEST_DURATION.toNanos()) {
                // Thread.onSpinWait would let a hypervisor take the core away.
            }
        };
        List<Thread> threads = Stream.generate(
                        () -> Thread.ofPlatform().name("speed-test").daemon().start(load))
                .limit(coreCount - 1L)
                .toList();
        load.run();
        threads.forEach(Uninterruptibles::joinUninterruptibly);
        long cpuNanos = Math.max(1, KernelThreads.readProcessCpuNanos() - startCpuNanos);
        return (double) coreCount * (System.nanoTime() - startNanos) / cpuNanos;
    }

    private void measureLateness() {
        isTimerRunning = observationStart != null;
        if (isTimerRunning) {
            long dueNanos = System.nanoTime() + TIMER_DELAY.toNanos();
            var _ = timer.scheduleOnce(TIMER_DELAY, () -> {
                lateNanos += Math.max(0, System.nanoTime() - dueNanos);
                measureLateness();
            });
        }
    }

    private SpeedReport createReport(int workerIndex, boolean isTest, double cpuSlowdown) {
        SegmentCounts segments = recentSegments;
        return new SpeedReport(workerIndex, isTest, cpuSlowdown, segments.sentCount(), segments.retransmittedCount());
    }
}
