package gangway.tests.faults;

import gangway.tests.faults.history.HistoryFile;
import gangway.tests.faults.workload.ClusterEndpoints;
import gangway.tests.faults.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "record", description = "Records a history on an empty cluster, while something else injects faults.")
final class RecordCommand implements Callable<Integer> {
    @Mixin
    RunOptions options;

    @Option(
            names = "--coordinators",
            required = true,
            split = ",",
            description = "The hosts of coordinator-0, coordinator-1 and so on.")
    List<String> hosts;

    @Option(names = "--sql-port")
    int sqlPort = 5430;

    @Option(names = "--http-port")
    int httpPort = 5431;

    @Option(names = "--credentials")
    Path credentialsDirectory;

    @Option(names = "--seconds")
    int durationSeconds = 300;

    @Option(
            names = "--ledger-delay-ms",
            description =
                    "The time between reads of all reservations. On 400 busy workers, each adds over 1 MB to the history.")
    int ledgerDelayMillis = Workload.DEFAULT_LEDGER_DELAY_MILLIS;

    @Override
    public Integer call() throws Exception {
        ClusterEndpoints endpoints = new ClusterEndpoints(
                hosts.stream()
                        .map(host -> new ClusterEndpoints.Coordinator(host, sqlPort, httpPort))
                        .toList(),
                credentialsDirectory);
        try (HistoryFile history = new HistoryFile(options.directory);
                Workload workload = new Workload(endpoints, history, options.seed, options.analystCount)) {
            workload.addTransactionClients();
            if (options.hasNoisyTeam) {
                workload.addNoisyTeam();
            }
            workload.setLedgerDelay(ledgerDelayMillis);
            workload.startClients(options.analystDelayMillis);
            System.out.printf("Recording for %s s with seed %s.%n", durationSeconds, options.seed);
            Thread.sleep(Duration.ofSeconds(durationSeconds));
            workload.finishRun();
        }
        return 0;
    }
}
