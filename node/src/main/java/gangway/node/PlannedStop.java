package gangway.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The option of the nodes that finish their queries when they get SIGTERM. */
public final class PlannedStop {
    private static final Logger LOG = LoggerFactory.getLogger(PlannedStop.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    @Option(
            names = "--stop-timeout",
            paramLabel = "SECONDS",
            description = "For how long running queries may delay a stop.")
    private int timeoutSeconds = 300;

    public Duration getTimeout() {
        return Duration.ofSeconds(timeoutSeconds);
    }

    /** Returns when {@code isFinished} is true, or after {@code timeout}. */
    public static void waitUntil(BooleanSupplier isFinished, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!isFinished.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                LOG.warn("Stopping with unfinished work after {} s", timeout.toSeconds());
                return;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }
}
