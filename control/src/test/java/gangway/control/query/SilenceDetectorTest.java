package gangway.control.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SilenceDetectorTest {
    @ParameterizedTest
    @CsvSource({"4, 10, 10", "45, 11, 11", "50, 12, 6", "1000, 12, 6"})
    void sendsSeveralKeepAlivesInEachTimeout(int nodeCount, int expectedCount, int expectedPeerCount) {
        SilenceDetector detector = new SilenceDetector(nodeCount);
        int count = 0;
        int peerCount = 0;
        for (long tick = 1; tick <= SilenceDetector.countTicks(detector.getTimeout()); tick++) {
            detector.advanceTick();
            count += detector.isKeepAliveDue(tick) ? 1 : 0;
            peerCount += detector.isKeepAliveDue(tick) && detector.isPeerKeepAliveDue(tick) ? 1 : 0;
        }

        assertThat(count).isEqualTo(expectedCount);
        assertThat(peerCount).isEqualTo(expectedPeerCount);
    }

    @Test
    void asksLastProducersOfWideGrantEveryFewSeconds() {
        SilenceDetector detector = new SilenceDetector(400);
        assertThat(detector.isInquiryDue(0)).isFalse();
        LongStream dueTicks = LongStream.rangeClosed(1, 48).filter(tick -> {
            detector.advanceTick();
            return detector.isInquiryDue(tick);
        });

        assertThat(dueTicks).containsExactly(12L, 24L, 36L, 48L);
    }

    @ParameterizedTest
    @CsvSource({"1600, 200", "4000, 500", "10000, 3000", "30000, 13000"})
    void waitsOnABrokenLinkInProportionToTheLostWork(long ageMillis, long expectedTimeoutMillis) {
        SilenceDetector detector = new SilenceDetector(400);
        for (long tick = 0; tick < SilenceDetector.countTicks(Duration.ofMillis(ageMillis)); tick++) {
            detector.advanceTick();
        }

        assertThat(detector.getLinkTimeout()).hasMillis(expectedTimeoutMillis);
    }
}
