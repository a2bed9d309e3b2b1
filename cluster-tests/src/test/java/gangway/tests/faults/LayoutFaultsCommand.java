package gangway.tests.faults;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "layout", description = "Like random, while the layouts of the read and written tables keep changing.")
final class LayoutFaultsCommand implements Callable<Integer> {
    @Mixin
    RunOptions options;

    @Option(names = "--faults")
    int faultCount = 100;

    @Override
    public Integer call() throws Exception {
        return CheckCommand.printReport(LocalRun.runAndCheck(
                options,
                /* managerCount= */ 3,
                workload -> {
                    workload.addTransactionClients();
                    workload.addLayoutClients();
                },
                (_, schedule) -> schedule.runRandomFaults(faultCount)));
    }
}
