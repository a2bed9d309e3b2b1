package gangway.tests.faults;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "managers", description = "Adds and replaces managers, with a fault of one at each change.")
final class ManagerChangesCommand implements Callable<Integer> {
    @Mixin
    RunOptions options;

    @Option(names = "--rounds", description = "How often every manager is replaced.")
    int roundCount = 2;

    @Override
    public Integer call() throws Exception {
        return CheckCommand.printReport(LocalRun.runAndCheck(
                options, /* managerCount= */ 3, (_, schedule) -> schedule.runManagerChanges(roundCount)));
    }
}
