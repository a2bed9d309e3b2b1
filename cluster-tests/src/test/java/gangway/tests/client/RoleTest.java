package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Roles, grants to users and the limits of a login. The administrator and the users connect to different coordinators. */
final class RoleTest extends ClientTestBase {
    @BeforeAll
    static void createLedger() throws SQLException {
        cluster.executeSql(
                "CREATE TEAM finance",
                "CREATE TEAM sales",
                "CREATE SCHEMA ledger AUTHORIZATION finance",
                "CREATE SCHEMA sales AUTHORIZATION sales",
                "SET ROLE finance",
                "CREATE TABLE ledger.charges AS SELECT 1 AS id, 100 AS amount",
                "SET ROLE sales",
                "CREATE TABLE sales.orders AS SELECT 1 AS id");
    }

    private SqlClient createUser(String name, String team) throws SQLException {
        client.execute("CREATE USER %s TEAM %s".formatted(name, team));
        return connect(1, name);
    }

    @Test
    void privilegesOfUserTeamAndRolesAddUp() throws SQLException {
        String join = "SELECT amount FROM ledger.charges JOIN sales.orders USING (id)";
        try (SqlClient mia = createUser("mia", "sales");
                SqlClient sam = createUser("sam", "sales")) {
            client.execute(
                    "CREATE ROLE readers",
                    "CREATE ROLE seniors",
                    "GRANT SELECT ON ALL TABLES IN SCHEMA ledger TO readers");
            mia.assertError("42501", join);
            client.execute("GRANT readers TO seniors", "GRANT seniors TO mia");
            mia.assertRows(join, "100");
            sam.assertError("42501", join);
            mia.assertRows(
                    "SELECT pg_has_role('readers', 'member'), has_table_privilege('sam', 'ledger.charges', 'select')",
                    "t|f");
            mia.assertRows(
                    "SELECT grantee FROM information_schema.table_privileges WHERE table_name = 'charges' AND grantee = 'readers'",
                    "readers");
            client.assertError("0LP01", "GRANT seniors TO readers");
            client.assertError("42710", "CREATE TEAM readers");
            client.assertError("42710", "CREATE ROLE sales");
            mia.assertError("42501", "GRANT readers TO sam");
            SqlClient.assertSqlState("28000", () -> connect(0, "readers"));

            // A view has only its team's privileges, so it cannot pass a user's on to colleagues.
            mia.execute("CREATE VIEW sales.relay AS TABLE ledger.charges");
            sam.assertError("42501", "TABLE sales.relay");
            client.execute("CREATE USER chief SUPERUSER TEAM sales", "GRANT readers TO chief");
            try (SqlClient chief = connect(1, "chief")) {
                chief.execute("SET ROLE sales");
                chief.assertError("42501", join);
            }
            client.execute("GRANT readers TO sales");
            sam.assertRows("TABLE sales.relay", "1|100");

            client.execute("DROP ROLE readers", "CREATE ROLE readers", "GRANT readers TO sam");
            mia.assertError("42501", join);
            sam.assertError("42501", join);
            client.execute("GRANT SELECT ON ledger.charges TO readers");
            mia.assertError("42501", join);
            client.execute("DROP ROLE readers", "DROP VIEW sales.relay");
        }
    }

    @Test
    void materializedViewStoresOnlyWhatItsTeamMayRead() throws Exception {
        try (SqlClient reader = createUser("refresher", "sales");
                SqlClient colleague = createUser("definer", "sales")) {
            client.execute("GRANT SELECT ON ledger.charges TO USER refresher");
            reader.assertError("42501", "CREATE MATERIALIZED VIEW sales.copied AS TABLE ledger.charges");
            reader.assertError(
                    "0A000", "CREATE MATERIALIZED VIEW sales.errors AS SELECT error_message FROM gangway.tickets");

            colleague.execute(
                    "CREATE FUNCTION sales.get_amount() RETURNS int RETURN 0",
                    "CREATE MATERIALIZED VIEW sales.amounts AS SELECT sales.get_amount(), current_user::text");
            colleague.assertRows("TABLE sales.amounts", "0|sales");
            reader.execute("REFRESH MATERIALIZED VIEW sales.amounts");
            reader.assertRows("SELECT current_user, * FROM sales.amounts", "refresher|0|sales");
            String body = "{\"sql\": \"REFRESH MATERIALIZED VIEW sales.amounts\"}";
            cluster.sendHttp(0, "refresher", "POST", "/v1/queries", body);
            client.waitForRows(
                    "SELECT state FROM gangway.tickets WHERE user_name = 'refresher' AND application_name = 'http'",
                    "succeeded");
            colleague.assertRows("TABLE sales.amounts", "0|sales");

            colleague.execute(
                    "CREATE OR REPLACE FUNCTION sales.get_amount() RETURNS int RETURN (SELECT amount FROM ledger.charges)");
            reader.assertError("42501", "REFRESH MATERIALIZED VIEW sales.amounts");
            assertThat(cluster.sendHttp(0, "refresher", "POST", "/v1/queries", body)
                            .statusCode())
                    .isEqualTo(403);
            colleague.assertRows("TABLE sales.amounts", "0|sales");
        }
    }

    @Test
    void userGetsNothingFromATeamOrAnEarlierUserOfItsName() throws SQLException {
        client.execute("CREATE TEAM payroll", "GRANT SELECT ON ledger.charges TO payroll");
        try (SqlClient namesake = createUser("payroll", "sales")) {
            namesake.assertError("42501", "TABLE ledger.charges");
            client.execute("GRANT SELECT ON ledger.charges TO USER payroll");
            namesake.assertRows("TABLE ledger.charges", "1|100");
        }
        client.execute("DROP USER payroll");
        try (SqlClient successor = createUser("payroll", "sales")) {
            successor.assertError("42501", "TABLE ledger.charges");
            client.execute(
                    "GRANT SELECT ON ledger.charges TO USER payroll", "REVOKE SELECT ON ledger.charges FROM payroll");
            successor.assertError("42501", "TABLE ledger.charges");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1 | 42501 | REVOKE role_1 FROM user_1
            2 | 42501 | DROP ROLE role_2
            3 | 42501 | REVOKE ALL ON ledger.charges FROM role_3
            4 | 28000 | ALTER USER user_4 NOLOGIN
            5 | 28000 | ALTER ROLE user_5 VALID UNTIL '2020-01-01'
            """)
    void revocationReachesWhatHasStarted(int number, String expectedState, String revocation) throws Exception {
        String user = "user_" + number;
        String read = "SELECT amount FROM ledger.charges";
        String pastRead = read + " FOR SYSTEM_TIME AS OF now()";
        try (SqlClient cached = createUser(user, "sales");
                SqlClient queued = connect(1, user);
                SqlClient repeatable = connect(1, user)) {
            client.execute(
                    "CREATE ROLE role_" + number,
                    "GRANT SELECT, HISTORY ON ledger.charges TO role_" + number,
                    "GRANT role_%s TO %s".formatted(number, user));
            cached.execute("PREPARE p AS " + read, "EXECUTE p", "EXECUTE p", pastRead);
            repeatable.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", read);
            String ticket = cluster.sendHttp(1, user, "POST", "/v1/queries", "{\"sql\": \"%s\"}".formatted(read))
                    .headers()
                    .firstValue("Location")
                    .orElseThrow();
            TestCluster.waitUntilAsserted(() -> assertThat(cluster.sendHttp(1, user, "GET", ticket + "/result", "")
                            .statusCode())
                    .isEqualTo(200));
            client.execute("ALTER TEAM sales PAUSE");
            CompletableFuture<String> outcome = queued.startStatement(read);
            client.waitForRows("SELECT count(*) FROM gangway.tickets WHERE state = 'queued' AND team = 'sales'", "1");

            client.execute(revocation, "ALTER TEAM sales RESUME");

            assertThat(outcome.join()).isEqualTo(expectedState);
            cached.assertError(expectedState, "EXECUTE p");
            cached.assertError(expectedState, pastRead);
            repeatable.assertError(expectedState, read);
            assertThat(cluster.sendHttp(1, user, "GET", ticket + "/result", "").statusCode())
                    .isIn(401, 403);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | REVOKE writers_1 FROM writer_1
            2 | ALTER USER writer_2 READ ONLY
            3 | ALTER USER writer_3 NOLOGIN
            """)
    void revocationFailsAnOpenWrite(int number, String revocation) throws SQLException {
        try (SqlClient writer = createUser("writer_" + number, "sales")) {
            String table = "ledger.inbox_" + number;
            client.execute(
                    "CREATE TABLE %s (id int)".formatted(table),
                    "CREATE ROLE writers_" + number,
                    "GRANT INSERT ON %s TO writers_%s".formatted(table, number),
                    "GRANT writers_%1$s TO writer_%1$s".formatted(number));
            String insert = "INSERT INTO %s SELECT id FROM sales.orders".formatted(table);
            writer.execute(insert, "BEGIN", insert);
            client.execute(revocation);
            writer.assertError("40001", "COMMIT");
            client.assertRows("SELECT count(*) FROM " + table, "1");
        }
    }

    @Test
    void expiredUserNeitherCommitsNorFetches() throws SQLException {
        try (SqlClient expiring = createUser("expiring", "sales");
                SqlClient administrator = connect(1, "admin")) {
            expiring.execute(
                    "DECLARE held CURSOR WITH HOLD FOR TABLE sales.orders",
                    "BEGIN",
                    "CREATE TABLE sales.late AS TABLE sales.orders");
            administrator.execute("ALTER USER expiring VALID UNTIL '2020-01-01'");

            expiring.assertError("28000", "COMMIT");
            expiring.assertError("28000", "FETCH held");
            administrator.assertError("42P01", "TABLE sales.late");
        }
    }

    @Test
    void readOnlyUserChangesOnlyTemporaryTables() throws SQLException {
        try (SqlClient bob = createUser("bob", "finance")) {
            bob.execute(
                    "CREATE TABLE ledger.dropped AS SELECT 1 AS id",
                    "DROP TABLE ledger.dropped",
                    "CREATE SNAPSHOT kept FOR TABLE ledger.charges");
            bob.execute(
                    "CREATE MATERIALIZED VIEW ledger.totals AS SELECT 1 AS total",
                    "CREATE TABLE ledger.keyed (id serial PRIMARY KEY)");
            client.execute("ALTER USER bob READ ONLY");
            for (String sql : List.of(
                    "INSERT INTO ledger.charges VALUES (2, 2)",
                    "UPDATE ledger.charges SET id = 2",
                    "DELETE FROM ledger.charges",
                    "MERGE INTO ledger.charges c USING (SELECT 1 AS id) s ON c.id = s.id WHEN MATCHED THEN DELETE",
                    "EXPLAIN ANALYZE DELETE FROM ledger.charges",
                    "TRUNCATE ledger.charges",
                    "DROP TABLE ledger.charges",
                    "DROP TABLE ledger.dropped PURGE",
                    "UNDROP TABLE ledger.dropped",
                    "RESTORE TABLE ledger.charges FOR SNAPSHOT kept",
                    "ALTER TABLE ledger.charges ADD COLUMN extra int",
                    "ALTER TABLE ledger.charges SET (shards = 3)",
                    "COMMENT ON TABLE ledger.charges IS 'x'",
                    "GRANT SELECT ON ledger.charges TO public",
                    "VACUUM ledger.charges",
                    "VACUUM",
                    "ANALYZE ledger.charges",
                    "CREATE TABLE public.mine (id int)",
                    "CREATE VIEW ledger.mine AS SELECT 1",
                    "CREATE SCHEMA mine",
                    "CREATE MATERIALIZED VIEW ledger.mine AS SELECT 1",
                    "REFRESH MATERIALIZED VIEW ledger.totals",
                    "CREATE FUNCTION ledger.mine() RETURNS int LANGUAGE sql AS 'SELECT 1'",
                    "INSERT INTO ledger.keyed VALUES (1) ON CONFLICT DO NOTHING",
                    "SELECT setval('ledger.keyed_id_seq', 50)",
                    "SELECT nextval('ledger.keyed_id_seq')",
                    "DROP SCHEMA ledger CASCADE",
                    "CREATE SNAPSHOT mine FOR TABLE ledger.charges",
                    "DROP SNAPSHOT kept",
                    "ALTER USER bob READ WRITE")) {
                assertThat(bob.startStatement(sql).join()).as(sql).isEqualTo("42501");
            }
            bob.execute(
                    "CREATE TEMP TABLE scratch AS TABLE ledger.charges",
                    "UPDATE scratch SET amount = 5",
                    "ALTER TABLE scratch ADD COLUMN note text",
                    "ANALYZE scratch",
                    "ALTER USER bob PASSWORD 'new'",
                    "ALTER USER bob SET statement_timeout = '1min'");
            bob.assertError("42501", "ALTER USER bob PASSWORD 'new' READ WRITE");
            bob.assertRows("SELECT s.amount, c.amount FROM scratch s, ledger.charges FOR SNAPSHOT kept AS c", "5|100");
            bob.execute("DROP TABLE scratch");
            client.execute("ALTER USER bob READ WRITE");
            bob.execute("DROP SNAPSHOT kept");
        }
    }

    @Test
    void refusesAttributesThatWouldHaveNoEffectOrLockOutTheAdministrator() throws SQLException {
        client.assertError("42501", "ALTER USER admin NOLOGIN");
        client.assertError("42501", "ALTER USER admin VALID UNTIL '2020-01-01'");
        client.assertError("22023", "CREATE USER both_kinds SUPERUSER READ ONLY");
        client.assertError("22023", "CREATE ROLE with_password PASSWORD 'x'");
        client.assertError("22023", "CREATE ROLE with_team TEAM sales");
        client.assertError("22007", "CREATE USER bad_time VALID UNTIL 'soon'");
        client.execute("CREATE ROLE contractor LOGIN TEAM sales VALID UNTIL '2020-01-01 00:00+00'");
        SqlClient.assertSqlState("28000", () -> connect(1, "contractor"));
        client.assertRows(
                "SELECT rolcanlogin, rolvaliduntil < now() FROM pg_roles WHERE rolname = 'contractor'", "t|t");
        client.execute("ALTER USER contractor VALID UNTIL 'infinity'");
        connect(1, "contractor").close();
    }

    @Test
    void backupCarriesRoles(@TempDir Path directory) throws Exception {
        client.execute(
                "CREATE TEAM audit",
                "CREATE USER auditor TEAM audit READ ONLY",
                "CREATE ROLE inner_role",
                "CREATE ROLE outer_role FOR GROUP 'auditors' TEAM audit",
                "GRANT inner_role TO outer_role",
                "GRANT outer_role TO audit",
                "GRANT SELECT ON ledger.charges TO inner_role",
                "GRANT SELECT ON sales.orders TO auditor");
        String url = "postgresql://admin@127.0.0.1:%s/gangway";
        GangwayCommand.runGangway(
                        "backup", "--url", url.formatted(getSqlPort(0)), "--directory", directory.resolve("saved"))
                .requireSuccess();
        try (TestCluster target = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1)) {
            GangwayCommand.runGangway(
                            "restore",
                            "--url",
                            url.formatted(target.getNode("coordinator-0").sqlPort()),
                            "--directory",
                            directory.resolve("saved"))
                    .requireSuccess();
            try (SqlClient auditor = new SqlClient(target.openConnection(0, "auditor"))) {
                auditor.assertRows("SELECT amount FROM ledger.charges JOIN sales.orders USING (id)", "100");
                auditor.assertError("42501", "CREATE TABLE public.mine (id int)");
            }
        }
    }
}
