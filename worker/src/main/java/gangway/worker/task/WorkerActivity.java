package gangway.worker.task;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/** Measures for how long a worker computes, and what it waits for otherwise. Thread-safe. See docs/operations/profiling.md. */
public final class WorkerActivity {
    public static final Duration LOG_INTERVAL = Duration.ofMillis(250);

    private static final Logger LOG = LoggerFactory.getLogger(WorkerActivity.class);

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

    private static final class Totals {
        int driverCount;
        long workerNanos;
        long driverNanos;
    }

    private final LongSupplier clockNanos;
    private final ImmutableMap<State, Totals> totalsByState = Maps.toMap(EnumSet.allOf(State.class), _ -> new Totals());
    private long updateNanos;

    public WorkerActivity(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        updateNanos = clockNanos.getAsLong();
    }

    /** {@code oldState} is null for a driver that starts, and {@code newState} for one that ends. */
    public synchronized void recordTransition(@Nullable State oldState, @Nullable State newState) {
        addElapsedTime();
        if (oldState != null) {
            getTotals(oldState).driverCount--;
        }
        if (newState != null) {
            getTotals(newState).driverCount++;
        }
    }

    /** Logs the totals since the start at level DEBUG. The name tells this worker from those of the warm-up. */
    public void logTotals(String workerName, Supplier<Map<String, Long>> sentCountsByMessage) {
        if (!LOG.isDebugEnabled()) {
            return;
        }
        LoggingEventBuilder event = LOG.atDebug().addKeyValue("worker", workerName);
        for (State state : State.values()) {
            String name = state.name().toLowerCase(Locale.ROOT);
            event = event.addKeyValue(name + "_ms", getWorkerMillis(state));
            if (state != State.NO_TASK) {
                event = event.addKeyValue(name + "_driver_ms", getDriverMillis(state));
            }
        }
        for (Map.Entry<String, Long> count : sentCountsByMessage.get().entrySet()) {
            event = event.addKeyValue("sent_" + count.getKey(), count.getValue());
        }
        event.log("Worker activity");
    }

    synchronized long getWorkerMillis(State state) {
        addElapsedTime();
        return TimeUnit.NANOSECONDS.toMillis(getTotals(state).workerNanos);
    }

    /** Returns the sum over all drivers of their time in {@code state}. */
    synchronized long getDriverMillis(State state) {
        addElapsedTime();
        return TimeUnit.NANOSECONDS.toMillis(getTotals(state).driverNanos);
    }

    private void addElapsedTime() {
        long elapsedNanos = clockNanos.getAsLong() - updateNanos;
        updateNanos += elapsedNanos;
        Totals workerTotals = null;
        for (Totals totals : totalsByState.values()) {
            totals.driverNanos += totals.driverCount * elapsedNanos;
            if (workerTotals == null && totals.driverCount > 0) {
                workerTotals = totals;
            }
        }
        requireNonNullElse(workerTotals, getTotals(State.NO_TASK)).workerNanos += elapsedNanos;
    }

    private Totals getTotals(State state) {
        return requireNonNull(totalsByState.get(state));
    }
}
