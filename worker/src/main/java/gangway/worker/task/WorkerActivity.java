package gangway.worker.task;

import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/** Measures for how long a worker computes, and what it waits for otherwise. Thread-safe. See docs/operations/profiling.md. */
public final class WorkerActivity {
    public static final Duration LOG_INTERVAL = Duration.ofMillis(250);

    private static final Logger LOG = LoggerFactory.getLogger(WorkerActivity.class);
    private static final State[] STATES = State.values();

    /** The state of a driver. A worker is in the first state that one of its drivers has. */
    public enum State {
        /** Running, or waiting for a core or a permit. */
        RUNNABLE,
        LINK,
        CREDIT,
        /** Throttled for memory, or waiting for a timer. */
        SLEEP,
        INPUT,
        /** Waiting for another driver, or for a replica's reply. */
        LATCH,
        /** The worker has no driver. */
        NO_TASK
    }

    private final LongSupplier clockNanos;
    private final int[] driverCounts = new int[STATES.length];
    private final long[] workerNanos = new long[STATES.length];
    private final long[] driverNanos = new long[STATES.length];
    private long updateNanos;

    public WorkerActivity(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        updateNanos = clockNanos.getAsLong();
    }

    /** {@code oldState} is null for a driver that starts, and {@code newState} for one that ends. */
    public synchronized void recordTransition(@Nullable State oldState, @Nullable State newState) {
        addElapsedTime();
        if (oldState != null) {
            driverCounts[oldState.ordinal()]--;
        }
        if (newState != null) {
            driverCounts[newState.ordinal()]++;
        }
    }

    /** Logs the totals since the start at level DEBUG. The name tells this worker from those of the warm-up. */
    public void logTotals(String workerName) {
        if (!LOG.isDebugEnabled()) {
            return;
        }
        LoggingEventBuilder event = LOG.atDebug().addKeyValue("worker", workerName);
        for (State state : STATES) {
            String name = state.name().toLowerCase(Locale.ROOT);
            event = event.addKeyValue(name + "_ms", getWorkerMillis(state));
            if (state != State.NO_TASK) {
                event = event.addKeyValue(name + "_driver_ms", getDriverMillis(state));
            }
        }
        event.log("Worker activity");
    }

    synchronized long getWorkerMillis(State state) {
        addElapsedTime();
        return TimeUnit.NANOSECONDS.toMillis(workerNanos[state.ordinal()]);
    }

    /** Returns the sum over all drivers of their time in {@code state}. */
    synchronized long getDriverMillis(State state) {
        addElapsedTime();
        return TimeUnit.NANOSECONDS.toMillis(driverNanos[state.ordinal()]);
    }

    private void addElapsedTime() {
        long elapsedNanos = clockNanos.getAsLong() - updateNanos;
        updateNanos += elapsedNanos;
        int workerState = State.NO_TASK.ordinal();
        for (int state = workerState - 1; state >= 0; state--) {
            if (driverCounts[state] > 0) {
                driverNanos[state] += driverCounts[state] * elapsedNanos;
                workerState = state;
            }
        }
        workerNanos[workerState] += elapsedNanos;
    }
}
