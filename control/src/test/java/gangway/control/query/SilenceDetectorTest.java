package gangway.control.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SilenceDetectorTest {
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
