package gangway.node.idle;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;

/** Delays the steps of a warm-up while the node has real work, or other processes need the CPUs. Not thread-safe. */
public final class IdleThrottle {
    private static final Duration MEASUREMENT_INTERVAL = Duration.ofMillis(100);

    /** A node that has been busy for this long has been warmed up by its real work. */
    private static final Duration TIMEOUT = Duration.ofMinutes(15);

    /** After many real queries, more are likely to follow, and the warm-up's compilations would compete with theirs. */
    private static final Duration DELAY_PER_QUERY = Duration.ofMillis(20);

    private static final Duration MAX_DELAY = Duration.ofSeconds(30);

    private static final double MIN_IDLE_FRACTION = 0.15;

    private final IdleCpuMeter meter;
    private final LongSupplier queryCounter;
    private final long startNanos = System.nanoTime();
    private long measuredAtNanos = startNanos;
    private double idleFraction;
    private long lastQueryCount;
    private long resumeAtNanos = startNanos;

    /** {@code queryCounter} returns the number of real queries that the node has started. */
    public IdleThrottle(LongSupplier queryCounter) throws IOException {
        this.queryCounter = queryCounter;
        meter = new IdleCpuMeter(Path.of("/proc"));
    }

    /** Returns when the next step may start. The timeout counts from this object's creation. */
    public void awaitIdleCpu() throws IOException, InterruptedException, TimeoutException {
        while (System.nanoTime() - startNanos < TIMEOUT.toNanos()) {

            if (!hasRecentQueries() && hasIdleCpu()) {
                return;
            }
            Thread.sleep(MEASUREMENT_INTERVAL);
        }
        throw new TimeoutException(
                "the node had too little idle time within %s minutes".formatted(TIMEOUT.toMinutes()));
    }

    private boolean hasIdleCpu() throws IOException {
        if (System.nanoTime() - measuredAtNanos >= MEASUREMENT_INTERVAL.toNanos()) {
            measuredAtNanos = System.nanoTime();
            idleFraction = meter.measureIdleFraction();
        }
        return idleFraction >= MIN_IDLE_FRACTION;
    }

    private boolean hasRecentQueries() {
        long nowNanos = System.nanoTime();
        long newQueryCount = queryCounter.getAsLong() - lastQueryCount;
        lastQueryCount += newQueryCount;
        long delayNanos = Math.max(0, resumeAtNanos - nowNanos) + newQueryCount * DELAY_PER_QUERY.toNanos();
        resumeAtNanos = nowNanos + Math.min(delayNanos, MAX_DELAY.toNanos());
        return delayNanos > 0;
    }
}
