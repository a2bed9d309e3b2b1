package gangway.node.idle;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/** Delays the steps of a warm-up while the node has real work, or other processes need the CPUs. Not thread-safe. */
public final class IdleThrottle {
    public static final Duration MEASUREMENT_INTERVAL = Duration.ofMillis(100);

    /** A node that has been busy for this long has been warmed up by its real work. */
    private static final Duration TIMEOUT = Duration.ofMinutes(15);

    private static final double MIN_IDLE_FRACTION = 0.15;

    private final IdleCpuMeter meter = new IdleCpuMeter(Path.of("/proc"));
    private final BooleanSupplier isNodeBusy;
    private final long startNanos = System.nanoTime();
    private long measuredAtNanos = startNanos;
    private boolean hasIdleCpu;

    public IdleThrottle(BooleanSupplier isNodeBusy) throws IOException {
        this.isNodeBusy = isNodeBusy;
    }

    /** Returns when the next step may start. The timeout counts from this object's creation. */
    public void awaitIdleCpu() throws IOException, InterruptedException, TimeoutException {
        while (System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
            if (System.nanoTime() - measuredAtNanos >= MEASUREMENT_INTERVAL.toNanos()) {
                measuredAtNanos = System.nanoTime();
                hasIdleCpu = meter.measureIdleFraction() >= MIN_IDLE_FRACTION;
            }
            if (hasIdleCpu && !isNodeBusy.getAsBoolean()) {
                return;
            }
            Thread.sleep(MEASUREMENT_INTERVAL);
        }
        throw new TimeoutException(
                "the node had too little idle time within %s minutes".formatted(TIMEOUT.toMinutes()));
    }
}
