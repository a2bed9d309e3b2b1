package gangway.tests.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.User;
import gangway.coordinator.security.Authenticator;
import gangway.coordinator.signon.SignOnProviders;
import gangway.node.credentials.Credentials;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.PortRange;
import gangway.tests.fixture.PostgresServer;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.shaded.com.ongres.scram.client.ScramClient;

/** Checks each guard of a cluster that has credentials, over SQL and HTTP. */
class ClientSecurityTest {
    private static final String PASSWORD = "s3cret-pässword";

    @TempDir
    static Path directory;

    private static SecureCluster cluster;
    private static PortRange ports;
    private static Credentials credentials;
    private static SqlClient admin;
    private static SqlClient ana;
    private static SqlClient sam;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new SecureCluster(directory);
        ports = cluster.ports;
        credentials = cluster.credentials;
        admin = cluster.startNodes();
        admin.execute(
                "CREATE TEAM finance",
                "CREATE TEAM sales",
                "CREATE USER ana PASSWORD '" + PASSWORD + "' TEAM finance",
                "CREATE USER sam PASSWORD '" + PASSWORD + "' TEAM sales",
                "CREATE SCHEMA ledger AUTHORIZATION finance");
        ana = connect("ana", PASSWORD, "verify-full");
        sam = connect("sam", PASSWORD, "verify-full");
        ana.execute("CREATE TABLE ledger.salaries AS SELECT 100 AS amount");
        sam.execute("CREATE SCHEMA sales");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    /** A cluster without credentials stores such a user for {@code ALTER USER admin SET}, and in a restore. */
    @Test
    void storedAdministratorWithoutAPasswordHasTheInitialOne() {
        Authenticator authenticator = new Authenticator(null, credentials, null, SignOnProviders.NONE);
        Catalog catalog = Catalog.INITIAL.applyChanges(List.of(
                new CatalogChange.CreateTeam("admin", TeamOptions.NONE, true),
                new CatalogChange.CreateUser(new User("admin", 0)),
                new CatalogChange.CreateUser(new User("operator", 1).withAccess(List.of("admin"), true))));

        assertThat(authenticator.findUser(catalog, "admin").passwordVerifier())
                .isNotNull()
                .isEqualTo(authenticator.findUser(Catalog.INITIAL, "admin").passwordVerifier());
        assertThat(authenticator.findUser(catalog, "operator").passwordVerifier())
                .isNull();
    }

    @Test
    void requiresTlsAndThePassword() throws Exception {
        SqlClient.assertSqlState("28000", () -> connect("ana", PASSWORD, "disable"));
        SqlClient.assertSqlState("28P01", () -> connect("ana", "wrong", "verify-full"));
        SqlClient.assertSqlState("28P01", () -> connect("finance", PASSWORD, "verify-full"));
        assertThat(sendHttp("ana", "wrong", "POST", "", "SELECT 1").statusCode())
                .isEqualTo(401);
        assertThat(sendHttp("admin", "", "POST", "", "SELECT 1").statusCode()).isEqualTo(401);
    }

    @ParameterizedTest
    @ValueSource(strings = {"require", "disable"})
    void authenticatesWithAndWithoutChannelBinding(String mode) throws SQLException {
        try (SqlClient client = connect("ana", PASSWORD, "require&channelBinding=" + mode)) {
            client.assertRows("SELECT session_user", "ana");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "TLS_AES_128_GCM_SHA256, true",
        "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, true",
        "TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, true",
        "TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA, false",
        "TLS_ECDHE_ECDSA_WITH_AES_256_CBC_SHA384, false"
    })
    void acceptsOnlyAuthenticatedEncryption(String cipherSuite, boolean isAccepted) throws IOException {
        SSLSocketFactory factory = credentials.sslContext().getSocketFactory();
        try (WireClient sql = new WireClient(ports.getBasePort());
                Socket http = factory.createSocket(InetAddress.getLoopbackAddress(), ports.getBasePort() + 1)) {
            for (SSLSocket socket : List.of(sql.startTls(credentials.sslContext()), (SSLSocket) http)) {
                socket.setEnabledCipherSuites(new String[] {cipherSuite});
                assertThat(socket.getSession().getCipherSuite())
                        .isEqualTo(isAccepted ? cipherSuite : "SSL_NULL_WITH_NULL_NULL");
            }
        }
    }

    @Test
    void refusesTls12BetweenNodes() throws IOException {
        try (SSLSocket socket = (SSLSocket) credentials
                .sslContext()
                .getSocketFactory()
                .createSocket(InetAddress.getLoopbackAddress(), ports.getBasePort() + 4)) {
            socket.setEnabledProtocols(new String[] {"TLSv1.2"});
            assertThatIOException().isThrownBy(socket::startHandshake);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Z:I     | ALTER USER late SET statement_timeout = 0
            E:28P01 | ALTER USER late PASSWORD 'other'
            E:28P01 | DROP USER late; CREATE USER late SUPERUSER PASSWORD 'other'
            """)
    void checksAProofAgainstTheLatestPassword(String expectedReply, String change) throws Exception {
        admin.execute("CREATE USER late PASSWORD 'first' TEAM sales");
        try (WireClient client = new WireClient(ports.getBasePort())) {
            client.startTls(credentials.sslContext()).startHandshake();
            client.sendStartup(WireClient.PROTOCOL_VERSION, "user", "late", "");
            assertThat(client.readAuthenticationData()).contains("SCRAM-SHA-256");
            ScramClient scram = ScramClient.builder()
                    .advertisedMechanisms(List.of("SCRAM-SHA-256"))
                    .username("late")
                    .password("first".toCharArray())
                    .build();
            byte[] firstMessage = scram.clientFirstMessage().toString().getBytes(UTF_8);
            client.sendMessage('p', "SCRAM-SHA-256", firstMessage.length, firstMessage);
            scram.serverFirstMessage(client.readAuthenticationData());

            admin.execute(change);

            client.sendMessage('p', scram.clientFinalMessage().toString().getBytes(UTF_8));
            assertThat(client.readReplies()).endsWith(expectedReply);
        } finally {
            admin.execute("DROP USER late");
        }
    }

    @Test
    void verifiesTheServerIfTheCommandLineHasARootCertificate() {
        GangwayCommand.runGangway("credentials", "create", "--directory", directory.resolve("other"))
                .requireSuccess();

        assertThat(runBackup("other").output()).contains("SSL error");
        runBackup("credentials").requireSuccess();
    }

    private static GangwayCommand.Result runBackup(String credentialsName) {
        ProcessBuilder backup = GangwayCommand.prepareGangway(
                "backup",
                "--directory",
                directory.resolve("backup-" + credentialsName),
                "--url",
                "postgresql://admin@127.0.0.1:%s/gangway?sslmode=require&sslrootcert=%s"
                        .formatted(
                                ports.getBasePort(), directory.resolve(credentialsName, Credentials.AUTHORITY_FILE)));
        backup.environment().put("PGPASSWORD", credentials.readInitialAdminPassword());
        return GangwayCommand.runProcess(backup);
    }

    @Test
    void grantsTheCreationOfSchemas() throws Exception {
        ana.assertError("42501", "GRANT CREATE ON DATABASE gangway TO finance");
        admin.execute("GRANT CREATE ON DATABASE gangway TO finance");
        ana.execute("CREATE SCHEMA finance_staging");
        ana.assertError("42501", "CREATE SCHEMA admin");
        admin.execute("REVOKE CREATE ON DATABASE gangway FROM finance");
        ana.assertError("42501", "CREATE SCHEMA finance_marts");
    }

    @Test
    void logsInToTheConsole() {
        BrowserTests.assertPasses(
                "login.test.js",
                Map.of("CONSOLE_URL", "https://127.0.0.1:" + (ports.getBasePort() + 1), "CONSOLE_PASSWORD", PASSWORD));
    }

    @Test
    void servesMetricsWhileTheManagerIsStopped() throws Exception {
        GangwayCommand.sendSignal(cluster.processes.getFirst().pid(), "STOP");
        try {
            TestCluster.waitUntilAsserted(() -> assertThat(
                            sendRequest("ana", PASSWORD, "GET", "/metrics", "").body())
                    .contains("gangway_managers_reachable 0"));
            assertThat(sendRequest("ana", "wrong", "GET", "/metrics", "").statusCode())
                    .isEqualTo(401);
        } finally {
            GangwayCommand.sendSignal(cluster.processes.getFirst().pid(), "CONT");
        }
    }

    @Test
    void completesAnEncryptedCancelRequestOfLibpq() {
        ProcessBuilder python = new ProcessBuilder(
                PostgresServer.findProgramDirectory().resolve("python").toString(),
                "-c",
                "import psycopg, sys; psycopg.connect(sys.argv[1]).cancel_safe()",
                "postgresql://admin@127.0.0.1:%s/gangway?channel_binding=require".formatted(ports.getBasePort()));
        python.environment().put("PGPASSWORD", credentials.readInitialAdminPassword());

        GangwayCommand.runProcess(python).requireSuccess();
    }

    @Test
    void countsFailedLoginsOverSqlAndHttpTogether() throws Exception {
        admin.execute("CREATE USER locked PASSWORD '" + PASSWORD + "' TEAM sales");
        for (int index = 0; index < 5; index++) {
            SqlClient.assertSqlState("28P01", () -> connect("locked", "wrong", "verify-full"));
            assertThat(sendRequest("locked", "wrong", "GET", "/metrics", "").statusCode())
                    .isEqualTo(401);
        }

        SqlClient.assertSqlState("53300", () -> connect("locked", PASSWORD, "verify-full"));
        assertThat(sendRequest("locked", PASSWORD, "GET", "/metrics", "").statusCode())
                .isEqualTo(429);
        assertThat(directory.resolve("coordinator.log"))
                .content(UTF_8)
                .contains("user=locked client_address=127.0.0.1 failure_count=10");
    }

    @ParameterizedTest
    @ValueSource(strings = {"manager", "coordinator", "worker"})
    void createsADataDirectoryThatOnlyItsOwnerCanRead(String role) throws IOException {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(role))))
                .isEqualTo("rwx------");
    }

    @Test
    void letsOnlyAdministratorsActForTeamAdmin() throws SQLException {
        admin.execute("CREATE USER assistant PASSWORD '" + PASSWORD + "' TEAM admin");
        SqlClient.assertSqlState("42501", () -> connect("assistant", PASSWORD, "verify-full"));

        admin.execute("ALTER USER assistant TEAM sales, admin");
        try (SqlClient assistant = connect("assistant", PASSWORD, "verify-full")) {
            assistant.assertError("42501", "SET ROLE admin");
        }
    }

    @Test
    void showsTheSizeOfATableOnlyToItsReaders() throws Exception {
        String sql =
                "SELECT DISTINCT row_count IS NULL AND byte_count IS NULL FROM gangway.shards WHERE table_name = 'salaries'";
        ana.assertRows(sql, "f");
        sam.assertRows(sql, "t");
        assertThat(sendRequest("ana", PASSWORD, "GET", "/console/api/cluster", "")
                        .body())
                .contains("salaries");
        assertThat(sendRequest("sam", PASSWORD, "GET", "/console/api/cluster", "")
                        .body())
                .contains("finance")
                .doesNotContain("salaries");
    }

    @Test
    void servesTheConsoleWithTheCurrentPasswordAndPrivileges() throws Exception {
        admin.execute("CREATE USER guest PASSWORD 'first-password'");
        String ticketId = admin.queryRows("SELECT min(ticket_id) FROM gangway.tickets WHERE team = 'finance'")
                .getFirst();
        assertThat(sendRequest("guest", "first-password", "GET", "/console/api/identity", "")
                        .body())
                .contains("\"team\":\"guest\"", "\"isAdministrator\":false");

        admin.execute("ALTER USER guest PASSWORD 'second-password'");

        assertThat(sendRequest("guest", "first-password", "GET", "/console/api/identity", "")
                        .statusCode())
                .isEqualTo(401);
        String ticketPath = "/console/api/ticket?id=" + ticketId;
        assertThat(sendRequest("ana", PASSWORD, "GET", ticketPath, "").body()).contains("salaries");
        assertThat(sendRequest("guest", "second-password", "GET", ticketPath, "")
                        .statusCode())
                .isEqualTo(404);
        assertThat(sendRequest(
                                "guest",
                                "second-password",
                                "GET",
                                "/console/api/tickets?team=finance&state=succeeded",
                                "")
                        .body())
                .isEqualTo("[]");
        assertThat(sendRequest("guest", "second-password", "PATCH", "/console/api/team?team=guest", "{}")
                        .statusCode())
                .isEqualTo(403);

        admin.execute("DROP USER guest");

        assertThat(sendRequest("guest", "second-password", "GET", "/console/api/identity", "")
                        .statusCode())
                .isEqualTo(401);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/metrics", "/console/api/cluster"})
    void requiresThePasswordForMonitoring(String path) throws Exception {
        assertThat(sendRequest("admin", "", "GET", path, "").statusCode()).isEqualTo(401);
        assertThat(sendRequest("ana", PASSWORD, "GET", path, "").body()).contains("finance");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TABLE ledger.salaries",
                "EXPLAIN TABLE ledger.salaries",
                "SELECT (SELECT count(*) FROM ledger.salaries)",
                "COPY ledger.salaries TO STDOUT",
                "COPY ledger.salaries FROM STDIN",
                "INSERT INTO ledger.salaries VALUES (1)",
                "UPDATE ledger.salaries SET amount = 0",
                "DELETE FROM ledger.salaries",
                "TRUNCATE ledger.salaries",
                "DROP TABLE ledger.salaries",
                "ALTER TABLE ledger.salaries OWNER TO sales",
                "DROP SCHEMA ledger CASCADE",
                "CREATE TABLE copied AS TABLE ledger.salaries",
                "CREATE VIEW indirect AS TABLE ledger.salaries; TABLE indirect",
                "CREATE TABLE ledger.other (a int)",
                "CREATE TABLE public.other (a int)",
                "CREATE SCHEMA finance",
                "GRANT SELECT ON ledger.salaries TO sales",
                "ALTER DEFAULT PRIVILEGES IN SCHEMA ledger GRANT SELECT ON TABLES TO sales",
                "GRANT finance TO sam",
                "SET ROLE finance",
                "SELECT set_config('role', 'finance', false)",
                "ALTER USER sam SUPERUSER",
                "ALTER USER ana PASSWORD 'x'",
                "CREATE USER other",
                "ALTER TEAM sales SET (weight = 100)",
                "ALTER TEAM finance PAUSE",
                "ALTER NODE worker DRAIN"
            })
    void deniesAnotherTeam(String sql) {
        sam.assertError("42501", sql);
    }

    @Test
    void requiresThePrivilegeOfEachActionAndInputOfMerge() throws SQLException {
        admin.execute(
                "CREATE SCHEMA prices",
                "CREATE TABLE prices.list AS SELECT n AS id, 10 AS price FROM generate_series(1, 2) n",
                "CREATE TABLE prices.changes AS SELECT n AS id, nullif(n, 1) AS price FROM generate_series(1, 3) n",
                "CREATE TABLE prices.defaults AS SELECT 7 AS price",
                "GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA prices TO sales");
        String prefix = "MERGE INTO prices.list l USING prices.changes c ON l.id = c.id ";
        String merge = prefix + """
                WHEN MATCHED AND c.price IS NULL THEN DELETE
                WHEN MATCHED THEN UPDATE SET price = c.price
                WHEN NOT MATCHED THEN INSERT VALUES (c.id, (SELECT min(price) FROM prices.defaults))""";
        for (String privilege : List.of(
                "SELECT ON prices.list",
                "INSERT ON prices.list",
                "UPDATE ON prices.list",
                "DELETE ON prices.list",
                "SELECT ON prices.changes",
                "SELECT ON prices.defaults")) {
            admin.execute("REVOKE " + privilege + " FROM sales");
            sam.assertError("42501", merge);
            admin.execute("GRANT " + privilege + " TO sales");
        }
        sam.execute(merge);

        admin.execute("REVOKE INSERT, DELETE ON prices.list FROM sales");
        sam.execute(prefix + "WHEN MATCHED THEN UPDATE SET price = l.price + 1");
        sam.assertRows("TABLE prices.list ORDER BY id", "2|3", "3|8");
    }

    @Test
    void appliesGrantsAndRevocationsToOpenSessionsAndViews() throws SQLException {
        admin.execute(
                "CREATE SCHEMA rates",
                "CREATE TABLE rates.fuel AS SELECT 7 AS price",
                "GRANT SELECT ON ALL TABLES IN SCHEMA rates TO sales");
        sam.execute("CREATE VIEW fuel_view AS TABLE rates.fuel");
        sam.assertRows("TABLE fuel_view", "7");
        sam.assertError("42501", "DELETE FROM rates.fuel");

        admin.execute("REVOKE SELECT ON rates.fuel FROM sales");
        sam.assertError("42501", "TABLE rates.fuel");
        sam.assertError("42501", "TABLE fuel_view");
    }

    @Test
    void appliesDefaultPrivilegesOnlyToLaterRelationsOfTheSchemaOwner() throws SQLException {
        admin.execute("CREATE SCHEMA reports AUTHORIZATION finance");
        ana.execute(
                "CREATE TABLE reports.earlier (a int)",
                "ALTER DEFAULT PRIVILEGES IN SCHEMA reports GRANT SELECT ON TABLES TO sales",
                "CREATE TABLE reports.later AS SELECT 1 AS a",
                "CREATE VIEW reports.later_view AS TABLE reports.later");
        admin.execute("CREATE TABLE reports.other_owner (a int)");
        sam.assertRows(
                "SELECT defaclacl, nspacl FROM pg_default_acl JOIN pg_namespace n ON n.oid = defaclnamespace",
                "{sales=r/finance}|{finance=UC/finance,sales=U/finance}");
        admin.assertError("0A000", "ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM sales");
        admin.assertError("0A000", "ALTER DEFAULT PRIVILEGES IN SCHEMA reports REVOKE ALL ON TABLES FROM sales");
        admin.execute("ALTER DEFAULT PRIVILEGES FOR ROLE finance IN SCHEMA reports REVOKE ALL ON TABLES FROM sales");
        ana.execute("CREATE TABLE reports.after_revocation (a int)");

        sam.assertRows("TABLE reports.later", "1");
        sam.assertRows("TABLE reports.later_view", "1");
        sam.assertError("42501", "DELETE FROM reports.later");
        for (String name : List.of("earlier", "other_owner", "after_revocation")) {
            sam.assertError("42501", "TABLE reports." + name);
        }
    }

    @Test
    void chargesTheTeamOfTheCurrentRole() throws SQLException {
        admin.execute("CREATE USER dashboard PASSWORD '" + PASSWORD + "' TEAM sales, finance");
        try (SqlClient dashboard = connect("dashboard", PASSWORD, "verify-full")) {
            dashboard.assertError("42501", "TABLE ledger.salaries");
            dashboard.execute("SET ROLE finance");
            dashboard.assertRows("TABLE ledger.salaries", "100");
            admin.assertRows("SELECT team FROM gangway.tickets WHERE user_name = 'dashboard'", "finance");

            dashboard.execute("BEGIN", "ALTER USER dashboard PASSWORD 'changed'");
            admin.execute("REVOKE finance FROM dashboard");
            dashboard.execute("COMMIT");
            connect("dashboard", "changed", "verify-full").close();
            dashboard.assertError("42501", "TABLE ledger.salaries");
            admin.execute("DROP USER dashboard");
            dashboard.assertError("28000", "SELECT 1");
        }
    }

    @Test
    void hidesAndProtectsTheQueriesOfAnotherTeam() throws Exception {
        CompletableFuture<String> sleeping = ana.startStatement("SELECT pg_sleep(600) FROM ledger.salaries");
        admin.waitForRows(
                "SELECT team FROM gangway.tickets WHERE state = 'running' AND sql LIKE '%pg_sleep%'", "finance");
        String ticketId =
                admin.queryRows("SELECT max(ticket_id) FROM gangway.tickets").getFirst();
        int processId = ana.connection().unwrap(PGConnection.class).getBackendPID();

        sam.assertRows("SELECT sql FROM gangway.tickets WHERE team = 'finance'");
        sam.assertRows("SELECT DISTINCT usename FROM pg_stat_activity", "sam");
        sam.assertError("42501", "CANCEL TICKET " + ticketId);
        sam.assertError("42501", "SELECT pg_cancel_backend(" + processId + ")");
        sam.assertError("42501", "SELECT pg_terminate_backend(" + processId + ")");
        sam.execute("CANCEL TICKETS WHERE true");
        assertThat(sendHttp("sam", PASSWORD, "GET", "/" + ticketId, "").statusCode())
                .isEqualTo(404);
        assertThat(sendHttp("sam", PASSWORD, "DELETE", "/" + ticketId, "").statusCode())
                .isEqualTo(404);
        admin.assertRows("SELECT state FROM gangway.tickets WHERE ticket_id = " + ticketId, "running");

        sendHttp("ana", PASSWORD, "DELETE", "/" + ticketId, "");
        assertThat(sleeping.join()).isEqualTo("57014");
    }

    @Test
    void servesAnHttpResultOnlyToItsTeam() throws Exception {
        String sql = "SELECT amount + 23 FROM ledger.salaries";
        assertThat(sendHttp("sam", PASSWORD, "POST", "", sql).body()).contains("42501");
        assertThat(sendHttp("ana", PASSWORD, "POST", "", sql).statusCode()).isEqualTo(202);
        admin.waitForRows("SELECT state FROM gangway.tickets WHERE sql = '" + sql + "'", "succeeded");
        String resultPath = "/"
                + admin.queryRows("SELECT max(ticket_id) FROM gangway.tickets").getFirst() + "/result";

        assertThat(sendHttp("ana", PASSWORD, "GET", resultPath, "").body()).contains("123");
        assertThat(sendHttp("sam", PASSWORD, "GET", resultPath, "").statusCode())
                .isEqualTo(404);
    }

    @Test
    void stalledDownloadBlocksNeitherOtherRequestsNorAStop() throws Exception {
        int port = ports.getBasePort() + 7;
        Process coordinator = cluster.startNode("coordinator", 5, "--sql-port", port - 1, "--http-port", port);
        String sql = "SELECT repeat('x', amount * 10) FROM ledger.salaries, generate_series(1, 30000)";
        assertThat(sendHttp("ana", PASSWORD, "POST", "", sql).statusCode()).isEqualTo(202);
        String ticketId = admin.queryRows("SELECT max(ticket_id) FROM gangway.tickets WHERE team = 'finance'")
                .getFirst();
        admin.waitForRows("SELECT state FROM gangway.tickets WHERE ticket_id = " + ticketId, "succeeded");
        TestCluster.waitUntilAsserted(() -> assertThatNoException()
                .isThrownBy(() -> startDownload(port, "/health").close()));

        try (Socket _ = startDownload(port, "/v1/queries/" + ticketId + "/result")) {
            // The server allows 60 s for a request.
            Thread.sleep(Duration.ofSeconds(65));
            startDownload(port, "/health").close();

            coordinator.destroy();
            assertThat(coordinator.onExit()).succeedsWithin(Duration.ofSeconds(90));
        }
    }

    /** Sends a GET with a body, and reads only the status of its response. */
    private static Socket startDownload(int port, String path) throws IOException {
        Socket socket =
                credentials.sslContext().getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(30_000);
        socket.getOutputStream()
                .write("GET %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Basic %s\r\nContent-Length: 2\r\n\r\n{}"
                        .formatted(path, Base64.getEncoder().encodeToString(("ana:" + PASSWORD).getBytes(UTF_8)))
                        .getBytes(UTF_8));
        assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
        return socket;
    }

    @Test
    void writesNoPasswordToAFileTicketOrActivityRow() throws Exception {
        String sql = "ALTER USER ana PASSWORD '" + PASSWORD + "'";
        assertThat(sendHttp("ana", PASSWORD, "POST", "", sql).body()).contains("0A000");
        ana.assertError("42601", sql + " 'again'");
        ana.execute(sql);

        admin.assertRows("SELECT query FROM pg_stat_activity WHERE usename = 'ana'", "ALTER USER \"ana\" ...");
        assertThat(admin.queryRows("TABLE gangway.tickets")).isNotEmpty().noneMatch(row -> row.contains(PASSWORD));
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                assertThat(new String(Files.readAllBytes(file), UTF_8).contains(PASSWORD))
                        .as("%s contains the password", file)
                        .isFalse();
            }
        }
    }

    @CanIgnoreReturnValue
    private static SqlClient connect(String user, String password, String sslMode) throws SQLException {
        return cluster.connect(user, password, sslMode);
    }

    private static HttpResponse<String> sendHttp(
            String user, String password, String method, String pathSuffix, String sql) throws Exception {
        return sendRequest(
                user, password, method, "/v1/queries" + pathSuffix, sql.isEmpty() ? "" : "{\"sql\": \"" + sql + "\"}");
    }

    private static HttpResponse<String> sendRequest(
            String user, String password, String method, String path, String body) throws Exception {
        return cluster.sendRequest(SecureCluster.formatBasicAuthorization(user, password), method, path, body);
    }
}
