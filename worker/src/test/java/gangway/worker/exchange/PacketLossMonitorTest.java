package gangway.worker.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.worker.health.SegmentCounts;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PacketLossMonitorTest {
    private SegmentCounts counts = new SegmentCounts(1_000, 500);
    private final PacketLossMonitor monitor = new PacketLossMonitor(() -> counts, 0);
    private long nowNanos;

    @Test
    void ignoresEarlierAndRareRetransmissions() {
        assertThat(sendSegments(10_000, 50, PacketLossMonitor.READ_INTERVAL)).isFalse();
        assertThat(sendSegments(100, 10, PacketLossMonitor.READ_INTERVAL)).isFalse();
    }

    @Test
    void reportsLossUntilRetentionEnds() {
        assertThat(sendSegments(1_000, 50, PacketLossMonitor.READ_INTERVAL)).isTrue();
        assertThat(sendSegments(1_000, 0, PacketLossMonitor.READ_INTERVAL)).isTrue();
        assertThat(sendSegments(1_000, 0, PacketLossMonitor.RETENTION)).isFalse();
    }

    @Test
    void readsCountsOfKernel() {
        SegmentCounts earlier = SegmentCounts.readFromKernel();

        assertThat(SegmentCounts.readFromKernel().sentCount()).isGreaterThanOrEqualTo(earlier.sentCount());
    }

    private boolean sendSegments(long sentCount, long retransmittedCount, Duration duration) {
        counts = new SegmentCounts(counts.sentCount() + sentCount, counts.retransmittedCount() + retransmittedCount);
        nowNanos += duration.toNanos();
        return monitor.hasRecentLoss(nowNanos);
    }
}
