package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.protocol.Timeouts;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** coordinator-1 reaches the manager but not the worker, while coordinator-0 reaches both. */
class CoordinatorPartitionTest {
    /** Longer than a lost attempt, three checks and the expiry of a lease take. */
    private static final Duration HANDOVER_OBSERVATION_TIME = Duration.ofSeconds(20);

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private FaultyProxy proxy;

    @BeforeEach
    void startPartitionedCluster() throws Exception {
        cluster = TestCluster.start("--managers", 1, "--coordinators", 2, "--workers", 1);
        cluster.executeSql("CREATE TABLE numbers AS SELECT generate_series(1, 100) AS id");
        cluster.killNode("worker-0");
        proxy = new FaultyProxy(cluster.getNode("worker-0").port(), new AtomicReference<>());
        waitUntilAsserted(() -> assertThat(cluster.queryRows("SELECT name FROM gangway.nodes WHERE state = 'dead'"))
                .containsExactly("worker-0"));
        ProcessBuilder command =
                GangwayCommand.prepareGangway("cluster", "start", "--directory", cluster.getDirectory());
        command.environment().put("GANGWAY_ADVERTISE", FaultyProxy.HOST);
        GangwayCommand.runProcess(command).requireSuccess();
        proxy.setRejectedNodePort(cluster.getNode("coordinator-1").port());
        proxy.closeConnections();
    }

    @Test
    void isUnhealthyUntilItReachesAWorker() throws Exception {
        waitUntilAsserted(() -> assertThat(getHealthStatus(0)).isEqualTo(200));
        assertThat(getHealthStatus(1)).isEqualTo(503);

        proxy.setRejectedNodePort(0);

        waitUntilAsserted(() -> assertThat(getHealthStatus(1)).isEqualTo(200));
    }

    @Test
    void anotherCoordinatorRunsItsHttpTicket() throws Exception {
        submitHttpTicket();

        awaitHttpTicket();
    }

    @Test
    void anotherCoordinatorRunsItsHttpTicketDuringCatalogQueries() throws Exception {
        try (Connection connection = cluster.openConnection(1, "admin");
                Statement statement = connection.createStatement()) {
            AtomicBoolean isFinished = new AtomicBoolean();
            FutureTask<Integer> queries = new FutureTask<>(() -> {
                int queryCount = 0;
                for (; !isFinished.get(); queryCount++) {
                    statement.execute("SELECT count(*) FROM pg_class");
                }
                return queryCount;
            });
            Thread.startVirtualThread(queries);
            try {
                submitHttpTicket();
                awaitHttpTicket();
            } finally {
                isFinished.set(true);
            }

            assertThat(queries.get()).isPositive();
        }
    }

    @Test
    void keepsItsLeaseUntilAnOpenTransactionCommits() throws Exception {
        try (Connection transaction = openTransactionBeforePartition()) {
            submitHttpTicket();
            Thread.sleep(HANDOVER_OBSERVATION_TIME);

            transaction.commit();
        }

        waitUntilAsserted(() -> assertThat(queryHttpTicketStates()).containsExactly("succeeded"));
        assertThat(cluster.queryRows("SELECT count(*) FROM numbers")).containsExactly("101");
    }

    @Test
    @ExpectedToFail(value = "CE1", withExceptions = ConditionTimeoutException.class)
    void anotherCoordinatorRunsItsHttpTicketDuringAnOpenTransaction() throws Exception {
        try (Connection _ = openTransactionBeforePartition()) {
            submitHttpTicket();

            awaitHttpTicket();
        }
    }

    /** With 16 clients, a commit is pending at nearly every renewal. */
    @Test
    @ExpectedToFail(value = "FC1", withExceptions = ConditionTimeoutException.class)
    void anotherCoordinatorRunsItsHttpTicketDuringSteadySchemaChanges() throws Exception {
        AtomicBoolean isFinished = new AtomicBoolean();
        List<FutureTask<Void>> clients = IntStream.range(0, 16)
                .mapToObj(index -> new FutureTask<Void>(() -> {
                    try (Connection connection = cluster.openConnection(1, "admin");
                            Statement statement = connection.createStatement()) {
                        for (int count = 0; !isFinished.get(); count++) {
                            statement.execute(
                                    "CREATE OR REPLACE VIEW counter_%s AS SELECT %s AS n".formatted(index, count));
                        }
                    }
                    return null;
                }))
                .toList();
        clients.forEach(Thread::startVirtualThread);
        try {
            submitHttpTicket();

            awaitHttpTicket();
        } finally {
            isFinished.set(true);
            for (FutureTask<Void> client : clients) {
                client.get();
            }
        }
    }

    @Test
    void keepsItsLeaseOnceItReachesAWorkerAgain() throws Exception {
        try (Connection transaction = openTransactionBeforePartition()) {
            submitHttpTicket();
            waitUntilAsserted(
                    () -> assertThat(Path.of(cluster.getNode("coordinator-1").logFile()))
                            .content()
                            .contains("letting the lease expire"));
            proxy.setRejectedNodePort(0);
            waitUntilAsserted(() -> assertThat(getHealthStatus(1)).isEqualTo(200));

            transaction.commit();
        }
        Thread.sleep(2 * Timeouts.LEASE_DURATION_MILLIS);

        assertThat(Path.of(cluster.getNode("manager-0").logFile())).content().doesNotContain("expiring the lease");
    }

    @Test
    void keepsItsLeaseIfNoCoordinatorReachesAWorker() throws Exception {
        submitHttpTicket();
        proxy.setDiscardsTraffic(true);

        assertLeaseIsKept();
    }

    @Test
    void keepsItsLeaseAsTheOnlyCoordinator() throws Exception {
        cluster.killNode("coordinator-0");
        submitHttpTicket();

        assertLeaseIsKept();
    }

    private void assertLeaseIsKept() throws Exception {
        Thread.sleep(HANDOVER_OBSERVATION_TIME);
        assertThat(Path.of(cluster.getNode("coordinator-1").logFile()))
                .content()
                .doesNotContain("letting the lease expire");
    }

    private Connection openTransactionBeforePartition() throws Exception {
        proxy.setRejectedNodePort(0);
        waitUntilAsserted(() -> assertThat(getHealthStatus(1)).isEqualTo(200));
        Connection connection = cluster.openConnection(1, "admin");
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
            statement.execute("INSERT INTO numbers SELECT max(id) + 1 FROM numbers");
        }
        proxy.setRejectedNodePort(cluster.getNode("coordinator-1").port());
        proxy.closeConnections();
        return connection;
    }

    private void submitHttpTicket() throws Exception {
        assertThat(cluster.sendHttp(1, "admin", "POST", "/v1/queries", "{\"sql\": \"SELECT sum(id) FROM numbers\"}")
                        .statusCode())
                .isEqualTo(202);
    }

    private void awaitHttpTicket() {
        Awaitility.await()
                .atMost(Duration.ofSeconds(30))
                .untilAsserted(() -> assertThat(queryHttpTicketStates()).containsExactly("succeeded"));
    }

    private List<String> queryHttpTicketStates() throws SQLException {
        return cluster.queryRows("SELECT state FROM gangway.tickets WHERE application_name = 'http'");
    }

    private int getHealthStatus(int coordinatorIndex) throws Exception {
        return cluster.sendHttp(coordinatorIndex, "admin", "GET", "/health", "").statusCode();
    }
}
