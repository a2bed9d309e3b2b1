package gangway.node;

import gangway.transport.UrgentSenderThread;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs short tasks on one platform thread, so that heartbeats never queue behind the virtual threads of queries. */
public final class NodeTimer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeTimer.class);

    private final ScheduledThreadPoolExecutor executor;

    public NodeTimer(String threadName) {
        executor = new ScheduledThreadPoolExecutor(1, task -> new UrgentSenderThread(task, threadName), (_, _) -> {});
        executor.setRemoveOnCancelPolicy(true);
    }

    /** Returns the monotonic time that the control state machines expect. */
    public static long readClockMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    /** Runs {@code task} now and then after each {@code interval}. Runs that a pause has missed are not made up. */
    public void schedulePeriodic(Duration interval, Runnable task) {
        var _ = executor.scheduleWithFixedDelay(() -> runTask(task), 0, interval.toNanos(), TimeUnit.NANOSECONDS);
    }

    public Future<?> scheduleOnce(Duration delay, Runnable task) {
        return executor.schedule(() -> runTask(task), delay.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private static void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException exception) {
            LOG.error("A timer task failed", exception);
        } catch (Error error) {
            // The executor would discard it, and a state machine may have stopped in the middle of a step.
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), error);
        }
    }
}
