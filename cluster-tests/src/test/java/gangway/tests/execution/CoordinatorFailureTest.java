package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.queryRows;
import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class CoordinatorFailureTest extends ExecutionTestBase {
    @Test
    void queuedReadsGetTheAnswerOfTheirSessionAfterAdoption() throws Exception {
        nodes.executeSql("CREATE TEAM adopted");
        try (Connection zoned = openSession("adopted", "SET TIME ZONE 'Asia/Tokyo'");
                Connection identified =
                        openSession("adopted", "SET TIME ZONE 'Asia/Tokyo'; SET gangway.request_id = 'adopted'");
                Connection temporary = openSession("adopted", "CREATE TEMPORARY TABLE shipments AS SELECT 1 AS id");
                Connection uncommitted = openSession(
                        "adopted",
                        "CREATE TABLE drafts (id int); COMMIT; BEGIN; INSERT INTO drafts SELECT id FROM shipments WHERE id <= 2")) {
            nodes.executeSql("ALTER TEAM adopted PAUSE");
            List<Future<String>> answers = List.of(
                    startCount(zoned, "shipments"),
                    startCount(identified, "shipments"),
                    startCount(temporary, "shipments"),
                    startCount(uncommitted, "drafts"));
            String pendingSql =
                    "SELECT coordinator, count(*) FROM gangway.tickets WHERE team = 'adopted' AND state IN ('queued', 'running') AND sql LIKE 'SELECT count%' GROUP BY 1";
            cluster.waitForRows(pendingSql, "coordinator-1|4");

            nodes.pauseNode("coordinator-1");
            try {
                // Only the read with a request id is adopted. The others fail in their turn, and get new tickets.
                cluster.waitForRows(pendingSql + " ORDER BY 1", "coordinator-0|1", "coordinator-1|3");
                nodes.executeSql("ALTER TEAM adopted RESUME");
                cluster.waitForRows(pendingSql);
            } finally {
                nodes.resumeNode("coordinator-1");
            }

            assertThatThrownBy(answers.getLast()::get)
                    .cause()
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            failure -> assertThat(failure.getSQLState()).isEqualTo("40001"));
            assertThat(answers.subList(0, 3))
                    .extracting(answer -> answer.get())
                    .containsExactly("10 at 9", "10 at 9", "1 at 0");
            assertThat(
                            nodes.queryRows(
                                    "SELECT state, count(*) FROM gangway.tickets WHERE team = 'adopted' AND coordinator = 'coordinator-0' GROUP BY 1"))
                    .containsExactlyInAnyOrder("succeeded|1");
        }
        cluster.waitUntilIdle();
    }

    @Test
    void runningReadWithRequestIdFinishesAfterItsCoordinatorIsLost() throws Exception {
        String sql =
                "SELECT count(*) FROM shipments WHERE id = 1 AND pg_sleep(CASE id WHEN 1 THEN 3 ELSE 0 END) IS NOT NULL";
        String setupSql = "SET gangway.request_id = 'running'";
        String ticketSql = "SELECT state, coordinator FROM gangway.tickets WHERE request_id = 'running'";
        nodes.executeSql("CREATE TEAM interrupted");
        try (Connection connection = openSession("interrupted", setupSql)) {
            Future<List<String>> answer = BackgroundClients.startTask(() -> queryRows(connection, sql));
            cluster.waitForRows(ticketSql, "running|coordinator-1");
            nodes.killNode("coordinator-1");
            try {
                cluster.waitForRows(ticketSql, "succeeded|coordinator-0");
            } finally {
                nodes.startNode("coordinator-1");
            }
            assertThatThrownBy(answer::get).hasCauseInstanceOf(SQLException.class);
        }
        try (Connection connection = openSession("interrupted", setupSql)) {
            assertThat(queryRows(connection, sql)).containsExactly("1");
        }
        assertThat(nodes.queryRows(ticketSql)).containsExactly("succeeded|coordinator-0");
    }

    @Test
    void cancellingARepeatCancelsItsTicketOnlyIfTheFirstClientIsLost() throws Exception {
        String sql =
                "SELECT count(*) FROM shipments WHERE id = 1 AND pg_sleep(CASE id WHEN 1 THEN 60 ELSE 0 END) IS NOT NULL";
        String setupSql = "SET gangway.request_id = 'abandoned'";
        String ticketSql = "SELECT state, coordinator FROM gangway.tickets WHERE request_id = 'abandoned'";
        nodes.executeSql("CREATE TEAM abandoning");
        ThrowingCallable repeat = () -> {
            try (Connection connection = openSession("abandoning", "SET statement_timeout = '3s'; " + setupSql)) {
                queryRows(connection, sql);
            }
        };
        try (Connection connection = openSession("abandoning", setupSql)) {
            var _ = BackgroundClients.startTask(() -> queryRows(connection, sql));
            cluster.waitForRows(ticketSql, "running|coordinator-1");
            assertThatThrownBy(repeat).hasMessageContaining("statement timeout");
            assertThat(nodes.queryRows(ticketSql)).containsExactly("running|coordinator-1");
            nodes.killNode("coordinator-1");
            try {
                cluster.waitForRows(ticketSql, "running|coordinator-0");
            } finally {
                nodes.startNode("coordinator-1");
            }
        }

        assertThatThrownBy(repeat).hasMessageContaining("statement timeout");

        cluster.waitUntilIdle();
        assertThat(nodes.queryRows(ticketSql)).singleElement().asString().startsWith("cancelled|");
    }

    @Test
    void preparedReadKeepsTheTimeZoneOfItsLiteralsAfterItsCoordinatorIsLost() throws Exception {
        String setupSql = """
                SET TIME ZONE 'Asia/Tokyo';
                PREPARE report AS SELECT extract(hour FROM timestamptz '2027-01-01') FROM shipments WHERE id = 1;
                SET TIME ZONE 'UTC';
                SET gangway.request_id = 'zoned'
                """;
        String pendingSql =
                "SELECT coordinator FROM gangway.tickets WHERE team = 'zoned' AND state IN ('queued', 'running')";
        nodes.executeSql("CREATE TEAM zoned", "ALTER TEAM zoned PAUSE");
        try (Connection connection = openSession("zoned", setupSql)) {
            Future<List<String>> answer = BackgroundClients.startTask(() -> queryRows(connection, "EXECUTE report"));
            cluster.waitForRows(pendingSql, "coordinator-1");
            nodes.killNode("coordinator-1");
            try {
                cluster.waitForRows(pendingSql, "coordinator-0");
                nodes.executeSql("ALTER TEAM zoned RESUME");
                cluster.waitForRows(pendingSql);
            } finally {
                nodes.startNode("coordinator-1");
            }
            assertThatThrownBy(answer::get).hasCauseInstanceOf(SQLException.class);
        }
        try (Connection connection = openSession("zoned", setupSql)) {
            assertThat(queryRows(connection, "EXECUTE report")).containsExactly("15");
        }
    }

    @Test
    void adoptedReadGetsTheValuesOfItsConnection() throws Exception {
        String sql =
                "SELECT pg_backend_pid(), current_setting('application_name'), current_setting('lock_timeout'), count(*), now() FROM shipments";
        String pendingSql =
                "SELECT coordinator FROM gangway.tickets WHERE team = 'valued' AND state IN ('queued', 'running')";
        try (Connection connection = openSession("valued", "SET application_name = 'close'; SET lock_timeout = 7")) {
            String expectedPrefix = queryRows(connection, sql).getFirst().replaceFirst("[^|]*$", "");
            connection.createStatement().execute("SET gangway.request_id = 'valued'");
            nodes.executeSql("ALTER TEAM valued PAUSE");
            Future<List<String>> answer = BackgroundClients.startTask(() -> queryRows(connection, sql));
            cluster.waitForRows(pendingSql, "coordinator-1");

            nodes.pauseNode("coordinator-1");
            try {
                cluster.waitForRows(pendingSql, "coordinator-0");
                nodes.executeSql("ALTER TEAM valued RESUME");
                cluster.waitForRows(pendingSql);
            } finally {
                nodes.resumeNode("coordinator-1");
            }

            String row = answer.get().getFirst();
            assertThat(row).startsWith(expectedPrefix);
            assertThat(nodes.queryRows(
                            "SELECT date_trunc('second', timestamptz '%s') <= max(submitted_at) FROM gangway.tickets WHERE team = 'valued'"
                                    .formatted(row.substring(expectedPrefix.length()))))
                    .containsExactly("t");
        }
    }

    @Test
    void commitWithoutManagersReportsUnknownOutcomeAndNamesItsTicket() throws Exception {
        try (Connection connection = openSession(
                        "unresolved", "BEGIN; CREATE TABLE postings AS SELECT id FROM shipments WHERE id = 7");
                Statement statement = connection.createStatement()) {
            statement.setQueryTimeout(1);
            nodes.killNode("manager-0");
            SQLException failure;
            try {
                failure = catchThrowableOfType(SQLException.class, () -> statement.execute("COMMIT"));
            } finally {
                nodes.startNode("manager-0");
            }

            assertThat(failure.getSQLState()).isEqualTo("08007");
            cluster.waitForRows("SELECT state FROM gangway.tickets WHERE team = 'unresolved'", "succeeded");
            String ticketId = nodes.queryRows("SELECT ticket_id FROM gangway.tickets WHERE team = 'unresolved'")
                    .getFirst();
            assertThat(failure.getMessage()).contains("if ticket " + ticketId + " succeeds");
            assertThat(queryRows(connection, "SELECT id FROM postings")).containsExactly("7");
        }
    }

    @Test
    void unknownOutcomeOfTheFirstTemporaryTableEndsTheSession() throws Exception {
        try (Connection connection = openSession("admin", "BEGIN; CREATE TEMP TABLE shipments (id int)");
                Statement statement = connection.createStatement()) {
            statement.setQueryTimeout(1);
            nodes.killNode("manager-0");
            SQLException failure;
            try {
                failure = catchThrowableOfType(SQLException.class, () -> statement.execute("COMMIT"));
            } finally {
                nodes.startNode("manager-0");
            }

            assertThat(failure.getSQLState()).isEqualTo("08007");
            assertThat(connection.isValid(0)).isFalse();
        }
    }

    @Test
    void tableIsCompactedAfterTheCoordinatorOfItsWritesRestarts() throws Exception {
        String compactionSql =
                "SELECT DISTINCT state FROM gangway.tickets WHERE team = 'gangway_compaction' ORDER BY 1";
        nodes.executeSql(
                "CREATE TEAM gangway_compaction",
                "ALTER TEAM gangway_compaction PAUSE",
                "CREATE TABLE scans (id int) WITH (shards = 1) DISTRIBUTED BY (id)");
        openSession("admin", "BEGIN; INSERT INTO scans VALUES (1); COMMIT;".repeat(10))
                .close();
        cluster.waitForRows(compactionSql, "queued");

        nodes.killNode("coordinator-1");
        nodes.startNode("coordinator-1");
        cluster.waitForRows(
                "SELECT count(*) FROM gangway.tickets WHERE team = 'gangway_compaction' AND state = 'cancelled'", "1");
        nodes.executeSql("ALTER TEAM gangway_compaction RESUME");

        waitUntilAsserted(() -> assertThat(nodes.queryRows(compactionSql)).contains("succeeded"));
        assertThat(nodes.queryRows("SELECT count(*) FROM scans")).containsExactly("10");
    }

    @Test
    void repeatedWriteReportsItsRowCountAfterItsCoordinatorHasDied() throws Exception {
        String requestSql = "SET gangway.request_id = 'accruals';";
        String insertSql = "INSERT INTO accruals SELECT id FROM shipments WHERE id <= 3";
        nodes.executeSql("CREATE TABLE accruals (id int)");
        openSession("admin", requestSql + insertSql).close();
        nodes.killNode("coordinator-1");

        try (Connection connection = nodes.openConnection(0, "admin");
                Statement statement = connection.createStatement()) {
            statement.execute(requestSql);
            assertThat(statement.executeUpdate(insertSql)).isEqualTo(3);
            assertThat(queryRows(connection, "SELECT count(*) FROM accruals")).containsExactly("3");
        } finally {
            nodes.startNode("coordinator-1");
        }
    }

    @Test
    void statementThatExhaustsTheHeapFailsAlone() throws Exception {
        nodes.killNode("coordinator-1");
        ProcessBuilder command = GangwayCommand.prepareGangway("cluster", "start", "--directory", nodes.getDirectory());
        command.environment().put("GANGWAY_COORDINATOR_JAVA_OPTIONS", "-Xms64m -Xmx512m");
        GangwayCommand.runProcess(command).requireSuccess();

        try (Connection connection = nodes.openConnection(1, "admin")) {
            assertThatThrownBy(() -> queryRows(connection, "SELECT repeat('x', 1000000) FROM generate_series(1, 1000)"))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            exception -> assertThat(exception.getSQLState()).isEqualTo("53200"));
            assertThat(queryRows(connection, ExecutionCluster.CHECKSUM_SQL))
                    .containsExactly(ExecutionCluster.EXPECTED_CHECKSUM);
        }
    }

    private Connection openSession(String team, String setupSql) throws SQLException {
        Connection connection = nodes.openConnection(1, team);
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET TIME ZONE 'UTC'; " + setupSql);
        }
        return connection;
    }

    /** Starts a query whose answer depends on a parameter, the time zone and the table that the session sees. */
    private Future<String> startCount(Connection connection, String table) {
        return BackgroundClients.startTask(() -> {
            try (PreparedStatement statement = connection.prepareStatement(
                    "SELECT count(*) || ' at ' || extract(hour FROM timestamptz '2027-01-01 00:00+00') FROM " + table
                            + " WHERE id <= ?")) {
                statement.setInt(1, 10);
                ResultSet rows = statement.executeQuery();
                assertThat(rows.next()).isTrue();
                return rows.getString(1);
            }
        });
    }

    @Test
    void explainsTheWaitWhileTheManagersHaveNoLeader() throws Exception {
        try (Connection connection = nodes.openConnection(0, "admin");
                Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = 500");
            nodes.pauseNode("manager-0");
            try {
                TestCluster.waitUntilAsserted(() -> {
                    assertThatThrownBy(() -> statement.execute(ExecutionCluster.CHECKSUM_SQL))
                            .hasMessageContaining("statement timeout");
                    assertThat((Throwable) statement.getWarnings()).hasMessageContaining("elect a leader");
                });
            } finally {
                nodes.resumeNode("manager-0");
            }
        }
    }
}
