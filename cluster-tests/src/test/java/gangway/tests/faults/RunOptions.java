package gangway.tests.faults;

import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options of every command that runs the workload. */
final class RunOptions {
    @Option(names = "--directory", required = true, description = "A new directory for the history, logs and data.")
    Path directory;

    @Option(names = "--seed", description = "Determines the data, the queries and the faults, but not their timing.")
    long seed = System.currentTimeMillis();

    @Option(names = "--analysts", description = "The number of clients that send month-end queries.")
    int analystCount = 24;

    @Option(names = "--analyst-delay-ms", description = "The time between an analyst's queries.")
    int analystDelayMillis = 400;

    @Option(names = "--noisy-team", description = "Adds a team that exhausts the memory of coordinators and workers.")
    boolean hasNoisyTeam;

    @Option(
            names = "--cached-results",
            description =
                    "Clients get cached results. Otherwise each hit runs again and is compared, so the workers keep their load.")
    boolean servesCachedResults;

    /** Variables that a command adds to the environment of every node. */
    Map<String, String> nodeEnvironment = Map.of();
}
