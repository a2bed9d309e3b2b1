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

    /** Light work, such as a load or a few lookups, accumulates no more delay than this. */
    private static final Duration IGNORED_DELAY = Duration.ofMillis(500);

    private static final Duration MAX_DELAY = Duration.ofSeconds(30);

    private static final double MIN_IDLE_FRACTION = 0.15;

    private final IdleCpuMeter meter;
    private final LongSupplier delayCounter;
    private final long startNanos = System.nanoTime();
    private long measuredAtNanos = startNanos;
    private double idleFraction;
    private long lastTotalDelayNanos;
    private long resumeAtNanos = startNanos;

    /**
     * {@code delayCounter} returns the total nanoseconds by which the node's real work postpones the warm-up. After much real work, more
     * is likely to follow, and the warm-up's compilations would compete with it.
     *
     * @param countsNiceAsIdle whether to ignore threads of a lowered priority. A warm-up that fills its node's CPUs would otherwise wait for itself.
     */
    public IdleThrottle(LongSupplier delayCounter, boolean countsNiceAsIdle) throws IOException {
        this.delayCounter = delayCounter;
        meter = new IdleCpuMeter(Path.of("/proc"), countsNiceAsIdle);
    }

    /** Returns when the next step may start. The timeout counts from this object's creation. */
    public void awaitIdleCpu() throws IOException, InterruptedException, TimeoutException {
        while (System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
            if (!isPostponed() && hasIdleCpu()) {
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

    private boolean isPostponed() {
        long nowNanos = System.nanoTime();
        long addedNanos = delayCounter.getAsLong() - lastTotalDelayNanos;
        lastTotalDelayNanos += addedNanos;
        long delayNanos = Math.max(0, resumeAtNanos - nowNanos) + addedNanos;
        resumeAtNanos = nowNanos + Math.min(delayNanos, MAX_DELAY.toNanos());
        return delayNanos > IGNORED_DELAY.toNanos();
    }
}
