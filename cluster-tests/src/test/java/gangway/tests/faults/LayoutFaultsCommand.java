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

    @Option(names = "--workers", description = "With more than 8, most writes involve only some of the workers.")
    int workerCount = LocalRun.WORKER_COUNT;

    @Override
    public Integer call() throws Exception {
        return CheckCommand.printReport(LocalRun.runAndCheck(
                options,
                /* managerCount= */ 3,
                workerCount,
                workload -> {
                    workload.addTransactionClients();
                    workload.addLayoutClients();
                },
                (_, schedule) -> schedule.runRandomFaults(faultCount)));
    }
}
