package gangway.tests.faults.workload;

import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event.BatchRead;
import gangway.tests.faults.history.Event.CounterRead;
import gangway.tests.faults.history.Event.Query;
import gangway.tests.faults.history.HistoryFile;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.ObjectStoreServer;
import gangway.tests.fixture.TestCluster;
import java.nio.file.Path;
import java.util.List;

/**
 * Adds versions to a backup in object storage and to one in a directory, and restores each into a new cluster without faults. The
 * reads of that cluster are recorded with the backup's interval, so the checker holds them to the bounds of a read that was made
 * then. It has one calling thread.
 */
final class BackupClient {
    static final String SCHEMA = "CREATE LOCATION vault URL 's3://lake/vault/' PROFILE 'test'";

    private final ClusterEndpoints endpoints;
    private final HistoryFile history;
    private final WriteClients writes;
    private final ObjectStoreServer server;
    private final List<String> destinations;
    private int backupCount;

    BackupClient(
            ClusterEndpoints endpoints,
            HistoryFile history,
            WriteClients writes,
            ObjectStoreServer server,
            Path directory) {
        this.endpoints = endpoints;
        this.history = history;
        this.writes = writes;
        this.server = server;
        destinations = List.of("--location=vault/faults", "--directory=" + directory.resolve("backup"));
    }

    void runStep() throws Exception {
        String destination = destinations.get(backupCount++ % destinations.size());
        long startMillis = System.currentTimeMillis();
        GangwayCommand.Result backup = GangwayCommand.runGangway(
                "backup",
                formatUrlOption(endpoints.coordinators().get(endpoints.drawCoordinatorIndex())),
                destination,
                "--keep=2");
        Call call = new Call("admin", startMillis, System.currentTimeMillis(), getSqlState(backup), backup.output());
        history.appendEvent(new Query(call, "BACKUP", call.hasSucceeded() ? verifyRestore(call, destination) : ""));
    }

    /** The command prints no SQLSTATE. No fault may cause a stack trace or an internal error. */
    private static String getSqlState(GangwayCommand.Result result) {
        boolean isInternalError =
                result.output().contains("\tat ") || result.output().contains("internal error");
        return isInternalError ? "XX000" : result.exitStatus() == 0 ? Call.SUCCESS : "58030";
    }

    /** Returns the error of the restore or of a read, or an empty string. */
    private String verifyRestore(Call backup, String destination) throws Exception {
        try (TestCluster target = TestCluster.startWithEnvironment(
                server.getEnvironment(), "--managers=1", "--coordinators=1", "--workers=1")) {
            target.executeSql(SCHEMA);
            ClusterEndpoints.Coordinator coordinator = new ClusterEndpoints.Coordinator(
                    "127.0.0.1", target.getNode("coordinator-0").sqlPort(), /* httpPort= */ 0);
            GangwayCommand.Result restore =
                    GangwayCommand.runGangway("restore", formatUrlOption(coordinator), destination);
            if (restore.exitStatus() != 0) {
                return restore.output();
            }
            try (SqlSession session =
                    new SqlSession(new ClusterEndpoints(List.of(coordinator), null), "admin", () -> 0)) {
                BatchRead batches = writes.queryBatches(session, 0);
                CounterRead counters = writes.queryCounters(session);
                if (!batches.call().hasSucceeded() || !counters.call().hasSucceeded()) {
                    return batches.call() + " " + counters.call();
                }
                history.appendEvent(new BatchRead(backup, 0, batches.batches()));
                history.appendEvent(
                        new CounterRead(backup, counters.rowCount(), counters.minValue(), counters.maxValue()));
                return "";
            }
        }
    }

    private static String formatUrlOption(ClusterEndpoints.Coordinator coordinator) {
        return "--url=postgresql://admin@%s:%s/gangway".formatted(coordinator.host(), coordinator.sqlPort());
    }
}
