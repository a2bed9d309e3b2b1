package gangway.tests.faults;

import gangway.tests.faults.checker.CheckReport;
import gangway.tests.faults.history.HistoryFile;
import gangway.tests.faults.injector.FaultSchedule;
import gangway.tests.faults.injector.ProcessCluster;
import gangway.tests.faults.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Runs a scenario under the workload on a new cluster on this machine, and checks the history. */
final class LocalRun {
    static final int WORKER_COUNT = 4;
    /** Less than the sum of the teams' limits, so that queries also wait for capacity. */
    private static final int WORKER_THREADS = 12;
    /**
     * Nodes that restart every minute would spend most of their CPU time in the optimizing compiler. The Vector API needs
     * that compiler, so the vector size selects the scalar loops, as in a dense local cluster.
     */
    private static final List<String> JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1", "-XX:MaxVectorSize=16");

    interface Scenario {
        void runScenario(ProcessCluster cluster, FaultSchedule schedule) throws Exception;
    }

    private LocalRun() {}

    static CheckReport runAndCheck(RunOptions options, int managerCount, Scenario scenario) throws Exception {
        return runAndCheck(options, managerCount, Workload::addTransactionClients, scenario);
    }

    static CheckReport runAndCheck(
            RunOptions options, int managerCount, Consumer<Workload> addClients, Scenario scenario) throws Exception {
        return runAndCheck(options, managerCount, WORKER_COUNT, addClients, scenario);
    }

    static CheckReport runAndCheck(
            RunOptions options, int managerCount, int workerCount, Consumer<Workload> addClients, Scenario scenario)
            throws Exception {
        ProcessCluster.Shape shape = new ProcessCluster.Shape(managerCount, workerCount, WORKER_THREADS, JVM_OPTIONS);
        List<String> variables =
                new ArrayList<>(List.of("GANGWAY_VERIFY_RESULT_CACHE=" + !options.servesCachedResults));
        options.nodeEnvironment.forEach((name, value) -> variables.add(name + "=" + value));
        try (HistoryFile history = new HistoryFile(options.directory);
                ProcessCluster cluster = new ProcessCluster(options.directory, shape, variables)) {
            cluster.startNodes();
            try (Workload workload =
                    new Workload(cluster.getEndpoints(), history, options.seed, options.analystCount)) {
                addClients.accept(workload);
                workload.setExpectsCacheHits(options.servesCachedResults);
                if (options.hasNoisyTeam) {
                    workload.addNoisyTeam();
                }
                workload.startClients(options.analystDelayMillis);
                System.out.printf("Recording in %s with seed %s.%n", options.directory, options.seed);
                scenario.runScenario(cluster, new FaultSchedule(cluster, history, options.seed));
                workload.finishRun();
            }
        }
        return CheckReport.checkDirectory(options.directory);
    }
}
