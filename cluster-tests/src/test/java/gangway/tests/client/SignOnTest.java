package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.common.collect.ObjectArrays;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.unboundid.ldap.sdk.ModificationType;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.PostgresServer;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Logs in with LDAP passwords and OIDC tokens, through JDBC, psql, HTTP and the console. */
final class SignOnTest {
    private static final String PASSWORD = SignOnServers.LDAP_PASSWORD;

    @TempDir
    static Path directory;

    private static SignOnServers servers;
    private static SecureCluster cluster;
    private static SqlClient admin;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new SecureCluster(directory);
        servers = new SignOnServers(directory, cluster.credentials);
        servers.addUser("ana", "fin-analysts", "cafeteria");
        cluster.environment.put(
                "GANGWAY_JAVA_OPTIONS",
                servers.getJavaOptions() + " " + System.getenv().getOrDefault("GANGWAY_JAVA_OPTIONS", ""));
        cluster.environment.putAll(TestCluster.WITH_QUERY_HISTORY);
        admin = cluster.startNodes(servers.listCoordinatorOptions().toArray());
        admin.execute(
                "CREATE TEAM finance",
                "CREATE TEAM sales",
                "CREATE ROLE analysts FOR GROUP 'fin-analysts' TEAM finance",
                "CREATE ROLE sellers FOR GROUP 'sellers' TEAM sales",
                "CREATE ROLE viewers FOR GROUP 'viewers' READ ONLY",
                "CREATE SCHEMA ledger AUTHORIZATION finance",
                "CREATE TABLE public.rates AS SELECT 7 AS rate",
                "GRANT SELECT, INSERT ON public.rates TO analysts, sellers");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
        servers.close();
    }

    private static SqlClient connect(String user, String password) throws SQLException {
        return cluster.connect(user, password, "verify-full");
    }

    private static void assertRefused(String expectedState, String user, String password) {
        SqlClient.assertSqlState(expectedState, () -> connect(user, password).close());
    }

    private static int submitQuery(String authorization) throws Exception {
        return cluster.sendRequest(authorization, "POST", "/v1/queries", "{\"sql\": \"TABLE rates\"}")
                .statusCode();
    }

    @Test
    void logsInThroughEveryInterface() throws Exception {
        String[] groups = Stream.concat(
                        Stream.of("sellers"),
                        IntStream.range(0, 200).mapToObj(_ -> UUID.randomUUID().toString()))
                .toArray(String[]::new);
        String token = servers.createToken("sam", groups);
        for (Map.Entry<String, String> login :
                Map.of("ana", PASSWORD, "sam", token).entrySet()) {
            try (SqlClient client = connect(login.getKey(), login.getValue())) {
                client.assertRows("SELECT session_user, rate FROM rates", login.getKey() + "|7");
                client.execute("SELECT '<img src=x> of %s' FROM rates".formatted(login.getKey()));
            }
            ProcessBuilder psql = new ProcessBuilder(
                    PostgresServer.findProgramDirectory().resolve("psql").toString(),
                    "-XAtc",
                    "TABLE rates",
                    "postgresql://%s@127.0.0.1:%s/gangway?sslmode=require"
                            .formatted(login.getKey(), cluster.ports.getBasePort()));
            psql.environment().put("PGPASSWORD", login.getValue());
            assertThat(GangwayCommand.runProcess(psql).requireSuccess()).isEqualTo("7\n");
            assertThat(submitQuery(SecureCluster.formatBasicAuthorization(login.getKey(), login.getValue())))
                    .isEqualTo(202);
        }
        assertThat(submitQuery("Bearer " + token)).isEqualTo(202);
        admin.waitForRows(
                "SELECT DISTINCT user_name, team, method FROM gangway.login_history WHERE succeeded AND user_name IN ('ana', 'sam') ORDER BY 1",
                "ana|finance|ldap",
                "sam|sales|oidc");
        admin.waitForRows("SELECT count(*) FROM gangway.query_history WHERE sql LIKE 'SELECT ''<img%'", "2");
        BrowserTests.assertPasses(
                "sign-on.test.js",
                Map.of("CONSOLE_URL", cluster.getHttpUrl(), "LDAP_PASSWORD", PASSWORD, "OIDC_TOKEN", token));
        assertThat(Files.readString(directory.resolve("coordinator.log"))).doesNotContain(PASSWORD, token);
    }

    @Test
    void refusesInvalidTokens() throws Exception {
        SignedJWT symmetric = new SignedJWT(
                new JWSHeader(JWSAlgorithm.HS256),
                servers.createClaims("tom", "sellers").build());
        symmetric.sign(new MACSigner(servers.key.toPublicKey().getEncoded()));
        Map<String, String> tokensByDefect = Map.of(
                "expired",
                        SignOnServers.signToken(
                                servers.createClaims("tom", "sellers")
                                        .claim("exp", Instant.now().getEpochSecond() - 2),
                                servers.key),
                "no expiry",
                        SignOnServers.signToken(
                                servers.createClaims("tom", "sellers").claim("exp", null), servers.key),
                "audience",
                        SignOnServers.signToken(
                                servers.createClaims("tom", "sellers").audience("other"), servers.key),
                "issuer",
                        SignOnServers.signToken(
                                servers.createClaims("tom", "sellers").issuer("http://localhost:1"), servers.key),
                "key", SignOnServers.signToken(servers.createClaims("tom", "sellers"), SignOnServers.createKey()),
                "unsigned", new PlainJWT(servers.createClaims("tom", "sellers").build()).serialize(),
                "symmetric", symmetric.serialize());
        int searchCount = servers.searchCount.get();
        for (Map.Entry<String, String> token : tokensByDefect.entrySet()) {
            assertRefused("28P01", "tom", token.getValue());
            assertThat(submitQuery("Bearer " + token.getValue()))
                    .as(token.getKey())
                    .isEqualTo(401);
        }
        assertRefused("28P01", "ana", servers.createToken("tom", "sellers"));
        assertThat(servers.searchCount).as("no token reaches the directory").hasValue(searchCount);
        assertRefused("28000", "johndoe", servers.requestToken());
        assertRefused("28P01", "admin", servers.createToken("admin", "sellers"));
        for (String name : List.of("admin", "sellers", "public", "\0sellers", "")) {
            assertThat(submitQuery("Bearer " + servers.createToken(name, "sellers")))
                    .as(name)
                    .isEqualTo(401);
        }
        admin.assertRows("SELECT count(*) FROM pg_roles WHERE rolname IN ('tom', 'johndoe')", "0");
        connect("tom", servers.createToken("tom", "sellers")).close();
    }

    @Test
    void refusesInvalidDirectoryLogins() throws Exception {
        servers.addUser("lea", "sellers");
        servers.addUser("admin", "sellers");
        servers.addUser("guest", "cafeteria");
        assertRefused("28P01", "lea", "wrong");
        assertThat(submitQuery(SecureCluster.formatBasicAuthorization("lea", "")))
                .isEqualTo(401);
        for (String name : List.of("LEA", "lea ", "le*", "lea)(uid=*", "nobody", "admin")) {
            assertRefused("28P01", name, PASSWORD);
        }
        assertRefused("28000", "guest", PASSWORD);
        SqlClient.assertSqlState("28000", () -> cluster.connect("lea", PASSWORD, "disable"));
        try (SqlClient lea = connect("lea", PASSWORD)) {
            lea.assertError("22023", "ALTER USER lea PASSWORD 'outlasts the directory'");
        }
        admin.execute("ALTER USER lea NOLOGIN");
        assertRefused("28000", "lea", PASSWORD);
    }

    @Test
    void changesOfGroupsAndRolesReachOpenConnections() throws Exception {
        servers.addUser("max", "fin-analysts", "temps", "viewers");
        admin.execute("CREATE ROLE temporary_sellers FOR GROUP 'temps' TEAM sales");
        try (SqlClient max = connect("max", PASSWORD)) {
            max.assertError("42501", "CREATE TABLE ledger.notes (id int)");
            servers.changeMembership(ModificationType.DELETE, "max", "viewers");
            connect("max", PASSWORD).close();
            max.execute("CREATE TABLE ledger.notes (id int)", "SET ROLE sales", "TABLE rates");

            admin.execute("DROP ROLE temporary_sellers");
            max.assertError("42501", "TABLE rates");
            max.execute("RESET ROLE", "TABLE rates");

            servers.changeMembership(ModificationType.DELETE, "max", "fin-analysts");
            assertRefused("28000", "max", PASSWORD);
            max.assertError("28000", "TABLE rates");
        }
    }

    @Test
    void olderTokenBringsBackNoGroup() throws Exception {
        String oldToken = createTokenOfAge(300, "eva", "sellers", "fin-analysts");
        try (SqlClient eva = connect("eva", oldToken)) {
            eva.execute("SET ROLE finance", "RESET ROLE");
            connect("eva", createTokenOfAge(200, "eva", "sellers")).close();
            connect("eva", oldToken).close();
            eva.assertError("42501", "SET ROLE finance");

            // The newest token changes no group, but still supersedes the one before it.
            connect("eva", createTokenOfAge(100, "eva", "sellers")).close();
            connect("eva", createTokenOfAge(150, "eva", "sellers", "fin-analysts"))
                    .close();
            connect("eva", servers.createToken("eva", "sellers", "fin-analysts"))
                    .close();
            eva.assertError("42501", "SET ROLE finance");

            String newToken = createTokenOfAge(50, "eva", "sellers", "newcomers");
            connect("eva", newToken).close();
            admin.execute("CREATE ROLE new_analysts FOR GROUP 'newcomers' TEAM finance");
            connect("eva", newToken).close();
            eva.execute("SET ROLE finance");

            servers.addUser("eva", "cafeteria");
            assertRefused("28000", "eva", PASSWORD);
            assertRefused("28000", "eva", newToken);
        }
    }

    private static String createTokenOfAge(int ageSeconds, String user, String... groups) throws Exception {
        return SignOnServers.signToken(
                servers.createClaims(user, groups).claim("iat", Instant.now().getEpochSecond() - ageSeconds),
                servers.key);
    }

    @Test
    void groupOfAnotherSubtreeGetsOnlyTheRolesOfItsDistinguishedName() throws Exception {
        servers.addUser("ivo");
        String unit = "ou=clubs," + SignOnServers.BASE;
        String member = "member: " + SignOnServers.getEntryName("ivo");
        servers.directory.add("dn: " + unit, "objectClass: organizationalUnit", "ou: clubs");
        servers.directory.add("dn: cn=fin-analysts," + unit, "objectClass: groupOfNames", "cn: fin-analysts", member);
        servers.directory.add(
                "dn: cn=chess," + SignOnServers.BASE, "objectClass: groupOfNames", "cn: chess", "cn: sellers", member);
        admin.execute("CREATE ROLE other_case FOR GROUP 'Chess' TEAM finance");
        assertRefused("28000", "ivo", PASSWORD);

        admin.execute("CREATE ROLE club FOR GROUP 'CN=fin-analysts, OU=clubs, DC=example, DC=com' TEAM sales");

        try (SqlClient ivo = connect("ivo", PASSWORD)) {
            ivo.assertError("42501", "SET ROLE finance");
        }
    }

    @Test
    void userWithMoreGroupsThanASearchReturnsLogsIn() throws Exception {
        servers.addUser(
                "bea",
                Stream.concat(
                                IntStream.range(0, SignOnServers.MAX_SEARCH_ENTRY_COUNT)
                                        .mapToObj(index -> "project-" + index),
                                Stream.of("sellers"))
                        .toArray(String[]::new));
        try (SqlClient bea = connect("bea", PASSWORD)) {
            bea.execute("SET ROLE sales");
            bea.assertError("42501", "SET ROLE finance");
        }
    }

    @Test
    void acceptsATokenAbove16KiB() throws Exception {
        connect("gus", servers.createToken("gus", "sellers", "x".repeat(30_000)))
                .close();
        assertRefused("28P01", "gus", "x".repeat(17_000));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            application/at+jwt | 202 | "aud": "gangway", "exp": 4000000000
            JWT                | 202 | "aud": ["gangway", "account"], "azp": "cli", "exp": 4000000000
            JWT                | 202 | "aud": ["gangway", "wiki"], "azp": "gangway", "exp": 4000000000
            JWT                | 401 | "aud": ["gangway", "wiki"], "azp": "wiki", "exp": 4000000000
            JWT                | 401 | "aud": "gangway", "exp": null
            JWT                | 401 | "aud": "gangway", "exp": 4000000000, "iat": 3999999000
            logout+jwt         | 401 | "aud": "gangway", "exp": 4000000000
            """)
    void checksTheTypeAndClaimsOfAToken(String type, int expectedStatus, String claims) throws Exception {
        String payload = "{\"iss\": \"%s\", \"sub\": \"ned\", \"groups\": [\"sellers\"], %s}"
                .formatted(servers.getIssuer(), claims);
        assertThat(submitQuery("Bearer " + servers.signPayload(type, payload))).isEqualTo(expectedStatus);
    }

    @Test
    void localUserBecomesExternal() throws Exception {
        servers.addUser("kim", "sellers");
        admin.execute("CREATE USER kim PASSWORD 'local' TEAM finance");
        assertRefused("28P01", "kim", PASSWORD);
        admin.execute("ALTER USER kim EXTERNAL");
        assertRefused("28P01", "kim", "local");
        try (SqlClient kim = connect("kim", PASSWORD)) {
            kim.assertError("42501", "SET ROLE finance");
        }
    }

    @Test
    void hungDirectoryRefusesOnlyItsOwnLogins() throws Exception {
        servers.addUser("joe", "sellers");
        try (SqlClient open = connect("joe", PASSWORD)) {
            servers.searchGate.acquire();
            try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
                List<Future<?>> logins = IntStream.range(0, 50)
                        .<Future<?>>mapToObj(
                                index -> executor.submit(() -> assertRefused("57P03", "user" + index, PASSWORD)))
                        .toList();
                cluster.connectAsAdministrator().close();
                connect("tim", servers.createToken("tim", "sellers")).close();
                open.execute("TABLE rates");
                for (Future<?> login : logins) {
                    login.get();
                }
            } finally {
                servers.searchGate.release();
            }
        }
        TestCluster.waitUntilAsserted(() -> assertThatNoException()
                .isThrownBy(() -> connect("joe", PASSWORD).close()));
    }

    @Test
    void stoppedProviderLeavesTheKeysThatAreKnown() throws Exception {
        connect("uma", servers.createToken("uma", "sellers")).close();
        String rotatedToken = SignOnServers.signToken(
                servers.createClaims("uma", "sellers"),
                new RSAKey.Builder(SignOnServers.createKey()).keyID("next").build());
        servers.stopProvider();
        try {
            TestCluster.waitUntilAsserted(() -> assertRefused("57P03", "uma", rotatedToken));
            assertThat(submitQuery("Bearer " + rotatedToken)).isEqualTo(503);
            connect("uma", servers.createToken("uma", "sellers")).close();
        } finally {
            servers.startProvider();
        }
    }

    @Test
    void refusesOptionsThatWouldExposePasswords() {
        Object[] common = {
            "coordinator",
            "--data-directory",
            directory.resolve("unused"),
            "--managers",
            "127.0.0.1:" + (cluster.ports.getBasePort() + 2)
        };
        assertThat(GangwayCommand.runGangway(ObjectArrays.concat(
                                common, servers.listCoordinatorOptions().toArray(), Object.class))
                        .output())
                .contains("need --credentials");
    }
}
