package gangway.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import gangway.simulator.cluster.Simulation;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class PlantedBugTest {
    private static final long MAX_SEED_COUNT = 20_000;

    /** Runs one seed with faults. */
    public static final class FaultCheck implements LongConsumer {
        @Override
        public void accept(long seed) {
            new Simulation(seed, null).runScenario();
        }
    }

    /** Runs one seed that starts at the oldest cluster version. */
    public static final class UpgradeCheck implements LongConsumer {
        @Override
        public void accept(long seed) {
            new Simulation(seed * Simulation.UPGRADE_SEED_INTERVAL, null).runScenario();
        }
    }

    /** Runs one seed with faults and layout changes. */
    public static final class LayoutCheck implements LongConsumer {
        @Override
        public void accept(long seed) {
            new Simulation(-1 - seed, null).runScenario();
        }
    }

    @ParameterizedTest
    @EnumSource
    @Execution(ExecutionMode.CONCURRENT)
    void reportsViolatedPromise(PlantedBug bug, @TempDir Path outputDirectory) throws Exception {
        LongConsumer check = (LongConsumer) new MutantClassLoader(bug, outputDirectory)
                .loadClass(bug.getCheckClass().getName())
                .getConstructor()
                .newInstance();

        Optional<String> firstFailure = LongStream.range(0, MAX_SEED_COUNT)
                .mapToObj(seed -> Optional.ofNullable(catchThrowable(() -> check.accept(seed)))
                        .map(failure -> "seed " + seed + ", " + failure.getMessage()))
                .flatMap(Optional::stream)
                // A bug may also stall a run. The search continues until it breaks one of the six promises.
                .filter(failure -> !failure.contains(", progress: "))
                .findFirst();

        System.out.printf("%s: %.80s%n", bug, firstFailure.orElse("not detected"));
        assertThat(firstFailure).get().asString().matches("seed \\d+, P[1-6]: .*");
    }
}
