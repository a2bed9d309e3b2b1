package gangway.worker.exchange;

import gangway.worker.health.SegmentCounts;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Tells whether this host's TCP connections lose packets. An acknowledgement is also late when either end waits for a core, but
 * the kernel retransmits much only when the network drops packets. Not thread-safe. See journal/send-window.md.
 */
final class PacketLossMonitor {
    /** A window that has just ended the loss must not grow at once. */
    static final Duration RETENTION = Duration.ofSeconds(2);

    static final Duration READ_INTERVAL = Duration.ofMillis(100);

    /** Without any loss, a busy host retransmits about 0.3% of its segments, in bursts. */
    private static final double TOLERATED_FRACTION = 0.01;

    private static final int MAX_EXCESS_COUNT = 20;

    private final Supplier<SegmentCounts> countReader;
    private SegmentCounts counts;
    private long readAtNanos;
    private long lossAtNanos;

    /** The cumulative sum of the retransmissions beyond the tolerated fraction. */
    private double excessCount;

    PacketLossMonitor(Supplier<SegmentCounts> countReader, long nowNanos) {
        this.countReader = countReader;
        counts = countReader.get();
        readAtNanos = nowNanos;
        lossAtNanos = nowNanos - RETENTION.toNanos();
    }

    boolean hasRecentLoss(long nowNanos) {
        if (nowNanos - readAtNanos >= READ_INTERVAL.toNanos()) {
            SegmentCounts previous = counts;
            counts = countReader.get();
            readAtNanos = nowNanos;
            double toleratedCount = TOLERATED_FRACTION * (counts.sentCount() - previous.sentCount());
            excessCount = Math.max(
                    0, excessCount + counts.retransmittedCount() - previous.retransmittedCount() - toleratedCount);
            if (excessCount > MAX_EXCESS_COUNT) {
                excessCount = MAX_EXCESS_COUNT;
                lossAtNanos = nowNanos;
            }
        }
        return nowNanos - lossAtNanos < RETENTION.toNanos();
    }
}
