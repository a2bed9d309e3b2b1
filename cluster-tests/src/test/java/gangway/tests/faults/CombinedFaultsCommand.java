package gangway.tests.faults;

import gangway.tests.faults.injector.Racks;
import gangway.tests.upgrade.NextRelease;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "combined",
        description =
                "Like layout, with answers from the result cache, while a rack is lost in the middle of a rolling upgrade.")
final class CombinedFaultsCommand implements Callable<Integer> {
    private static final int RACK_COUNT = 3;
    private static final int WORKER_COUNT = 6;

    /** Beside constant layout changes, the moves take about 3 minutes. No promise bounds that; see journal/promise-audit.md. */
    private static final Duration PLACEMENT_TIMEOUT = Duration.ofMinutes(6);

    @Mixin
    RunOptions options;

    @Override
    public Integer call() throws Exception {
        options.servesCachedResults = true;
        Path nextHome =
                NextRelease.buildInstallation(options.directory.toAbsolutePath().resolve("next-release"));
        return CheckCommand.printReport(LocalRun.runAndCheck(
                options,
                /* managerCount= */ 3,
                WORKER_COUNT,
                workload -> {
                    workload.addTransactionClients();
                    workload.addLayoutClients();
                    workload.shortenHistoryRetention();
                },
                (cluster, schedule) -> schedule.runUpgradeWithRackLosses(
                        new Racks(cluster, RACK_COUNT, PLACEMENT_TIMEOUT), nextHome, NextRelease.VERSION)));
    }
}
