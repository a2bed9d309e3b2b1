package gangway.node.idle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class IdleCpuMeterTest {
    @Test
    void countsOnlyRecentTicksOfAllowedCpus(@TempDir Path directory) throws IOException {
        Files.createDirectory(directory.resolve("self"));
        Files.writeString(
                directory.resolve("self/status"), "Cpus_allowed:\t00000002,00000001\nCpus_allowed_list:\t0,33\n");
        Files.writeString(directory.resolve("stat"), """
                cpu  30 0 0 2700 0 0 0 0
                cpu0 10 0 0 900 0 0 0 0
                cpu1 10 0 0 900 0 0 0 0
                cpu33 10 0 0 900 0 0 0 0
                """);
        IdleCpuMeter meter = new IdleCpuMeter(directory, /* countsNiceAsIdle= */ false);
        IdleCpuMeter niceMeter = new IdleCpuMeter(directory, /* countsNiceAsIdle= */ true);

        Files.writeString(directory.resolve("stat"), """
                cpu  130 20 30 2840 10 0 0 0
                cpu0 90 20 0 900 0 0 0 0
                cpu1 10 0 0 1000 0 0 0 0
                cpu33 30 0 30 940 10 0 0 0
                """);

        assertThat(niceMeter.measureIdleFraction()).isEqualTo(0.35);
        assertThat(meter.measureIdleFraction()).isEqualTo(0.25);
        assertThat(meter.measureIdleFraction()).isZero();
    }
}
