package gangway.worker.exchange;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Spaces the messages to a host that one message from each sender already overloads. Its link would otherwise drop so many packets
 * that some connections stay in retransmission backoff for many seconds. Not thread-safe. See journal/send-window.md.
 */
final class HostPacer {
    static final long MIN_GAP_NANOS = Duration.ofMillis(20).toNanos();
    static final long MAX_GAP_NANOS = Duration.ofSeconds(1).toNanos();

    /** The gap grows while more than about half of the messages are late. */
    private static final double GAP_FACTOR = 1.5;

    private record Gap(long nanos, long endNanos) {}

    private final Map<String, Gap> gapsByHost = new HashMap<>();

    boolean isReady(String host, long nowNanos) {
        Gap gap = gapsByHost.get(host);
        return gap == null || nowNanos - gap.endNanos() >= 0;
    }

    /** Records the acknowledgement of a message, and returns the time for which {@code host} now gets no other. */
    long recordAcknowledgement(String host, boolean isLate, long nowNanos) {
        Gap gap = gapsByHost.remove(host);
        double previousNanos = gap == null ? MIN_GAP_NANOS / (GAP_FACTOR * GAP_FACTOR) : (double) gap.nanos();
        long nanos =
                Math.min(MAX_GAP_NANOS, Math.round(isLate ? previousNanos * GAP_FACTOR : previousNanos / GAP_FACTOR));
        long waitNanos = nanos >= MIN_GAP_NANOS ? nanos : 0;
        if (isLate || waitNanos > 0) {
            gapsByHost.put(host, new Gap(nanos, nowNanos + waitNanos));
        }
        return waitNanos;
    }
}
