package gangway.tests.faults;

import static com.google.common.base.Preconditions.checkState;

import gangway.tests.fixture.ObjectStoreServer;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "object-storage", description = "Like layout, with backups, and with COPY from and to object storage.")
final class ObjectStorageFaultsCommand implements Callable<Integer> {
    @Mixin
    RunOptions options;

    @Option(names = "--faults")
    int faultCount = 100;

    @Override
    public Integer call() throws Exception {
        checkState(
                !Boolean.getBoolean("gangway.faults.isolated"),
                "with --isolated, the nodes cannot reach the store on loopback");
        try (ObjectStoreServer server = ObjectStoreServer.start()) {
            options.nodeEnvironment = server.getEnvironment();
            return CheckCommand.printReport(LocalRun.runAndCheck(
                    options,
                    /* managerCount= */ 3,
                    workload -> {
                        workload.addTransactionClients();
                        workload.addLayoutClients();
                        workload.addObjectStorageClients(server, options.directory);
                    },
                    (_, schedule) -> schedule.runRandomFaults(faultCount)));
        }
    }
}
