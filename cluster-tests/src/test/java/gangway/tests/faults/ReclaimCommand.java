package gangway.tests.faults;

import gangway.tests.faults.history.FaultKind;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "reclaim", description = "Kills coordinators under load, and times the release of their threads.")
final class ReclaimCommand implements Callable<Integer> {
    @Mixin
    RunOptions options;

    @Option(names = "--trials")
    int trialCount = 50;

    @Option(names = "--silent", description = "Pauses them instead, so that no connection closes.")
    boolean isSilent;

    @Override
    public Integer call() throws Exception {
        FaultKind kind = isSilent ? FaultKind.PAUSE : FaultKind.KILL;
        return CheckCommand.printReport(
                LocalRun.runAndCheck(options, 3, (_, schedule) -> schedule.runCoordinatorLosses(kind, trialCount)));
    }
}
