package gangway.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class WorkerOptionsTest {
    @ParameterizedTest(name = "memoryMib={0}")
    @CsvSource({"32, 256", "512, 256", "600, 300", "1048576, 320"})
    void derivesTheDefaultThreadCapacityFromTheMemory(long memoryMib, int expectedCapacity) {
        assertThat(WorkerOptions.computeDefaultThreadCapacity(memoryMib << 20)).isEqualTo(expectedCapacity);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "rack 1", "rack-1 ", "\"rack-1\"", "r\n1"})
    void refusesAMalformedRack(String rack) {
        assertThatThrownBy(() -> new WorkerOptions(1, 1, 1, false, Duration.ZERO, rack, 0))
                .hasMessageStartingWith("--rack must have 1 to 63");
    }
}
