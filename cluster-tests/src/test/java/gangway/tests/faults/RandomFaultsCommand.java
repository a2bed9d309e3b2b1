package gangway.tests.faults;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "random", description = "Injects random faults under load, and checks the history.")
final class RandomFaultsCommand implements Callable<Integer> {
    @Mixin
    RunOptions options;

    @Option(names = "--faults")
    int faultCount = 500;

    @Option(names = "--managers")
    int managerCount = 3;

    @Override
    public Integer call() throws Exception {
        return CheckCommand.printReport(
                LocalRun.runAndCheck(options, managerCount, (_, schedule) -> schedule.runRandomFaults(faultCount)));
    }
}
