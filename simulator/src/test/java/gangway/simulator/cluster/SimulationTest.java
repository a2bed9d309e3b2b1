package gangway.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SimulationTest {
    @Test
    void keepsPromisesAndReachesEveryCountedPath() {
        SeedSweep sweep = SeedSweep.runSeeds(-200, 1_200, 2);

        assertThat(sweep.getCounters()).containsOnlyKeys(Counter.values());
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {-2, -1, 1, 2, 3, 4, 5, 6, 7, 8})
    void replaysSeedExactly(long seed) {
        assertThat(recordTrace(seed)).hasSizeGreaterThan(100).isEqualTo(recordTrace(seed));
    }

    private static List<String> recordTrace(long seed) {
        List<String> lines = new ArrayList<>();
        new Simulation(seed, lines::add).runScenario();
        return lines;
    }
}
