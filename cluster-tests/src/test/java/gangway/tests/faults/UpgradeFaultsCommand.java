package gangway.tests.faults;

import gangway.tests.upgrade.NextRelease;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "upgrade",
        description =
                "Upgrades to a synthetic next release, rolls back, upgrades and finalizes, with a fault at each step.")
final class UpgradeFaultsCommand implements Callable<Integer> {
    @Mixin
    RunOptions options;

    @Override
    public Integer call() throws Exception {
        return CheckCommand.printReport(LocalRun.runAndCheck(
                options,
                /* managerCount= */ 3,
                (_, schedule) -> schedule.runUpgrade(
                        NextRelease.buildInstallation(
                                options.directory.toAbsolutePath().resolve("next-release")),
                        NextRelease.VERSION)));
    }
}
