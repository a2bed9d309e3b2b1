package gangway.worker.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class RepairPacerTest {
    private static final int CHUNK_BYTES = 1 << 20;

    private final RepairPacer pacer = new RepairPacer(() -> true);

    @Test
    void usesATenthOfTheRateOfRecentChunksWithinItsBounds() {
        assertThat(addSamples(CHUNK_BYTES, Duration.ofMillis(10))).isCloseTo(10.0 * CHUNK_BYTES, withinPercentage(1));
        assertThat(addSamples(CHUNK_BYTES, Duration.ofSeconds(5))).isEqualTo(RepairPacer.MIN_BYTES_PER_SECOND);
        assertThat(addSamples(CHUNK_BYTES, Duration.ofNanos(500_000))).isEqualTo(RepairPacer.MAX_BYTES_PER_SECOND);
    }

    @Test
    void ignoresTheLatencyOfSmallSegments() {
        assertThat(addSamples(100, Duration.ofMillis(10))).isEqualTo(RepairPacer.MAX_BYTES_PER_SECOND);
    }

    @Test
    void delaysACopyBesideQueries() {
        addSamples(CHUNK_BYTES, Duration.ofSeconds(1));
        long startNanos = System.nanoTime();

        // The limiter may have saved the permits of one second, and charges each call to the next one.
        pacer.awaitNextChunk(CHUNK_BYTES * 5 / 16, Duration.ofSeconds(1).toNanos(), /* isUrgent= */ false);
        pacer.awaitNextChunk(1, 0, /* isUrgent= */ false);

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(200));
    }

    private double addSamples(int byteCount, Duration elapsed) {
        double bytesPerSecond = 0;
        for (int sampleIndex = 0; sampleIndex < 50; sampleIndex++) {
            bytesPerSecond = pacer.updateBusyRate(byteCount, elapsed.toNanos());
        }
        return bytesPerSecond;
    }
}
