package gangway.tests.faults;

import gangway.tests.faults.injector.Racks;
import gangway.tests.faults.workload.Workload;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "racks", description = "Names three racks under load, loses one repeatedly, and checks the history.")
final class RackFaultsCommand implements Callable<Integer> {
    private static final int RACK_COUNT = 3;
    private static final int WORKER_COUNT = 9;

    @Mixin
    RunOptions options;

    @Override
    public Integer call() throws Exception {
        return CheckCommand.printReport(LocalRun.runAndCheck(
                options,
                /* managerCount= */ 3,
                WORKER_COUNT,
                Workload::addTransactionClients,
                (cluster, schedule) -> schedule.runRackLosses(new Racks(cluster, RACK_COUNT))));
    }
}
